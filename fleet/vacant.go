package fleet

import (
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

// hastyWithVacant returns a function that gives the timeout for each host's report. A machine without power never
// replies, and a command polls the fleet many times. So a host that missed the last poll, and holds no replica, gets
// only the short timeout that status uses. dir may be nil.
func (c *Client) hastyWithVacant(dir *Directory, timeout time.Duration) func(afloat.HostID) time.Duration {
	holders := sync.OnceValue(dir.holders)
	return func(id afloat.HostID) time.Duration {
		if silent, _ := c.wasSilent.Load(id); silent == true && timeout > c.timeout && dir != nil && dir.founded() && !holders()[id] {
			return c.timeout
		}
		return timeout
	}
}
