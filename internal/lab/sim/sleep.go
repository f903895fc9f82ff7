package sim

import (
	"fmt"

	"github.com/afloat-raft/afloat/internal/raft"
)

// sleepless returns the first reason why a group that has healed, and is idle, does not sleep as its level allows.
// Its leader must still know that every member is healthy.
func (g *group) sleepless() error {
	if g.dissolved || !g.head().active.Covers(raft.LevelSleep) {
		return nil
	}
	for _, h := range g.liveMembers() {
		if h.running == nil {
			continue
		}
		st, _ := h.running.shard.Status(g.id)
		if !st.Asleep {
			return fmt.Errorf("group %d does not sleep on host %d", g.id, h.id)
		}
		for _, m := range st.Members {
			if up := g.world.host(m.Host).running != nil; st.Leader == h.id && m.Healthy != up {
				return fmt.Errorf("the sleeping leader of group %d is wrong about the health of host %d", g.id, m.Host)
			}
		}
	}
	return nil
}

func (w *world) sleepless() error {
	for _, g := range w.groups {
		if err := g.sleepless(); err != nil {
			return err
		}
	}
	return nil
}

// checkSleep demands that a follower which falls asleep has synced every entry that it knows to be committed.
func (p *process) checkSleep(g *group, m *raft.Message) {
	w, stored := p.world, p.stored[m.Group]
	if st, _ := p.shard.Status(m.Group); st.Asleep && !g.holdsPrefix(&stored, m.Term, st.Commit) {
		w.fail("host %d sent %s, and has not synced its leader's log", p.id, describeMessage(m))
	}
	if w.stormy {
		w.reach("follower falls asleep in the storm")
	}
}
