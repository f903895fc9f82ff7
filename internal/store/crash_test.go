package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// wreck is a machine as it was just before one I/O step.
type wreck struct {
	disk, runtime *disk.Sim
	step          string
	// The store must come back as one of these, in canonical bytes.
	saved, saving []byte
}

// wrecker makes a wreck before each step that changes the disk or the mark.
type wrecker struct {
	r      *rig
	mu     sync.Mutex
	rng    *rand.Rand
	oneIn  int
	wrecks []wreck
}

func wreckAt(r *rig, oneIn int, seed uint64) *wrecker {
	w := &wrecker{r: r, oneIn: oneIn, rng: rand.New(rand.NewPCG(seed, 3))}
	hook := func(op disk.Op) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if op.Kind.Changes() && w.rng.IntN(w.oneIn) == 0 {
			r.mu.Lock()
			defer r.mu.Unlock()
			runtime := r.runtime.Clone() // first, as it is written last
			w.wrecks = append(w.wrecks, wreck{r.disk.Clone(), runtime, fmt.Sprint(op.Kind, " ", op.Path), r.saved, r.saving})
		}
		return nil
	}
	r.disk.SetFault(hook)
	r.runtime.SetFault(hook)
	return w
}

func (w *wrecker) stop() []wreck {
	w.r.disk.SetFault(nil)
	w.r.runtime.SetFault(nil)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.wrecks
}

// revival restarts wrecks, and counts them.
type revival struct {
	t                  *testing.T
	backends           []string
	shares, upgrades   bool
	restarts, replicas int
}

// revive restarts a wreck, holds it to what was acknowledged, and lets it finish
// what it was doing. It returns the wrecks of one in so many steps of all that.
func (v *revival) revive(w wreck, power bool, oneIn int) []wreck {
	v.restarts++
	r := &rig{t: v.t, disk: w.disk.Clone(), runtime: w.runtime.Clone(), saved: w.saved, saving: w.saving}
	r.options = Options{
		Dir: "/data", RuntimeDir: "/run", FS: r.disk, RuntimeFS: r.runtime, Cluster: "test", Host: 1,
		Drivers: drivers(v.backends...), Rand: rand.New(rand.NewPCG(uint64(v.restarts), 4)).Uint64,
	}
	r.shareBlobs(v.shares).options.Drivers[0].Previews = v.upgrades && v.backends[0] == "flat"
	if r.disk.Reseed(uint64(v.restarts)); power {
		r.disk.PowerLoss()
	}
	fail := func(format string, args ...any) {
		v.t.Helper()
		v.t.Fatalf("after a crash before %s (power lost: %v): %s", w.step, power, fmt.Sprintf(format, args...))
	}
	again := wreckAt(r, oneIn, uint64(v.restarts))
	s, err := Open(r.options)
	if err != nil {
		fail("%v", err)
	}
	r.Store = s
	v.replicas += len(s.Replicas())
	// The standings are in these bytes too: a crash that read as a mismatch would show.
	got := export(v.t, s.authority)
	if !bytes.Equal(got, w.saved) && !bytes.Equal(got, w.saving) {
		fail("the store holds neither what was saved nor what was being saved: %+v", s.Status())
	}
	r.note(got, got) // now that it has been seen, it must last
	if power || oneIn < never {
		r.drain()
		switch status := s.Status(); {
		case status.Target != "" || status.Stage != Idle && status.Stage != Following:
			fail("the work was not finished: %+v", status)
		case !bytes.Equal(export(v.t, s.authority), got) || status.Mirror != "" && !bytes.Equal(export(v.t, s.follower), got):
			fail("finishing the work changed the data: %+v", status)
		}
		names, _ := r.disk.List("/data")
		folders := slices.DeleteFunc(names, func(i disk.Info) bool { return !i.IsDir || i.Name == spareName })
		if want := 1 + min(1, len(s.Status().Mirror)); len(folders) != want {
			fail("the store has the folders %v, want %d", folders, want)
		}
	}
	wrecks := again.stop()
	r.crash(false)
	for i := range wrecks {
		wrecks[i].step += ", in the recovery from one before " + w.step
	}
	return wrecks
}

