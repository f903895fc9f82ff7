//go:build known_failures

package fleet

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// The driver prints "restarting" after its last check, and before its order. That blocks for as long as its terminal or its pipe does,
// and a suspended driver stalls there too. Nobody takes the claim meanwhile, so the order is still obeyed.
func TestADriverThatStallsAfterItsLastCheckLooksAgainBeforeItRestartsAHost(t *testing.T) {
	f := startFleet(t, 3, 1, 3, "v1")
	f.awaitHealth()
	var stall sync.Once
	err := f.newClient(ClientOptions{Patience: 2 * time.Second}).Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}, StartTimeout: 5 * time.Second,
		OnEvent: func(e Event) {
			if e.Phase == PhaseRestarting {
				stall.Do(func() {
					f.stop(3)
					time.Sleep(6 * time.Second)
				})
			}
		}})
	if f.restartCount() > 0 || err == nil || errors.Is(err, errNotUp) {
		t.Fatalf("host 3 had been down for 6 s, and host 1 was restarted %d times, which left one replica of three: %v", f.restartCount(), err)
	}
}
