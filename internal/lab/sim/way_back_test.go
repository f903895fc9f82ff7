package sim

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store"
)

// Random faults seldom kill a host just as its mirror is attached again, so this tries each I/O step in turn.
func TestStatusCallsAMirrorAttachedOnlyOnceTheOldReleaseCouldTakeIt(t *testing.T) {
	t.Parallel()
	for step, attached := 1, false; !attached && !t.Failed(); step++ {
		script(t, func(w *world) {
			w.populate(quietPlan(3))
			g := w.newGroup(memoryKind, []backend.HostID{1, 2, 3})
			w.await(healingTime, w.amiss)
			h := w.host(1)
			w.migrateWave([]*host{h}, newBackend)
			p := h.running
			p.command("pause", p.store.Pause)
			w.pass(time.Second)
			w.probe(g)
			if err := p.store.Resume(); err != nil || p.store.Status().MirrorAttached {
				w.fail("the paused mirror is attached, or cannot be resumed: %v", err)
			}
			for h.stepsToCrash = step; !h.dying && p.store.Work(); {
			}
			h.stepsToCrash = 0
			h.crash(killed)
			if attached = h.hasWayBack(); attached {
				if err := store.Rollback(h.toolOptions(w.oldest()), oldBackend); err != nil {
					w.fail("after a kill at step %d: %v", step, err)
				}
			} else if step == 100 {
				w.fail("the mirror is not attached again")
			}
		})
	}
}
