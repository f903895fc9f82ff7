package store

import (
	"bytes"
	"fmt"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// goBackOnACopy has the old release go back alone and without the flag, as if the process had just been killed.
func (r *rig) goBackOnACopy(w wreck) (*rig, error) {
	again := r.after(w)
	return again, Rollback(again.oldRelease(), "flat")
}

func (r *rig) wreckNow() wreck { return wreck{disk: r.disk.Clone(), runtime: r.runtime.Clone()} }

func TestAStartKeepsTheWayBackCompleteWhenTheNewBackendIsOnAnotherDisk(t *testing.T) {
	for name, stop := range map[string]func(*rig){"a kill": func(r *rig) { r.crash(false) }, "a clean stop": (*rig).stopCleanly} {
		r := started(t, "flat", "pebble")
		r.must(r.Migrate("pebble", "/second"))
		r.workUntil("the switch", func() bool { return r.Status().Authority == "pebble" })
		r.idle()
		r.wantAttached(true)
		stop(r)
		r.open() // and it is killed before it has taken any write
		if _, err := r.goBackOnACopy(r.wreckNow()); err != nil {
			t.Errorf("after %s and a start that wrote nothing: %v", name, err)
		}
	}
}

func TestAKillInTheFirstStartAfterACleanStopAndARebootLeavesTheWayBackComplete(t *testing.T) {
	r := dualWriting(t, 1, true)
	r.stopCleanly()
	r.reboot()
	w := wreckAt(r, 1, 0)
	r.open()
	r.wantAttached(true)
	wrecks, refused := w.stop(), []string(nil)
	for _, w := range wrecks {
		if _, err := r.goBackOnACopy(w); err != nil {
			refused = append(refused, w.step)
		}
	}
	if len(refused) > 0 {
		t.Fatalf("the old release refuses after a kill before %d of %d steps: %q", len(refused), len(wrecks), refused)
	}
}

// wantRecordsAfterAReboot demands that the store opens with each term and last index that it has acknowledged.
func (r *rig) wantRecordsAfterAReboot() {
	r.t.Helper()
	authority := r.Status().Authority
	r.reboot()
	s, err := Open(r.options)
	if err != nil {
		r.t.Fatalf("the authority is %s, and the store no longer opens: %v", authority, err)
	}
	r.Store = s
	for _, replica := range r.Replicas() {
		if want := r.replica(replica.Group); replica.Term != want.Term || replica.Last != want.Last {
			r.t.Fatalf("the authority is %s, and has a %v replica with term %d and last index %d; it acknowledged %d and %d",
				authority, replica.Standing, replica.Term, replica.Last, want.Term, want.Last)
		}
	}
}

// The device has dropped a write that holds only votes, so no entry is touched.
func TestASwitchBackReadsTheVotesFromTheDevice(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.options.Drivers[0] = bigFlat("flat")
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("pebble")
	r.idle()
	var lost []byte
	for n := range 60 {
		u := r.replace(1, 6, 0, 0)
		if r.write(u); n == 30 {
			lost = backend.AppendState(nil, u.State)
		}
	}
	r.idle()
	r.loseSector(r.current().Mirror, lost)
	r.must(r.Migrate("flat", ""))
	r.workUntil("a verdict", func() bool { return r.Status().Authority == "flat" || r.Status().Stage == Failed })
	r.wantRecordsAfterAReboot()
}

// The switch is paused once Pebble has been reopened, so what follows is verified from its memtables.
func TestASwitchThatWasPausedReadsPebbleFromTheDevice(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	mirror := r.spyOn("pebble")
	r.open()
	r.write(r.create(1, 5, 10))
	r.must(r.Migrate("pebble", ""))
	r.workUntil("the reopening", func() bool { return mirror.opens.Load() == 2 })
	r.must(r.Pause())
	r.drain()
	u := r.extend(1, 500, 64)
	r.write(u)
	r.must(r.Resume())
	r.workUntil("the copy", func() bool { return r.Status().MirrorAttached })
	r.must(r.mirror.sync())
	r.write(r.extend(1, 1, 1))
	r.must(r.mirror.sync())
	r.loseSector(r.current().Mirror, u.Entries[250].Data)
	r.workUntil("a verdict", func() bool { return r.Status().Authority == "pebble" || r.Status().Stage == Failed })
	r.wantRecordsAfterAReboot()
}

// A later leader may bring back entries that were cut, as in figure 8 of the Raft paper.
func TestEntriesThatTheWriterHasCutAndPutBackAreReadFromTheDeviceAgain(t *testing.T) {
	r := newRig(t, 1)
	r.options.AllowStale = false
	r.open()
	first := r.create(1, 100, 64)
	r.write(first)
	r.migrate("twin")
	r.idle()
	r.write(r.create(2, 1, 1))
	r.drain() // a pass has just ended, so the next is not due
	r.write(r.replace(1, 10, 1, 10))
	back := r.replace(1, 10, 0, 0)
	back.Entries = first.Entries[9:]
	r.write(back)
	for range 400 { // until the log has moved on, and a checkpoint covers them
		r.write(r.create(2, 1, 1000))
		r.drain()
	}
	r.crash(false)
	lost := 0
	for path, content := range files(t, r.disk, r.current().Mirror.Dir("/data")) {
		if at := bytes.LastIndex([]byte(content), first.Entries[50].Data); at >= 0 {
			r.must(r.disk.LoseSector(path, int64(at)))
			lost++
		}
	}
	if lost == 0 {
		t.Fatal("the entry is not on the disk")
	}
	if err := Rollback(r.oldRelease(), "flat"); err == nil {
		t.Fatal("a mirror was taken up as complete, with entries that were never read from the device and are lost there")
	}
}

type whenListed struct {
	backend.Backend
	do *func()
}

func (b whenListed) Replicas() ([]backend.Replica, error) {
	if do := *b.do; do != nil {
		*b.do = nil
		do()
	}
	return b.Backend.Replicas()
}

func TestASnapshotThatIsReplacedWhileTheMirrorOpensStaysUntilTheMirrorStopsNamingIt(t *testing.T) {
	r := newRig(t, 1)
	var meanwhile func()
	open := r.options.Drivers[0].Open
	r.options.Drivers[0].Open = func(o backend.Options) (backend.Backend, error) {
		b, err := open(o)
		return whenListed{b, &meanwhile}, err
	}
	r.open()
	r.write(r.create(1, 5, 10))
	r.snapshot(1, 100)
	r.migrate("twin")
	r.idle()
	r.reboot()
	r.loseWitness() // or the start would open the mirror
	r.open()
	meanwhile = func() { r.snapshot(1, bigSnapshot) }
	for range 10 {
		r.mirrorStep()
		if err := backend.Export(new(bytes.Buffer), r.follower); err != nil {
			t.Fatalf("the mirror is not a whole replica: %v", err)
		}
	}
	if r.replica(1).Snapshot.Size != bigSnapshot {
		t.Fatal("the snapshot was not replaced")
	}
}

// Each chunk takes the mirror less than sharePatience, so the wait has no bound.
func TestASnapshotDoesNotWaitForAMirrorThatWasDetachedAsSlow(t *testing.T) {
	var slow atomic.Bool
	var chunks atomic.Int32
	release := make(chan struct{})
	defer close(release)
	r, mirror := wayBackSpied(t, func(call string) error {
		if call == "Apply" && slow.Load() {
			<-release
		}
		return nil
	})
	mirror.chunk = func(chunk []byte) []byte {
		select {
		case <-release:
		case <-time.After(sharePatience / 2):
		}
		chunks.Add(1)
		return chunk
	}
	r.run()
	slow.Store(true)
	r.write(r.extend(1, 1, 1))
	r.wantAttached(false)
	began := time.Now()
	if r.snapshot(1, bigSnapshot); chunks.Load() == bigSnapshot/backend.ChunkBytes {
		t.Fatalf("the snapshot waited %v, until a detached mirror had taken every chunk", time.Since(began))
	}
}

// Only the mirror's own step deletes its snapshots, and that does nothing while a batch is unsettled.
func TestAMirrorThatHangsDoesNotCollectDeadSnapshots(t *testing.T) {
	r := newRig(t, 1).shareBlobs(true)
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	r.idle()
	release := make(chan struct{})
	defer close(release)
	mirror, dir := r.follower, r.current().Mirror.Dir("/data")
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpWrite && strings.HasPrefix(op.Path, dir) && strings.HasSuffix(op.Path, ".log") {
			<-release
		}
		return nil
	})
	r.run()
	r.write(r.extend(1, 1, 1))
	r.wantAttached(false)
	for range 30 {
		r.snapshot(1, 100<<10)
	}
	r.workUntil("one snapshot in the authority", func() bool {
		blobs, _ := r.authority.Blobs()
		return len(blobs) == 1
	})
	var blobs []backend.Blob
	for range 30 {
		if blobs, _ = mirror.Blobs(); len(blobs) <= 2 {
			return
		}
		time.Sleep(tick)
	}
	t.Fatalf("the detached mirror keeps %d snapshots of one group", len(blobs))
}

