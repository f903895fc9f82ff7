package store

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/freshness"
)

func TestARefusalTouchesNothingAndStatesTheRemedy(t *testing.T) {
	for _, tc := range []struct {
		name   string
		want   error
		remedy string
		// prepare gets a running store, and returns the options to open it with next.
		prepare func(*rig) Options
	}{
		{"the old release on a switched store", ErrUnknownBackend, "afloat store rollback --data /data", func(r *rig) Options {
			r.migrate("twin")
			r.stopCleanly()
			return r.oldRelease()
		}},
		{"a protocol floor", ErrFloor, `start release "new"`, pinned(backend.Level{Protocol: 2, App: 1})},
		{"an application floor", ErrFloor, `kind "kv"`, pinned(backend.Level{Protocol: 1, App: 2})},
		{"a second process", ErrLocked, "stop the host", func(r *rig) Options { return r.options }},
		{"another host", ErrWrongStore, "host 1", func(r *rig) Options {
			r.stopCleanly()
			r.options.Host = 2
			return r.options
		}},
		{"another cluster", ErrWrongStore, `"test"`, func(r *rig) Options {
			r.stopCleanly()
			r.options.Cluster = "other"
			return r.options
		}},
		{"a missing record", ErrNotStore, "empty the folder", func(r *rig) Options {
			r.stopCleanly()
			r.must(r.disk.Remove("/data/STORE"))
			return r.options
		}},
		{"a damaged record", backend.ErrDamaged, "empty the folder", func(r *rig) Options {
			r.stopCleanly()
			r.must(r.disk.FlipBit("/data/STORE", 12))
			r.must(r.disk.FlipBit("/data/STORE", 13))
			return r.options
		}},
		{"a missing authority beside a whole mirror", backend.ErrDamaged, "no fallback", func(r *rig) Options {
			r.migrate("twin")
			r.stopCleanly()
			r.must(disk.RemoveAll(r.disk, r.current().Authority.Dir("/data")))
			return r.options
		}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			r := started(t)
			o := tc.prepare(r)
			before, marks := files(t, r.disk, "/"), files(t, r.runtime, "/")
			_, err := Open(o)
			if r.wantErr(err, tc.want); !strings.Contains(err.Error(), tc.remedy) {
				t.Errorf("%q does not say %q", err, tc.remedy)
			}
			if !maps.Equal(before, files(t, r.disk, "/")) || !maps.Equal(marks, files(t, r.runtime, "/")) {
				t.Error("the refusal changed a file")
			}
		})
	}
}

func pinned(level backend.Level) func(*rig) Options {
	return func(r *rig) Options {
		r.must(r.try(Write{Pins: []Pin{{"kv", level}}}))
		r.crash(true)
		return r.oldRelease()
	}
}

// copyOf is a backup of the running disk, as a volume snapshot takes it.
func (r *rig) copyOf() *disk.Sim { return r.disk.Clone() }

func (r *rig) reboot() {
	r.crash(true)
	r.runtime = disk.NewSim(0)
	r.options.RuntimeFS = r.runtime
}

func (r *rig) pinProtocol() {
	r.must(r.try(Write{Pins: []Pin{{"kv", backend.Level{Protocol: 2, App: 1}}}}))
}

// restoredAfter puts back a copy of the disk that was taken before since.
func restoredAfter(since func(*rig)) func(*rig) {
	return func(r *rig) {
		old := r.copyOf()
		since(r)
		r.crash(false)
		r.use(old)
	}
}

// disown has a store whose disk is trusted learn that it was put back with its memory, and kills it.
func (r *rig) disown() {
	r.Disown(errors.New("it was put back"))
	r.crash(false)
	r.options.TrustDisk = true
}

