package replica

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// fill gives a shard some more replicas, which wait for a leader.
func fill(s *Shard, replicas int) {
	for range replicas {
		s.Restart(raft.NewState(backend.GroupID(100+len(s.ordered)), 1, blankKind.Name, 2))
	}
}

func TestAFounderRefusesMoreGroupsThanItCanCarry(t *testing.T) {
	for name, test := range map[string]struct {
		host, replicas int
		want           error
	}{
		"the proposer is full": {1, leastGroups, ErrInvalid},
		"a founder is full":    {2, leastGroups, ErrInvalid},
		"it has room for one":  {2, leastGroups - 1, nil},
		"a bystander is full":  {3, leastGroups, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := emptyTrio(t)
			s := c.hosts[test.host-1].shard
			s.config.ElectionTimeout /= 10
			fill(s, test.replicas)
			c.finish(t, c.create(1, 2)).want(t, test.want)
		})
	}
}

func TestOnlyAShardWithTooManyGroupsSlowsItsBeatsToWhatTheyCost(t *testing.T) {
	for extra, want := range map[int]time.Duration{0: 100 * time.Millisecond, 1: beatShare * 50 * time.Millisecond} {
		s := newDistant(t, 1).shard
		s.config.ElectionTimeout /= 10
		fill(s, s.capacity()+extra)
		s.Advance(0)
		s.Flush()
		s.Flushed(50 * time.Millisecond)
		var now time.Duration
		for beats := s.host.Beats; s.host.Beats == beats; s.Flush() {
			now += 10 * time.Millisecond
			s.Advance(now)
		}
		if now != want {
			t.Errorf("with %d too many, the next beat comes after %v, want %v", extra, now, want)
		}
	}
}
