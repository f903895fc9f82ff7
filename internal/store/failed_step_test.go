package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// failEachStep runs act once for each I/O step that it takes, on copies of the stopped
// rig's disks, with that step failing. Then it kills the process, and calls judge.
func (r *rig) failEachStep(act func() error, judge func(err error)) {
	r.t.Helper()
	before, runtimeBefore, step := r.disk, r.runtime, ""
	defer func() {
		if r.t.Failed() {
			r.t.Log("the step that failed:", step)
		}
	}()
	for n := 0; n == 0 || step != ""; n++ {
		r.use(before.Clone())
		r.disk.Reseed(uint64(n))
		r.runtime = runtimeBefore.Clone()
		r.options.RuntimeFS = r.runtime
		var steps atomic.Int64 // verification reads on several goroutines
		step = ""
		fail := func(op disk.Op) error {
			if steps.Add(1) != int64(n+1) {
				return nil
			}
			step = fmt.Sprint(op.Kind, " ", op.Path)
			return syscall.EIO
		}
		r.disk.SetFault(fail)
		r.runtime.SetFault(fail)
		err := act()
		r.runtime.SetFault(nil)
		r.crash(false)
		judge(err)
		r.crash(false)
	}
}

func TestARollbackInWhichAnyStepFailsLetsNoIncompleteReplicaCount(t *testing.T) {
	t.Parallel()
	kill := func(r *rig) { r.crash(false) }
	for ending, end := range map[string]func(*rig){"clean stop": (*rig).stopCleanly, "kill": kill, "kill while detached": kill} {
		for release, tool := range map[string]func(*rig) Options{"old": (*rig).oldRelease, "new": (*rig).tool} {
			t.Run(ending+", "+release+" release", func(t *testing.T) {
				r := newRig(t, 1)
				r.open()
				r.write(r.create(1, 5, 10))
				r.migrate("twin")
				if r.idle(); ending == "kill while detached" {
					r.detach()
				}
				r.write(r.extend(1, 5, 10))
				end(r)
				sequence := r.current().Sequence
				r.failEachStep(func() error { return Rollback(tool(r), "flat") }, func(err error) {
					r.disk.PowerLoss()
					report, inspectErr := Inspect(r.tool())
					if r.must(inspectErr); err == nil && report.Authority != "flat" {
						t.Fatal("the rollback says that it succeeded, and did not switch")
					}
					if stored, _ := record.Decode([]byte(files(t, r.disk, "/data")["/data/STORE"])); stored.Sequence < sequence {
						t.Fatal("STORE has forgotten how far the authority had come")
					}
					// No mark is there to notice a lost write, as after the reboot that follows a power cut.
					o := r.options
					o.RuntimeFS, o.TrustDisk = disk.NewSim(1), true
					if r.openAs(o); report.Authority == "twin" || r.Replicas()[0].Standing != backend.Stale {
						r.check()
					}
				})
			})
		}
	}
}

// A killed process may have renamed STORE without syncing the folder.
func TestARollbackMakesTheRecordDurableBeforeItActsOnIt(t *testing.T) {
	for _, r := range []*rig{switched(t), lagging(t)} {
		r.crash(false)
		r.disk.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpSyncDir && op.Path == "/data" {
				r.disk.SetFault(nil)
			} else if op.Kind.Changes() {
				t.Errorf("%v of %s came before STORE was durable", op.Kind, op.Path)
			}
			return nil
		})
		r.must(Rollback(r.oldRelease(), "flat"))
	}
}

func TestAStartInWhichAnyStepFailsTrustsNoDiskThatItShouldNot(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.open()
	r.must(r.SetClusterID(7, true))
	r.write(r.create(1, 1, 10))
	old := r.copyOf()
	r.write(r.extend(1, 1, 10))
	r.crash(false)
	r.use(old)
	r.failEachStep(func() error {
		s, err := Open(r.options)
		if err == nil {
			r.Store = s
			r.wantStandings(backend.Stale)
			r.wantAccepted(false)
		}
		return err
	}, func(error) {
		r.open()
		r.wantStanding(backend.Stale)
		r.wantAccepted(false)
	})
}

func TestAWriteInWhichAnyStepFailsIsNotAcknowledgedWithoutItsMark(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 1, 10))
	r.crash(false)
	u := r.create(2, 1, 10)
	var old *disk.Sim
	r.failEachStep(func() error {
		s, err := Open(r.options)
		if err != nil {
			return err
		}
		r.Store, old = s, r.copyOf()
		return r.try(Write{Updates: []backend.Update{u}})
	}, func(err error) {
		if err == nil {
			r.use(old)
			r.open()
			r.wantStandings(backend.Stale)
		}
	})
}

