package replica

import "testing"

// An election adds only one small entry, so a log would reach millions of terms before it is long enough to be cut.
func TestTheStateRecordOfAGroupThatOnlyElectsLeadersStaysSmall(t *testing.T) {
	c := newTrio(t)
	for _, h := range c.hosts {
		h.shard.config.KeepLogBytes = 64 << 20
	}
	const elections = 3 * maxTerms
	for i := range elections {
		leader := int(c.replica(1).node.Leader())
		c.await(t, "the leader is established", c.replica(leader).node.Established)
		if err := c.perform(t, leader, Transfer(0)); err != nil {
			t.Fatalf("transfer %d: %v", i, err)
		}
	}
	for host := 1; host <= 3; host++ {
		if n := c.replica(host).node; n.Last()-n.First() > maxTerms { // each entry has a term of its own
			t.Errorf("after %d elections, each write of host %d's state repeats %d terms", elections, host, n.Last()-n.First())
		}
	}
}
