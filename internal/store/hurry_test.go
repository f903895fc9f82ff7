package store

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// pacedStore returns a store that has switched to twin, with a shared snapshot and a log of a few MiB each. Its budget
// allows a MiB a second, and each wait for it moves the rig's clock.
func pacedStore(t *testing.T) *rig {
	r := newRig(t, 1).shareBlobs(true)
	r.options.Drivers[0] = bigFlat("flat")
	r.options.Drivers[0].SharesBlobs = true
	r.options.Budget.MaxBytesPerSecond, r.options.ScrubInterval = 1<<20, -1
	r.open()
	r.write(r.create(1, 10, 100))
	r.snapshot(1, sharedBytes)
	r.write(r.extend(1, 300, 10_000))
	r.migrate("twin")
	r.idle()
	r.budget.Enforce(r.pass)
	return r
}

// timed returns how long do takes on the rig's clock, and how many bytes it verifies.
func (r *rig) timed(do func()) (took time.Duration, verified int64) {
	began, before := r.options.Now(), r.Status().VerifiedBytes
	do()
	return r.options.Now() - began, r.Status().VerifiedBytes - before
}

func TestAHurriedSwitchReadsAsMuchAndDoesNotWait(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*rig)
		waits  bool
	}{
		"paced":   {func(*rig) {}, true},
		"hurried": {func(r *rig) { r.HurrySwitch(time.Minute) }, false},
		"lapsed":  {func(r *rig) { r.HurrySwitch(time.Minute); r.pass(time.Minute) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := pacedStore(t)
			c.before(r)
			took, verified := r.timed(func() { r.migrate("flat") })
			if verified < sharedBytes+300*10_000 || c.waits && took < 4*time.Second || !c.waits && took > time.Second {
				t.Fatalf("it has verified %d bytes in %v", verified, took)
			}
			r.crash(true)
			r.open()
			r.check()
		})
	}
}

func TestAVerificationIsNotHurried(t *testing.T) {
	r := pacedStore(t)
	r.HurrySwitch(time.Hour)
	took, verified := r.timed(func() {
		r.mirror.startOver(true)
		r.drain()
	})
	if verified < sharedBytes || took < time.Duration(verified/backend.ChunkBytes-1)*time.Second {
		t.Fatalf("it has verified %d bytes in %v", verified, took)
	}
}

func TestAHurriedSwitchFindsDamageInTheMirror(t *testing.T) {
	r := pacedStore(t)
	entries, err := r.Entries(1, 200, 200, 1)
	r.must(err)
	r.rot(r.current().Mirror, entries[0].Data)
	r.HurrySwitch(time.Hour)
	r.must(r.Migrate("flat", ""))
	if r.drain(); r.Status().Authority != "twin" || r.Status().Mismatch == "" {
		t.Fatalf("%+v", r.Status())
	}
}
