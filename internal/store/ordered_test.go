package store

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/store/record"
)

// orderedThird returns a killed store that was checking its authority, in order to migrate to a third backend.
func orderedThird(t *testing.T) (*rig, *hooks) {
	r, twin := switchedAndPaused(t)
	reading, outcome := r.stallReads(twin, r.quit), make(chan error)
	r.run()
	go func() { outcome <- r.Migrate("third", "") }()
	<-reading
	r.crash(false)
	<-outcome
	twin.before = nil
	return r, twin
}

// stallReads has a backend's reads wait until a channel is closed. The result says that one does.
func (r *rig) stallReads(of *hooks, until <-chan struct{}) <-chan struct{} {
	reading := make(chan struct{}, 1)
	of.before = func(call string) error {
		if call == "Entries" {
			signal(reading)
			<-until
		}
		return nil
	}
	return reading
}

func TestAnOrderedMigrationOutlastsStartsThatFail(t *testing.T) {
	for name, fail := range map[string]func(*rig, *hooks){
		"before the store runs": func(r *rig, _ *hooks) { r.crash(false) },
		"while it checks again": func(r *rig, twin *hooks) {
			reading := r.stallReads(twin, r.quit)
			r.run()
			<-reading
			r.stopCleanly()
			twin.before = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, twin := orderedThird(t)
			r.open()
			fail(r, twin)
			if r.open(); r.Status().Target != "third" {
				t.Fatalf("the migration is forgotten: %+v", r.Status())
			}
			r.run()
			r.workUntil("the switch", func() bool { return r.Status().Authority == "third" })
		})
	}
}

// The later command has changed STORE, and has not yet returned, when the check ends.
func TestACheckThatEndsAmidALaterCommandDoesNotUndoThat(t *testing.T) {
	r, twin := orderedThird(t)
	r.open()
	resumed := make(chan struct{})
	reading := r.stallReads(twin, resumed)
	r.run()
	<-reading
	r.must(r.amendByCommand(func(r *record.Record) error { r.Paused = false; return nil }, record.Place{}))
	close(resumed)
	r.workUntil("the end of the order", func() bool { return r.ordered.Load() == nil })
	r.wantMirror("flat")
}

// switchedAndPaused returns a store that knows a third backend, and the hooks of its authority.
func switchedAndPaused(t *testing.T) (*rig, *hooks) {
	r := newRig(t, 1, "flat", "twin", "third")
	twin := r.spyOn("twin")
	r.options.Budget.Off = true
	r.open()
	r.write(r.create(1, 10, 100), r.create(2, 10, 100))
	r.migrate("twin")
	r.must(r.Pause())
	r.drain()
	return r, twin
}