func TestAProcessThatIsOutOfFilesForAMomentFindsNoMismatch(t *testing.T) {
	r := switched(t)
	r.idle()
	dir, failed := r.current().Mirror.Dir("/data"), false
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpOpen && strings.HasPrefix(op.Path, dir) && strings.HasSuffix(op.Path, "-1.blob") && !failed {
			failed = true
			return syscall.EMFILE
		}
		return nil
	})
	r.snapshot(1, 100)
	if r.idle(); !failed || r.Status().Mismatch != "" {
		t.Fatalf("failed is %v, and the mismatch %q", failed, r.Status().Mismatch)
	}
}

// isInAChangeOfPebble reports whether a goroutine with a label is making a change to the disk whose outcome the backend has yet to take in.
func (r *rig) isInAChangeOfPebble(label string) bool {
	var goroutines strings.Builder
	r.must(pprof.Lookup("goroutine").WriteTo(&goroutines, 1))
	return slices.ContainsFunc(strings.Split(goroutines.String(), "\n\n"), func(stack string) bool {
		return strings.Contains(stack, strconv.Quote(label)) && strings.Contains(stack, "pebble.(*fuse).change")
	})
}

func TestAFailedChangeToAPebbleMirrorIsNoMismatchAndTheSwitchStillComes(t *testing.T) {
	var steps []int64
	for n := int64(1); n < 700; n += 1 + n/40 {
		steps = append(steps, n)
	}
	for _, n := range testenv.SampleOf(steps) {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, uint64(n), "flat", "pebble").shareBlobs(n%2 == 0)
			r.open()
			r.churn(10)
			r.write(r.create(7, 4, 60<<10))
			var count atomic.Int64
			var step atomic.Value
			cause := []error{syscall.EIO, syscall.ENOSPC, syscall.EROFS}[n%3]
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind.Changes() && strings.Contains(op.Path, "pebble-") && count.Add(1) == n {
					pprof.SetGoroutineLabels(pprof.WithLabels(t.Context(), pprof.Labels("failed", t.Name())))
					step.Store(fmt.Sprint(op.Kind, " ", op.Path, ": ", cause))
					return cause
				}
				return nil
			})
			r.beginMirror("pebble")
			r.run()
			for i := 0; step.Load() == nil; i++ {
				r.churn(1)
				if r.write(r.create(7, 2, 30<<10)); i%20 == 0 {
					r.pass(verifyInterval)
				}
				time.Sleep(time.Millisecond)
			}
			r.churn(5)
			// A failure that is still on its way to a compaction would rightly stop the store after the switch.
			r.workUntil("the return of the failed call", func() bool { return !r.isInAChangeOfPebble(t.Name()) })
			r.workUntil("the switch", func() bool {
				if r.pass(time.Second); r.Migrate("pebble", "") != nil || r.Status().Mismatch != "" || r.Store.Err() != nil {
					t.Fatalf("after %v: %+v", step.Load(), r.Status())
				}
				time.Sleep(20 * time.Millisecond)
				return r.Status().Authority == "pebble"
			})
			r.churn(5)
			r.crash(true)
			r.open()
			r.check()
		})
	}
}

