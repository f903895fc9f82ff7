//go:build known_failures

package afloat_test

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Hosts 1 to 3 are unproven once they have met the survivor. But it was none of their voters, so they are a quorum of every voter.
// The same holds if their history has removed the survivor. See journal/core-3-rehearsed-recovery.md.
func TestVotersThatHaveMetTheRecoveryOfALearnerAcknowledgeNothingAfterARestart(t *testing.T) {
	c := startGroup(t, 4, 3, oldBuild)
	check(t, change(c, afloat.Change{Add: ids(4)}))
	write(t, c.Leader(1), 2)
	wantCount(t, c.Host(4).Group(1), 2)
	for _, id := range ids(1, 2, 3) {
		c.Kill(id)
	}
	c.Accept(4)
	check(t, c.Host(4).Group(1).Recover(c.Context()))
	for _, id := range ids(1, 2, 3) {
		check(t, c.Start(id, oldBuild))
		wantStopped(t, c, id)
		c.Stop(id)
	}
	c.Stop(4)
	check(t, errors.Join(c.Start(1, oldBuild), c.Start(2, oldBuild), c.Start(3, oldBuild)))
	if _, err := c.Host(1).Group(1).Propose(within(t, 4*time.Second), []byte("+")); err == nil {
		t.Fatal("the history that was given up has acknowledged a write")
	}
}