// A store that says so may have its seats accepted at once, so a crash must not take it back.
func TestAnAcceptanceInWhichAnyStepFailsShowsOnlyIfItIsDurable(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.open()
	r.crash(false)
	var shown bool
	r.failEachStep(func() error {
		s, err := Open(r.options)
		if shown = false; err != nil {
			return err
		}
		r.Store, err = s, s.Accept()
		shown = s.Accepted()
		return err
	}, func(err error) {
		r.disk.PowerLoss()
		if r.open(); (err == nil && !shown) || (shown && !r.Accepted()) {
			t.Fatalf("Accept gave %v; the store was then accepted: %v, and after a power loss: %v", err, shown, r.Accepted())
		}
	})
}

// toTheHold begins a migration that has a last write to copy whenever it holds
// the writer. It calls do before each call on the mirror under a hold.
// The first hold either attaches the mirror, or else is the switch's own.
func toTheHold(t *testing.T, attaches bool, do func(r *rig, call string) error) *rig {
	r := newRig(t, 1)
	authority, mirror := r.spyOn("flat"), r.spyOn("twin")
	r.open()
	r.write(r.create(1, 5, 10))
	r.must(r.Migrate("twin", ""))
	r.workUntil("the reopening", func() bool { return r.mirror.session != nil && r.mirror.phase == reopening })
	if !attaches {
		r.mirror.attachAt = firstSwitchRetry
	}
	r.write(r.extend(1, 1, 10))
	held := func() bool {
		r.Store.mu.Lock()
		defer r.Store.mu.Unlock()
		return r.hold != nil
	}
	var written atomic.Bool
	writeOnce := func(call string, now bool) {
		if call == "Entries" && now && !written.Swap(true) {
			r.write(r.extend(1, 1, 10))
		}
	}
	authority.before = func(call string) error { writeOnce(call, attaches); return nil }
	mirror.before = func(call string) error {
		if held() {
			return do(r, call)
		}
		writeOnce(call, !attaches && !written.Load() && r.mirror.phase == verifying)
		return nil
	}
	return r
}

func underTheHold(t *testing.T, attaches bool, do func(r *rig, call string) error) *rig {
	r := toTheHold(t, attaches, do)
	r.drain()
	return r
}

func TestAMirrorThatFailsUnderTheHoldIsNotSwitchedTo(t *testing.T) {
	for _, failing := range []string{"Apply", "Sync", "Entries"} {
		for i := range 4 {
			nth, attaches := 1+i%2, i < 2
			var calls []string
			r := underTheHold(t, attaches, func(_ *rig, call string) error {
				if call == failing {
					if calls = append(calls, call); len(calls) == nth {
						return syscall.EIO
					}
				}
				return nil
			})
			if len(calls) >= nth && r.Status().Authority != "flat" || len(calls) == 0 && !(attaches && failing == "Sync") {
				t.Fatalf("with call %d of %d to %s failing: %+v", nth, len(calls), failing, r.Status())
			}
			r.crash(true)
			r.open()
			r.check()
		}
	}
}

func TestACommandUnderTheHoldStopsTheSwitch(t *testing.T) {
	for name, command := range map[string]func(*Store) error{
		"pause": (*Store).Pause, "abort": (*Store).Abort, "verify": (*Store).Verify,
		"stay":       func(s *Store) error { return s.Migrate("flat", "") },
		"start anew": func(s *Store) error { return errors.Join(s.Abort(), s.Migrate("twin", "")) },
	} {
		var calls []string
		r := underTheHold(t, false, func(r *rig, call string) error {
			if calls = append(calls, call); len(calls) == 1 {
				r.must(command(r.Store))
			}
			return nil
		})
		if status := r.Status(); len(calls) == 0 || name != "start anew" && status.Authority != "flat" {
			t.Fatalf("%s: %+v", name, status)
		}
		r.crash(true)
		r.open()
		r.check()
	}
}

func TestASwitchInWhichAnyStepFailsLosesNoLaterWrite(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 5, 10))
	r.mirrorOnly("twin")
	r.stopCleanly()
	u := r.extend(1, 1, 10)
	r.failEachStep(func() error {
		s, err := Open(r.options)
		if err != nil {
			return err
		}
		r.Store = s
		_ = r.Migrate("twin", "")
		r.drain()
		r.disk.SetFault(nil)
		s.Submit(Write{Updates: []backend.Update{u}, Done: func(outcome error) { err = outcome }})
		s.Flush()
		return err
	}, func(err error) {
		r.disk.PowerLoss()
		if r.open(); err == nil && r.Replicas()[0].Last != 6 {
			t.Fatalf("the write is lost: %+v", r.Status())
		}
	})
}

func TestAMirrorWhoseSyncFailsJustBeforeTheHoldIsNotSwitchedTo(t *testing.T) {
	r := newRig(t, 1)
	mirror := r.spyOn("twin")
	r.open()
	r.write(r.create(1, 5, 10))
	r.mirrorOnly("twin")
	r.write(r.extend(1, 1, 10))
	r.drain()
	r.must(r.Migrate("twin", ""))
	mirror.before = func(call string) error {
		if call != "Sync" {
			return nil
		}
		mirror.before = nil
		return syscall.EIO
	}
	r.wantErr(r.mirror.trySwitch(), syscall.EIO)
}
