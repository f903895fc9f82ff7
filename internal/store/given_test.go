package store

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// The older backend has stored an entry wrongly and answered its read-back from memory, and the newer one is lost before any pass.
func TestAnOlderBackendIsNotTakenUpWithAnEntryThatItHasStoredWrongly(t *testing.T) {
	r, _ := withGarbledWayBack(t, "flat")
	r.write(r.extend(1, 1, 64))
	r.crash(false)
	r.must(disk.RemoveAll(r.disk, r.current().Authority.Dir("/data")))
	if Rollback(r.toolWithClock(), "flat") == nil {
		t.Error("it has switched to the wrong entry")
	}
}

// A rollout has gone from a newer backend to flat files, which cannot be read after a kill. The way back has every write, and is sound.
func TestAHostGoesBackOfflineToANewerBackendThoughItsAuthorityCannotBeRead(t *testing.T) {
	for name, c := range map[string]struct {
		refusal    error
		allowStale bool
	}{"it is damaged": {syscall.EIO, false}, "it is not permitted, and stale replicas are allowed": {syscall.EACCES, true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.options.AllowStale = c.allowStale
			r.open()
			r.write(r.create(1, 5, 64))
			r.migrate("twin")
			r.migrate("flat")
			r.write(r.extend(1, 1, 64))
			r.crash(false)
			authority := r.current().Authority.Dir("/data")
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpRead && strings.HasPrefix(op.Path, authority) {
					return c.refusal
				}
				return nil
			})
			r.must(Rollback(r.toolWithClock(), "twin"))
		})
	}
}

// The sums outlast a restart and a power loss. They catch a wrong entry, and let a backend that has a memory go back without its authority.
func TestTheWayBackIsHeldToWhatItWasGiven(t *testing.T) {
	t.Run("with notes", func(t *testing.T) { holdTheWayBackToWhatItWasGiven(t, true) })
	t.Run("with previews", func(t *testing.T) { holdTheWayBackToWhatItWasGiven(t, false) })
}

func holdTheWayBackToWhatItWasGiven(t *testing.T, noted bool) {
	endings := map[string]func(*rig){
		"a kill":       func(r *rig) { r.crash(false) },
		"a clean stop": (*rig).stopCleanly,
		"a power loss": (*rig).reboot,
		"a restart and a kill": func(r *rig) {
			r.crash(false)
			r.open()
			r.write(r.extend(1, 1, 64))
			r.crash(false)
		},
	}
	for name, end := range endings {
		for _, garbled := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", garbled: ", garbled), func(t *testing.T) {
				r := newRig(t, 1)
				if !noted {
					r.withFlag()
				}
				r.options.AllowStale, r.options.TrustDisk, r.options.ScrubInterval = false, true, -1
				mirror := r.spyOn("flat")
				r.open()
				r.write(r.create(1, 5, 64), r.create(2, 5, 64), r.create(3, 5, 64))
				r.migrate("twin")
				r.idle()
				u := r.extend(1, 1, 64)
				if garbled {
					changeEntry(6, flipByte)(mirror)
					mirror.read = func(_ backend.GroupID, entries []backend.Entry) { copy(entries, u.Entries) }
				}
				r.write(u)
				mirror.read, mirror.apply = nil, nil
				r.write(r.extend(2, 3, 64), r.extend(3, 1, 64))
				r.write(r.replace(2, 7, 1, 64), backend.Update{Group: 3, Erase: true})
				authority := r.current().Authority
				end(r)
				r.must(disk.RemoveAll(r.disk, authority.Dir("/data")))
				if err := Rollback(r.toolWithClock(), "flat"); garbled {
					r.wantErr(err, ErrStale)
				} else {
					r.must(err)
					r.open()
					r.check()
				}
			})
		}
	}
}

func TestAWrongEntryOfTheFirstBackendDoesNotStandInForADamagedOne(t *testing.T) {
	r, entry := withGarbledWayBack(t, "flat")
	r.rotInAuthority(entry.Data)
	r.must(r.Migrate("flat", ""))
	for range 3 {
		r.workAWhile()
		r.pass(lastingTime)
	}
	if r.Status().Authority == "flat" {
		t.Fatal("it has switched to the wrong entry")
	}
	r.wantErr(r.Status().Err, ErrMismatch)
}

