package sim

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// The storm may put files in the place of a group that keeps its state in memory. That group never opens them, so its end is no fault.
func TestTheEndOfAReplicaInMemoryIsNotTakenForADeletionOfUnstampedFiles(t *testing.T) {
	script(t, func(w *world) {
		m := newServingGroup(w)
		w.host(5).files[m.g.id] = files{image: w.inventState()}
		m.do(m.g.ask(&raft.Change{Remove: []backend.HostID{5}}))
		w.pass(w.electionTimeout)
		m.expect(w.host(5).running.opened[m.g.id].closed, "the machine is closed")
		w.finish()
	})
}

// A group is founded on its proposer's own files, whose Sync panics before they are stamped. It is dissolved, and the proposer restarts.
func TestARestartDeletesNoUnstampedFilesOfADissolvedGroup(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{10817204, 3582} { // In the second, an old copy of the files is put back.
		if err := Run(seed, options).Err; err != nil {
			t.Error(err)
		}
	}
}