// fates are what can happen to a running store, and the standing that its next start must give.
var fates = []struct {
	name   string
	want   backend.Standing
	happen func(*rig)
}{
	{"a clean stop", backend.Proven, (*rig).stopCleanly},
	{"a kill", backend.Proven, func(r *rig) { r.crash(false) }},
	{"a kill after a switch", backend.Proven, func(r *rig) { r.migrate("twin"); r.crash(false) }},
	{"a copy that has missed nothing", backend.Proven, restoredAfter(func(*rig) {})},
	{"a reboot", backend.Unproven, (*rig).reboot},
	{"a reboot and then a kill", backend.Unproven, func(r *rig) { r.reboot(); r.open(); r.crash(false) }},
	{"a reboot with TrustDisk", backend.Proven, func(r *rig) { r.reboot(); r.options.TrustDisk = true }},
	{"a damaged mark", backend.Unproven, func(r *rig) {
		r.crash(false)
		r.must(r.runtime.FlipBit("/run/"+freshness.MarkName(1, r.current().ID), 9))
	}},
	{"a forgotten mark", backend.Unproven, func(r *rig) { r.stopCleanly(); r.must(ForgetMark(r.options)) }},
	{"a void mark with TrustDisk", backend.Unproven, (*rig).disown},
	{"a void mark with TrustDisk, and then a kill", backend.Unproven, func(r *rig) { r.disown(); r.open(); r.crash(false) }},
	{"a kill in one generation of the machine", backend.Proven, func(r *rig) { r.inGeneration(1); r.open(); r.inGeneration(1) }},
	{"a new generation with TrustDisk", backend.Unproven, func(r *rig) { r.inGeneration(0); r.open(); r.inGeneration(1); r.options.TrustDisk = true }},
	{"a new generation that a running store sees", backend.Unproven, (*rig).putBackWhileRunning},
	{"a copy that missed a write", backend.Stale, restoredAfter((*rig).writeSomething)},
	{"a copy that missed a pin", backend.Stale, restoredAfter((*rig).pinProtocol)},
	{"a copy that missed a switch", backend.Stale, restoredAfter(func(r *rig) { r.migrate("twin") })},
	{"a copy from the last boot", backend.Stale, restoredAfter(func(r *rig) { r.crash(false); r.open() })},
	{"an old copy with TrustDisk", backend.Stale, func(r *rig) {
		restoredAfter((*rig).writeSomething)(r)
		r.options.TrustDisk = true
	}},
	{"a copy from another line of boots that got further", backend.Stale, func(r *rig) {
		fork := r.copyOf()
		r.churn(10)
		r.must(r.Migrate("twin", ""))
		r.drain()
		further := r.copyOf()
		r.reboot()
		r.use(fork)
		r.open()
		r.crash(false)
		r.use(further)
	}},
	{"an old copy that an offline tool has worked on", backend.Stale, func(r *rig) {
		restoredAfter((*rig).pinProtocol)(r)
		blind := r.options
		blind.RuntimeDir = ""
		r.must(Rollback(blind, "twin"))
	}},
	{"a rollback by a tool that cannot see the mark", backend.Proven, func(r *rig) {
		r.stopCleanly()
		blind := r.options
		blind.RuntimeDir = "/elsewhere"
		r.must(Rollback(blind, "twin"))
	}},
	{"a copy from before an offline rollback", backend.Stale, restoredAfter(func(r *rig) {
		r.crash(false)
		r.must(Rollback(r.options, "twin"))
	})},
	{"an old STORE alone", backend.Stale, func(r *rig) {
		r.mirrorOnly("twin")
		old := files(r.t, r.disk, "/data")["/data/STORE"]
		r.migrate("twin")
		r.stopCleanly()
		r.must(disk.ReplaceFile(r.disk, "/data/STORE", []byte(old)))
	}},
	{"an old authority alone, with no mark", backend.Stale, func(r *rig) {
		old := r.copyOf()
		r.writeSomething()
		r.stopCleanly()
		r.must(disk.ReplaceFile(old, "/data/STORE", []byte(files(r.t, r.disk, "/data")["/data/STORE"])))
		r.reboot()
		r.use(old)
	}},
}

func TestOnlyADiskThatReachesItsMarkKeepsItsStandings(t *testing.T) {
	for _, tc := range fates {
		t.Run(tc.name, func(t *testing.T) {
			r := started(t)
			tc.happen(r)
			r.open()
			r.wantStanding(tc.want)
			r.crash(true)
			r.open()
			r.wantStanding(tc.want)
		})
	}
}

// A start that is cut short, and then another, must come to the verdict of one that is not.
func TestACrashDuringAStartDoesNotChangeTheVerdict(t *testing.T) {
	for want, happen := range map[backend.Standing]func(*rig){
		backend.Proven:   func(r *rig) { r.crash(false) },
		backend.Unproven: (*rig).reboot,
		backend.Stale: func(r *rig) {
			old := r.copyOf()
			r.writeSomething()
			r.crash(false)
			r.use(old)
		},
	} {
		r := newRig(t, 1)
		r.open()
		r.write(r.create(1, 1, 1))
		happen(r)
		var start func(w wreck, depth int)
		start = func(w wreck, depth int) {
			r.use(w.disk)
			r.runtime, r.options.RuntimeFS = w.runtime, w.runtime
			again := wreckAt(r, 1, 0)
			r.open()
			wrecks := again.stop()
			r.wantStanding(want)
			for i := range wrecks[:min(depth, 1)*len(wrecks)] {
				if (i+depth)%2 == 0 {
					wrecks[i].disk.PowerLoss()
				}
				start(wrecks[i], depth-1)
			}
		}
		start(wreck{disk: r.disk, runtime: r.runtime}, 2)
	}
}

func TestACrashDuringAStartThatLowersStandingsIsNoMismatch(t *testing.T) {
	r := started(t)
	r.migrate("twin")
	r.stopCleanly()
	r.reboot()
	w := wreckAt(r, 1, 0)
	r.open()
	for _, w := range w.stop() {
		r.use(w.disk)
		r.options.RuntimeFS = w.runtime
		_, err := VerifyOffline(r.options)
		r.must(err)
		r.open()
		r.reach(Following)
	}
}

func TestStoresThatShareAMachineHaveTheirOwnMarks(t *testing.T) {
	r := started(t)
	r.stopCleanly()
	other := r.options
	other.Dir, other.Cluster = "/other", "another"
	r.openAs(other)
	r.stopCleanly()
	r.open()
	r.wantStanding(backend.Proven)
}