// More groups are written than a note has sums for. Flat's read-backs came from its files, and prove the rest. Pebble's do not.
func TestEntriesBeyondTheSumsNeedAnotherProof(t *testing.T) {
	for _, c := range []struct {
		back   string
		groups backend.GroupID
		want   error
	}{{"flat", maxTails + 1, nil}, {"pebble", maxTails, nil}, {"pebble", maxTails + 1, ErrStale}} {
		r := newRig(t, 1, c.back, "twin")
		r.options.AllowStale = false
		r.open()
		for g := range c.groups {
			r.write(r.create(g+1, 1, 10))
		}
		r.migrate("twin")
		r.idle()
		for g := range c.groups {
			r.write(r.extend(g+1, 1, 10))
		}
		if size := len(r.follower.note); size > disk.PageBytes {
			t.Errorf("the note has %d bytes", size)
		}
		r.crash(false)
		r.must(disk.RemoveAll(r.disk, r.current().Authority.Dir("/data")))
		if r.wantErr(Rollback(r.toolWithClock(), c.back), c.want); c.want == nil {
			r.open()
			r.check()
		}
	}
}

func TestAStaleRollbackGoesPastAnAuthorityThatItMayNotRead(t *testing.T) {
	r := started(t)
	r.migrate("twin")
	r.detach()
	r.churn(1)
	r.crash(false)
	authority := r.current().Authority.Dir("/data")
	r.disk.SetFault(func(op disk.Op) error {
		if strings.HasPrefix(op.Path, authority) {
			return syscall.EACCES
		}
		return nil
	})
	r.must(Rollback(r.toolWithClock(), "flat"))
	if r.open(); !r.KeepsFormerAuthority() {
		t.Error("the former authority is not kept")
	}
}

// withAWrongBatchBeyondTheSums returns what is left at the moment when flat has synced a wrong entry, and has yet to read it back.
// Other groups have taken all the room for sums, so only the batch's own note can show the fault. The rig's drivers are then plain flat.
func withAWrongBatchBeyondTheSums(t *testing.T) (r *rig, w wreck, entry backend.Entry) {
	r, mirror := wayBackSpied(t, nil)
	r.options.AllowStale = false
	for g := range backend.GroupID(maxTails) {
		r.write(r.create(g+2, 1, 10))
	}
	if r.sequence%2 == 1 { // The authority goes first for odd numbers.
		r.write(r.extend(2, 1, 1))
	}
	changeEntry(6, flipByte)(mirror)
	mirror.before = func(call string) error {
		if call != "Entries" {
			return nil
		}
		r.must(r.follower.Backend.(spy).Backend.Sync())
		if w.disk == nil {
			w = r.wreckNow()
		}
		return syscall.ENOMEM
	}
	u := r.extend(1, 1, 64)
	r.write(u)
	r.options.Drivers = drivers("flat", "twin")
	return r, w, u.Entries[0]
}

func TestANoteAloneShowsAWrongLastBatch(t *testing.T) {
	t.Run("after a kill", func(t *testing.T) {
		r, w, _ := withAWrongBatchBeyondTheSums(t)
		r.wantErr(Rollback(r.after(w).oldRelease(), "flat"), ErrStale)
		again := r.after(w)
		again.open()
		again.wantAttached(false)
	})
	t.Run("after a power loss", func(t *testing.T) {
		r, w, _ := withAWrongBatchBeyondTheSums(t)
		r.wantErr(Rollback(r.withoutPower(w, 1).oldRelease(), "flat"), ErrStale)
	})
	t.Run("where it would stand in for damage", func(t *testing.T) {
		r, _, entry := withAWrongBatchBeyondTheSums(t)
		r.rotInAuthority(entry.Data)
		r.reboot()
		r.wantErr(Rollback(r.toolWithClock(), "flat"), ErrStale)
	})
}
