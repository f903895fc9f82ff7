package fleet

import (
	"sync"
	"testing"
)

func TestAHostThatCrashesBeforeItsOrderIsNotTakenForAFailedRelease(t *testing.T) {
	f := startFleet(t, 5, 4, 5, "v1")
	var once sync.Once
	var restarted error
	f.must(f.Forward(f.ctx, Rollout{OnEvent: func(e Event) {
		if e.Phase == PhaseDraining {
			once.Do(func() {
				f.stop(e.Host)
				restarted = f.start(e.Host, "v1")
			})
		}
	}}))
	f.must(restarted)
	f.expectAll("v2", "pebble", "flat")
}