const never = 1 << 30

// lifeOfAStore founds a store, moves it and moves it back under load, stops it,
// and drops the mirror. It returns the wrecks of one in so many of its steps.
func lifeOfAStore(t *testing.T, seed uint64, oneIn int, from, to string, shares, upgrades bool) []wreck {
	r := newRig(t, seed, from, to).shareBlobs(shares)
	r.track, r.groups, r.options.Drivers[0].Previews = true, 12, upgrades && from == "flat"
	r.note(export(t, r.model), export(t, r.model))
	w := wreckAt(r, oneIn, seed)
	r.open()
	var founders []backend.Update
	for g := range r.groups {
		founders = append(founders, r.create(backend.GroupID(g+1), 3, 40))
	}
	if r.write(founders...); upgrades {
		r.must(r.Upgrade())
	}
	r.snapshot(1, 100)
	r.migrateUnderLoad(to)
	r.churn(4)
	r.stopCleanly()
	r.open()
	r.migrateUnderLoad(from)
	r.must(r.DropMirror())
	r.churn(2)
	r.drain()
	r.check()
	return w.stop()
}

// Every step is crashed at twice, by a kill and by a power cut. In the long run
// so is every step of each recovery; otherwise a sample of those is.
func TestACrashAtAnyStepLeavesOneCompleteBackend(t *testing.T) {
	t.Parallel()
	bothWays(t, func(t *testing.T, shares bool) { aCrashAtAnyStepLeavesOneCompleteBackend(t, shares, false) })
	t.Run("upgraded", func(t *testing.T) {
		t.Parallel()
		aCrashAtAnyStepLeavesOneCompleteBackend(t, true, true)
	})
}

func aCrashAtAnyStepLeavesOneCompleteBackend(t *testing.T, shares, upgrades bool) {
	type plan struct {
		from, to             string
		oneIn, recoveryOneIn int
		seeds                uint64
		replicas             int
	}
	plans := []plan{{"flat", "twin", 1, 16, 1, 20_000}, {"flat", "pebble", 16, 200, 1, 0}, {"pebble", "flat", 24, 200, 1, 0}}
	if long {
		plans = []plan{{"flat", "twin", 1, 1, 4, 20_000}, {"flat", "pebble", 1, 4, 1, 20_000}, {"pebble", "flat", 1, 4, 1, 20_000}}
	}
	for _, p := range plans {
		t.Run(p.from+" to "+p.to, func(t *testing.T) {
			t.Parallel()
			v := &revival{t: t, backends: []string{p.from, p.to}, shares: shares, upgrades: upgrades}
			steps := 0
			for seed := range p.seeds {
				for _, w := range testenv.SampleOf(lifeOfAStore(t, seed, p.oneIn, p.from, p.to, shares, upgrades)) {
					steps++
					for _, power := range []bool{false, true} {
						for i, second := range v.revive(w, power, p.recoveryOneIn) {
							v.revive(second, !power || i%2 == 0, never)
						}
					}
				}
			}
			t.Logf("%d steps, %d restarts, %d replica restarts", steps, v.restarts, v.replicas)
			if steps == 0 || v.replicas < testenv.Sample(p.replicas) {
				t.Fatalf("only %d replicas were restarted, want %d", v.replicas, testenv.Sample(p.replicas))
			}
		})
	}
}

// Unlike the wrecks above, these stores go on being written after each crash,
// with a mirror that is behind, or ahead in ways that were since undone.
func TestAStoreOutlivesCrashAfterCrash(t *testing.T) {
	t.Parallel()
	bothWays(t, aStoreOutlivesCrashAfterCrash)
}

