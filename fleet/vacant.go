package fleet

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// A large fleet always has a few dead hosts. A dead host that holds no replica is called vacant. No group depends on
// it, so no rollout or commit waits for it. When it returns, it upgrades itself to match the fleet (latecomer.go). See
// journal/design/dead-hosts-in-rollouts.md.

// holders returns the hosts that, according to the fleet directory, hold a voter, a read-only replica, or a replica of
// a pending or unlisted group.
func (d *Directory) holders() map[afloat.HostID]bool {
	holders := map[afloat.HostID]bool{}
	for _, p := range slices.Concat(d.all(), d.Pending) {
		mark(holders, p.Hosts)
	}
	for id, groups := range d.ReadOnly {
		holders[id] = holders[id] || len(groups) > 0
	}
	for id, said := range d.Announced {
		holders[id] = holders[id] || said.HoldsUnlisted
	}
	return holders
}

// vacant returns the hosts that do not answer, and that neither the fleet directory nor any leader has as a member of a
// group. Every host must have been asked for its report.
func (s *survey) vacant() []afloat.HostID {
	if len(s.down) == 0 || !s.dir.founded() {
		return nil
	}
	holders := s.dir.holders()
	for _, lead := range s.leads {
		mark(holders, lead.members())
	}
	return slices.DeleteFunc(s.dir.hostIDs(), func(id afloat.HostID) bool { return s.down[id] == nil || holders[id] })
}

// present returns the fleet's hosts except those that are down and hold no replica. A rollout must take all of these to
// its goal.
func (s *survey) present() []afloat.HostID { return except(s.dir.hostIDs(), s.vacant()...) }

// problemsForRollouts returns the problems that the fleet would have without the hosts that are down and hold no
// replica.
func (s *survey) problemsForRollouts() []string {
	vacant, rest := s.vacant(), *s
	rest.dir, rest.down = new(*s.dir), maps.Clone(s.down)
	rest.dir.Hosts = slices.DeleteFunc(slices.Clone(s.dir.Hosts), func(h Host) bool { return slices.Contains(vacant, h.ID) })
	maps.DeleteFunc(rest.down, func(id afloat.HostID, _ error) bool { return slices.Contains(vacant, id) })
	return rest.problems(rest.summary())
}

// vacantGrace is how much longer than for all other hosts a controller waits for a host that seems to be vacant.
const vacantGrace = 100 * time.Millisecond

// splitVacant separates from some hosts those that seem to be vacant: they hold no replica according to dir, and have
// not answered since a poll of the whole fleet found them silent. dir may be nil.
//
// A machine without power never replies, and a command polls the fleet many times. So a controller still asks such a
// host in each poll, with the full timeout, but does not wait for that. An answer that comes late makes the next poll
// wait for the host again. See journal/design/dead-hosts-in-rollouts.md.
func (c *Client) splitVacant(dir *Directory, hosts []Host) (others, vacant []Host) {
	holders := sync.OnceValue(dir.holders)
	for _, h := range hosts {
		if silent, _ := c.wasSilent.Load(h.ID); silent == true && len(hosts) > 1 && dir != nil && dir.founded() && !holders()[h.ID] {
			vacant = append(vacant, h)
		} else {
			others = append(others, h)
		}
	}
	return others, vacant
}

// awaitVacant adds the answers of the hosts that seem to be vacant, as far as they come within vacantGrace.
func (s *survey) awaitVacant(ctx context.Context, vacant []Host, asked []*inquiry) {
	ctx, cancel := context.WithTimeout(ctx, vacantGrace)
	defer cancel()
	s.await(ctx, vacant, asked)
}
