package store

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// wantSoundAuthority stops the store as a power loss would, and reads all of its authority from the device.
func (r *rig) wantSoundAuthority() {
	r.t.Helper()
	r.reboot()
	if err := Export(r.tool(), io.Discard); err != nil {
		r.t.Fatalf("the store has switched to a copy that cannot be read: %.260s", err)
	}
}

// settleMigration works until a switch has been made or refused.
func (r *rig) settleMigration(to string) {
	if r.Migrate(to, "") != nil {
		return
	}
	for range 5 {
		r.drain()
		r.pass(lastSwitchRetry)
	}
}

// withRottenMirror returns a store on pebble. Its flat mirror was verified, and an entry there has rotted since.
func withRottenMirror(t *testing.T) *rig {
	r := newRig(t, 1, "flat", "pebble")
	r.options.ScrubInterval, r.options.AllowStale = -1, false // between two scrubs
	r.open()
	u := r.create(1, 50, 64)
	r.write(u)
	r.churnOthers()
	r.migrate("pebble")
	r.idle()
	r.pass(time.Hour)
	r.rot(r.current().Mirror, u.Entries[9].Data)
	return r
}

// The authority is sound, so to refuse, or to copy afresh, costs nothing but time.
func TestNoSwitchRestsOnAVerdictFromBeforeItWasAskedFor(t *testing.T) {
	t.Run("while serving", func(t *testing.T) {
		r := withRottenMirror(t)
		r.settleMigration("flat")
		r.wantSoundAuthority()
	})
	t.Run("offline, with the new program", func(t *testing.T) {
		r := withRottenMirror(t)
		r.stopCleanly()
		_ = Rollback(r.toolWithClock(), "flat") // it may refuse
		r.wantSoundAuthority()
	})
}

func TestASwitchReadsAllThatWasVerifiedBeforeItWasAskedFor(t *testing.T) {
	t.Parallel()
	pieces := map[string]func(*rig) []byte{
		"an entry before the snapshot": func(r *rig) []byte { return r.entry(1, 10) },
		"an entry after it":            func(r *rig) []byte { return r.entry(1, 60) },
		"a snapshot that is not shared": func(r *rig) []byte {
			chunk, _ := r.model.Chunk(extentOf(r.replica(1)).blob(), 0)
			return chunk[2000:2100]
		},
	}
	ask := func(r *rig) {
		r.must(r.Migrate("flat", ""))
		r.workUntil("an outcome", func() bool { return r.Status().Authority == "flat" || r.Status().Mismatch != "" })
	}
	// Each has the device lose the piece, when all of group 1 has just been verified, and then asks for the switch.
	ways := map[string]func(r *rig, lose func()){
		"while serving": func(r *rig, lose func()) { lose(); ask(r) },
		"after a kill":  func(r *rig, lose func()) { r.crash(false); r.open(); lose(); ask(r) },
		"in the midst of a verification": func(r *rig, lose func()) {
			r.must(r.Verify())
			r.workUntilGroup1IsRead()
			lose()
			ask(r)
		},
		"after a pause": func(r *rig, lose func()) {
			r.must(r.Migrate("flat", ""))
			r.workUntilGroup1IsRead()
			r.must(r.Pause())
			r.drain()
			lose()
			ask(r)
		},
		"offline, with the old program": func(r *rig, lose func()) { r.stopCleanly(); lose(); _ = Rollback(r.oldRelease(), "flat") },
	}
	for name, piece := range pieces {
		for way, goBack := range ways {
			t.Run(name+", "+way, func(t *testing.T) {
				r := newRig(t, 1)
				r.options.ScrubInterval, r.options.AllowStale, r.options.StepBytes = -1, false, 4<<10
				r.open()
				r.write(r.create(1, 50, 64))
				r.snapshot(1, 5000)
				r.write(r.extend(1, 50, 64))
				r.churnOthers()
				r.churnOthers()
				r.migrate("twin")
				r.idle()
				_, _, err := r.follower.Backend.(backend.Renewer).Renew() // so that no start of flat reads those entries
				r.must(err)
				goBack(r, func() { r.loseSector(r.current().Mirror, piece(r)) })
				r.wantSoundAuthority()
			})
		}
	}
}

func (r *rig) entry(g backend.GroupID, index uint64) []byte {
	entries, err := r.model.Entries(g, index, index, 1)
	r.must(err)
	return entries[0].Data
}

func (r *rig) workUntilGroup1IsRead() {
	r.workUntil("group 2", func() bool { return r.mirror.phase == verifying && !r.mirror.shadows[1].unchecked() })
}

// The second copies of the entries are never read from the device, where one of their sectors was lost.
func TestEntriesThatWereCutAndPutBackJustBeforeAKillAreVerifiedAgain(t *testing.T) {
	r := newRig(t, 1)
	r.options.ScrubInterval = -1
	r.open()
	first := r.create(1, 50, 64)
	r.write(first)
	r.migrate("twin")
	r.idle()
	r.write(r.replace(1, 3, 1, 10))
	r.write(backend.Update{Group: 1, State: first.State, Cut: 3, Entries: first.Entries[2:]})
	r.churnOthers()
	r.crash(false)
	r.open()
	for range 8 { // so that flat's start no longer replays them
		r.write(r.create(2, 10, 4<<10))
		for more := true; more; {
			more, _ = r.tidy(r.follower)
		}
	}
	r.must(r.follower.Sync())
	for path, content := range files(t, r.disk, r.current().Mirror.Dir("/data")) {
		if at := strings.LastIndex(content, string(first.Entries[20].Data)); at >= 0 {
			r.must(r.disk.LoseSector(path, int64(at)))
		}
	}
	r.settleMigration("flat")
	r.wantSoundAuthority()
}

// Pebble writes a new manifest each time that it is opened, so the one that the reopening has read is not the one that the next start needs.
func TestASwitchToPebbleReadsItsManifestFromTheDevice(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.open()
	r.write(r.create(1, 50, 64))
	var first atomic.Pointer[string]
	r.disk.SetFault(func(op disk.Op) error { // the device loses the first sector of each manifest but the first, as that is synced
		if op.Kind == disk.OpSync && strings.Contains(op.Path, "/MANIFEST-") && !first.CompareAndSwap(nil, &op.Path) && *first.Load() != op.Path {
			return r.disk.LoseSector(op.Path, 0)
		}
		return nil
	})
	r.settleMigration("pebble")
	r.disk.SetFault(nil)
	r.wantSoundAuthority()
}

// A driver gives up on a host whose status stands still, and bolt's tree can take minutes.
func TestStatusShowsProgressWhileAMirrorReadsWhatItsNextStartWould(t *testing.T) {
	r := newRig(t, 1)
	r.options.StepBytes = 1
	r.open()
	r.churnOthers()
	r.must(r.Migrate("twin", ""))
	r.workUntil("that reading", func() bool { return r.mirror.session != nil && r.mirror.approach.reread != nil })
	before := r.Status()
	if r.Work(); r.Status().DoneBytes <= before.DoneBytes {
		t.Fatalf("before: %+v\nafter: %+v", before, r.Status())
	}
}
