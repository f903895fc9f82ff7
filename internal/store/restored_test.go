package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/freshness"
)

// inGeneration kills the store, and has the hypervisor report a generation to its next start.
func (r *rig) inGeneration(generation uint64) {
	r.crash(false)
	r.options.VMGeneration = func() uint64 { return generation }
}

// putBackWhileRunning leaves a void mark, so the next start needs no hypervisor to tell it.
func (r *rig) putBackWhileRunning() {
	r.crash(false)
	generation := uint64(5)
	r.options.VMGeneration = func() uint64 { return generation }
	r.open()
	early := r.PutBack()
	if generation++; early || !r.PutBack() || !errors.Is(r.Err(), errNewGeneration) {
		r.t.Fatalf("before the restore PutBack was %v, and after it the store's error is %v", early, r.Err())
	}
	r.crash(false)
	r.options.VMGeneration = nil
}

func (r *rig) wantTallies(want string) {
	r.t.Helper()
	if got := string(r.LoadTallies()); got != want {
		r.t.Fatalf("the tallies are %q, not %q", got, want)
	}
}

func TestTalliesLastUntilARebootOrARestore(t *testing.T) {
	for name, tc := range map[string]struct {
		want   string
		happen func(*rig)
	}{
		"a kill":           {"last", func(r *rig) { r.crash(false) }},
		"a reboot":         {"", (*rig).reboot},
		"a forgotten mark": {"", func(r *rig) { r.stopCleanly(); r.must(ForgetMark(r.options)) }},
		"a new generation": {"", func(r *rig) { r.inGeneration(0); r.open(); r.inGeneration(1) }},
		"a void mark":      {"", func(r *rig) { r.must(r.mark.Void()); r.crash(false) }},
		// An earlier build replaces a void mark, and does not know the tallies.
		"a void mark that is gone": {"", func(r *rig) {
			r.disown()
			r.must(r.runtime.Remove("/run/" + freshness.MarkName(1, r.current().ID)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := started(t)
			r.must(errors.Join(r.SaveTallies([]byte("the first, and longer")), r.SaveTallies([]byte("last"))))
			tc.happen(r)
			r.open()
			r.wantTallies(tc.want)
		})
	}
}

func TestADisownedStoreSavesNoTallies(t *testing.T) {
	r := started(t)
	r.Disown(errors.New("it was put back"))
	r.wantErr(r.SaveTallies([]byte("late")), ErrClosed)
	r.wantTallies("")
}

func TestTheFilesBesideTheMarkAreMadeAgainToo(t *testing.T) {
	for _, pattern := range []string{"*", "*" + freshness.TalliesSuffix, "*" + freshness.VMSuffix} {
		r := realRig(t)
		r.options.VMGeneration = func() uint64 { return 1 }
		r.restarted()
		r.must(r.SaveTallies([]byte("last")))
		paths, _ := filepath.Glob(filepath.Join(r.options.RuntimeDir, pattern))
		for _, path := range paths {
			r.must(os.Remove(path))
		}
		r.Work()
		r.stopCleanly()
		r.open()
		r.wantStanding(backend.Proven)
		r.wantTallies("last")
		r.must(os.RemoveAll(r.options.RuntimeDir))
		r.Work()
		r.stopCleanly()
		r.options.VMGeneration = func() uint64 { return 2 }
		r.open()
		r.wantStanding(backend.Unproven)
	}
}

func TestADisownedStoreIsUnprovenAfterARebootThoughItsDiskIsTrusted(t *testing.T) {
	r := newRig(t, 1)
	r.options.TrustDisk = true
	r.open()
	r.write(r.create(1, 1, 1))
	reboot := func() {
		r.stopCleanly()
		r.disk.PowerLoss()
		r.options.RuntimeFS = disk.NewSim(1)
		r.open()
	}
	r.Disown(errors.New("it was put back"))
	reboot()
	r.wantStanding(backend.Unproven)
	r.write(r.create(1, 1, 1)) // It has caught up.
	reboot()
	r.wantStanding(backend.Proven)
}

// They may be those of an original that is running, whose peers would then echo more than it has read.
func TestAStartWithoutItsMarkDoesNotTakeOverTheTallies(t *testing.T) {
	wantNoTalliesWithoutTheMark(t, started(t, "flat"))
}

func wantNoTalliesWithoutTheMark(t *testing.T, r *rig) {
	r.must(r.SaveTallies([]byte("counts")))
	mark := freshness.MarkName(r.options.Host, r.ID())
	r.crash(false)
	r.must(r.options.RuntimeFS.Remove(r.options.RuntimeDir + "/" + mark))
	if r.open(); len(r.LoadTallies()) > 0 {
		t.Fatal("it goes on with the same lineage")
	}
}

// Only the voided mark is then left to say so.
func TestADisownedStoreIsUnprovenThoughItsDiskTakesNoWrite(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 3, 10))
	r.disk.SetFault(func(disk.Op) error { return disk.ErrCrashed })
	r.Disown(errors.New("its memory was put back"))
	r.crash(false)
	r.open()
	r.wantStanding(backend.Unproven)
}
