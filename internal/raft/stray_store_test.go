//go:build known_failures

package raft

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Host 3 is dead, and hosts 1 and 2 serve. For a moment another store answers as host 2. The real one has not rebooted,
// and has lost nothing. Once it answers again, only one replica is down, so writes must go on with no command.
func TestAStrayStoreDoesNotStopAGroupThatHasOneVoterDown(t *testing.T) {
	for name, stray := range map[string]func(w *world){
		"an empty folder": func(w *world) { w.wipe(2) },
		"a byte copy":     func(w *world) { w.restore(2, w.at(2).disk) },
		"an imported backup": func(w *world) {
			backup := w.at(2).disk.clone()
			backup.Standing, backup.accepted = backend.Stale, false
			w.startOn(2, backup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := founded(t, 3)
			w.at(1).PeerDown(3)
			w.expect(w.serves(1, 2) && w.leader() == 1, "two of three serve, and have not heard host 3 for five election timeouts")

			own := w.at(2).disk.clone()
			stray(w)
			w.at(1).broadcastHeartbeat() // as for a read
			w.settle()
			w.pass(300 * time.Millisecond)

			w.startOn(2, own)
			w.pass(10 * time.Second)
			w.expect(w.serves(1, 2), "hosts 1 and 2, both proven and on their own disks, serve again")
		})
	}
}