// The operator has gone back to flat, so Pebble is now "the way back", and a start waits for it.
func TestAHostThatHasGoneBackStartsThoughPebbleHangs(t *testing.T) {
	r := started(t, "flat", "pebble")
	r.migrate("pebble")
	r.migrate("flat")
	r.crash(false)
	release, opened := make(chan struct{}), make(chan struct{})
	open := r.options.Drivers[1].Open
	r.options.Drivers[1].Open = func(o backend.Options) (backend.Backend, error) {
		<-release
		return open(o)
	}
	go func() { defer close(opened); r.Store, _ = Open(r.options) }()
	select {
	case <-opened:
	case <-time.After(closePatience):
		t.Error("the start waits for the mirror without a bound")
	}
	close(release)
	<-opened
}

// The mirror's goroutine stands back while a quorum waits for bulk work, and only it obeys the command.
func TestAMirrorThatIsPausedOrDroppedGetsNoMoreWrites(t *testing.T) {
	for name, command := range map[string]func(*Store) error{"paused": (*Store).Pause, "dropped": (*Store).DropMirror} {
		var applied atomic.Int32
		r, _ := wayBackSpied(t, func(call string) error {
			if call == "Apply" {
				applied.Add(1)
			}
			return nil
		})
		end := r.Hurry()
		r.run()
		r.must(command(r.Store))
		time.Sleep(10 * tick)
		before := applied.Load()
		if r.write(r.extend(1, 1, 1)); applied.Load() > before {
			t.Errorf("a %s mirror is still written to; the stage is %s, and attached is %v", name, r.Status().Stage, r.Status().MirrorAttached)
		}
		end()
	}
}