func aStoreOutlivesCrashAfterCrash(t *testing.T, shares bool) {
	seeds := uint64(6)
	if long {
		seeds = 1000
	}
	for seed := range 2 * seeds { // the second half upgrades the store at some point
		r := newRig(t, seed, "flat", "twin", "third").shareBlobs(shares)
		r.options.Drivers[0].Previews = true
		r.open()
		for round := range uint64(25) {
			if seed >= seeds && round == seed%12 {
				r.must(r.Upgrade())
			}
			switch dice := r.rng.IntN(12); {
			case dice < 6:
				r.must(r.Migrate(r.options.Drivers[dice%3].Name, ""))
			case dice == 6:
				r.must(r.Abort())
			case dice == 7:
				_ = r.Pause() // there may be no mirror
			case dice == 8:
				r.pass(verifyInterval)
			}
			r.churn(r.rng.IntN(20))
			if status := r.Status(); status.Err != nil {
				t.Fatalf("seed %d: %v", seed, status.Err)
			}
			switch r.rng.IntN(4) {
			case 0:
				continue
			case 1:
				r.stopCleanly()
			default:
				r.crash(r.rng.IntN(2) == 0)
			}
			r.open()
			r.check()
		}
		r.migrate("flat")
		r.migrate("twin")
		r.check()
		r.checkMirror()
	}
}

func TestTheSameCallsCauseTheSameIO(t *testing.T) {
	t.Parallel()
	trace := func() (ops []disk.Op) {
		r := newRig(t, 7)
		r.groups = 40
		r.disk.SetFault(func(op disk.Op) error { ops = append(ops, op); return nil })
		r.open()
		r.churn(60)
		r.migrateUnderLoad("twin")
		r.stopCleanly()
		r.open()
		r.migrateUnderLoad("flat")
		return ops
	}
	if a, b := trace(), trace(); !slices.Equal(a, b) {
		t.Fatalf("two runs differ: %d and %d operations", len(a), len(b))
	}
}

func TestASwitchThatWasRenamedButNotSyncedIsMadeDurableBeforeItIsActedOn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) { // a power cut keeps an unsynced rename about half the time
		r := newRig(t, seed)
		r.open()
		r.churn(10)
		r.mirrorOnly("twin")
		r.must(r.Migrate("twin", ""))
		renamed := false
		r.disk.SetFault(func(op disk.Op) error {
			if renamed {
				return disk.ErrCrashed
			}
			renamed = op.Kind == disk.OpRename && op.Path == "/data/STORE"
			return nil
		})
		r.reach(Failed)
		r.crash(false)
		r.disk.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpSyncDir && op.Path == "/data" {
				r.disk.SetFault(nil)
			} else if op.Kind.Changes() {
				t.Errorf("%v of %s came before STORE was durable", op.Kind, op.Path)
			}
			return nil
		})
		r.open()
		if got := r.Status().Authority; got != "twin" {
			t.Fatalf("the authority is %s, so the test missed the rename", got)
		}
		for range 5 {
			r.writeSomething()
		}
		r.crash(true)
		r.open()
		r.check()
	}
}

func TestACrashAtNineTenthsRecopiesUnderATwentieth(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, "flat", "twin")
	for i := range r.options.Drivers {
		r.options.Drivers[i] = bigFlat(r.options.Drivers[i].Name)
	}
	r.open()
	const total = 24 << 20
	for g := range backend.GroupID(3) {
		r.write(r.create(g+1, 128, 32<<10))
		r.snapshot(g+1, 4<<20)
	}
	r.must(r.Migrate("twin", ""))
	r.workUntil("90%", func() bool { return r.Status().CopiedBytes >= total*9/10 })
	before := r.Status().CopiedBytes
	r.crash(true)
	r.open()
	r.reach(Following)
	if again := before + r.Status().CopiedBytes - total; before >= total || again > total/20 {
		t.Fatalf("%d bytes were copied before the crash, and %d twice", before, again)
	}
	if status := r.Status(); status.Authority != "twin" || status.VerifiedBytes < total {
		t.Fatalf("after a crash everything must be verified again: %+v", status)
	}
}