// Flat gives back space by moving a slow group's entries, so the copy that was verified is gone.
func TestASwitchBackReadsEntriesThatTheMirrorHasMoved(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	first := r.create(1, 1, 64)
	r.write(first, r.create(2, 1, 20<<10))
	r.migrate("twin")
	r.idle()
	where := func() (path string) {
		for name, content := range files(t, r.disk, r.current().Mirror.Dir("/data")) {
			if strings.Contains(content, string(first.Entries[0].Data)) {
				path += name
			}
		}
		return path
	}
	for n, verified := 0, where(); strings.Contains(where(), verified); n++ {
		if r.write(r.create(2, 1, 4000), r.create(backend.GroupID(3+n), 1, 100)); n == 2000 {
			t.Fatal("the entries were never moved")
		}
		r.drain()
	}
	r.idle()
	r.loseSector(r.current().Mirror, first.Entries[0].Data)
	r.must(r.Migrate("flat", ""))
	r.workUntil("a verdict", func() bool { return r.Status().Authority == "flat" || r.Status().Stage == Failed })
	r.reboot()
	r.open()
	if _, err := r.Entries(1, 1, 1, 1); err != nil {
		t.Fatalf("the authority is %s: %v", r.Status().Authority, err)
	}
}

// The room that the mirror waits for is in a dead snapshot that only it names, and that stops the clock of the shortage too.
func TestAMirrorThatWaitsForRoomIsAttachedAgainOrGivenUp(t *testing.T) {
	r := newRig(t, 1).shareBlobs(true)
	r.open()
	r.write(r.create(1, 5, 10), r.create(2, 100, 10<<10))
	r.snapshot(1, bigSnapshot)
	r.migrate("twin")
	r.idle()
	state := r.replica(1).State
	w := r.storeSnapshot(1, &state.Snapshot, 100)
	r.run()
	r.disk.SetCapacity(r.disk.Used())
	for r.Status().MirrorAttached {
		r.write(r.extend(2, 1, 500))
	}
	r.write(backend.Update{Group: 1, State: &state})
	w.Release()
	for range 40 {
		r.pass(time.Minute)
		time.Sleep(tick)
		if s := r.Status(); s.MirrorAttached || s.Evicted != "" {
			return
		}
	}
	t.Fatalf("after 40 minutes, with %d bytes used: %+v", r.disk.Used(), r.Status())
}

// What the mirror lacks is larger than the reserve.
func TestAStartOnAFullDiskDoesNotSpendItsReserveOnTheMirror(t *testing.T) {
	r := newRig(t, 1).shareBlobs(true)
	flat := r.spyOn("flat")
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	if r.idle(); r.sequence%2 == 1 { // the authority goes first for odd numbers
		r.write(r.extend(1, 1, 1))
	}
	var w wreck
	flat.before = func(call string) error {
		if call == "Apply" {
			w = r.wreckNow()
		}
		return nil
	}
	r.write(r.extend(1, 10, 20<<10))
	flat.before = nil
	again := r.after(w)
	again.disk.SetCapacity(again.disk.Used())
	for try := range 3 {
		s, err := Open(again.options)
		if err == nil {
			r.must(s.Close())
			return
		}
		t.Errorf("start %d: %v", try+1, err)
	}
}

// A compaction's write finds no space while its backend is the mirror, and the switch comes while it waits.
func TestAMirrorsWriteThatWaitsForSpaceIsTriedAgainAfterASwitch(t *testing.T) {
	r := started(t, "flat", "pebble")
	r.migrate("pebble")
	r.run()
	i := r.authority
	path := i.dir + "/table"
	var refused atomic.Bool
	r.disk.SetFault(func(op disk.Op) error {
		if op.Path == path && !refused.Swap(true) {
			return syscall.ENOSPC
		}
		return nil
	})
	f, err := r.drawingOn(i.reserve, i, func() folder.Allowance { return folder.MirrorAllowance }).Create(path)
	r.must(err)
	r.must(f.Close())
}
