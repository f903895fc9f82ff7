package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
)

// mix is a group of five voters, of which hosts 1 to old run the old release.
// Hosts 6 and 7 are spares, one of each release.
type mix struct {
	*world
	g            *group
	leader, down *host
}

func TestEveryMixOfReleasesServesWithOneReplicaDown(t *testing.T) {
	age := map[bool]string{true: "old", false: "new"}
	for old := range 6 {
		seen := map[string]bool{}
		for _, pair := range [][2]int{{1, 2}, {1, 5}, {5, 1}, {5, 4}} {
			leader, down := pair[0], pair[1]
			name := fmt.Sprintf("%d old+%d new/%s leader/%s down", old, 5-old, age[leader <= old], age[down <= old])
			if seen[name] {
				continue
			}
			seen[name] = true
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				script(t, func(w *world) { newMix(w, old, backend.HostID(leader), backend.HostID(down)).exercise() })
			})
		}
	}
}

func newMix(w *world, old int, leader, down backend.HostID) *mix {
	w.populate(quietPlan(7))
	for _, h := range append(slices.Clone(w.hosts[:old]), w.host(6)) {
		h.release = w.oldest()
	}
	m := &mix{world: w, g: w.newGroup(memoryKind, []backend.HostID{1, 2, 3, 4, 5}), leader: w.host(leader), down: w.host(down)}
	m.settle()
	m.transfer(m.leader)
	m.down.retired = true
	m.down.crash(killed)

	// Clients work throughout, and every new host migrates forward and back without end.
	w.stormy = true
	w.repeatInStorm(100*ms, w.request)
	w.repeatInStorm(200*ms, func() {
		for _, h := range w.hosts {
			if p := h.running; p != nil && p.release != w.oldest() && p.store.Status().Target == "" {
				p.migrate()
			}
		}
	})
	return m
}

func (m *mix) exercise() {
	m.settle()
	for _, h := range m.followers() {
		m.installSnapshotOn(h)
	}
	for _, spare := range [][]backend.HostID{{6}, {7}} {
		m.do(m.g.ask(&raft.Change{Add: spare, Promote: spare}))
		m.do(m.g.ask(&raft.Change{Remove: spare}))
	}
	for _, h := range m.followers() {
		m.transfer(h)
		m.transfer(m.leader)
	}

	elections := m.reached["election won"]
	m.leader.retired = true
	m.leader.crash(keptMarks) // nobody is told
	m.settle()
	m.expect(m.reached["election won"] > elections, "three of five elect a leader")
	m.leader.retired = false
	m.leader.start()
	m.settle()
	m.transfer(m.leader)

	spare := []backend.HostID{6 + backend.HostID(count(m.down.release != m.oldest()))}
	m.do(m.g.ask(&raft.Change{Add: spare, Promote: spare}))
	m.do(m.g.ask(&raft.Change{Remove: []backend.HostID{m.down.id}}))
	m.expect(len(m.g.head().members) == 5 && !isMember(m.g.head().members, m.down.id), "the dead replica is replaced")
	m.expect(m.reached["switch to "+newBackend] > 0 && m.reached["switch to "+oldBackend] > 0, "stores have switched both ways")

	m.stormy, m.down.retired = false, false
	m.calm()
	m.finish()
}

func (m *mix) expect(condition bool, rule string) {
	if !condition {
		m.fail("not so: %s", rule)
	}
}

// settle waits for the live replicas, and then has each serve a write and a read.
func (m *mix) settle() {
	m.await(healingTime, m.g.amiss)
	m.probe(m.g)
}

func (m *mix) followers() []*host {
	return slices.DeleteFunc(slices.Clone(m.hosts[:5]), func(h *host) bool { return h == m.leader || h == m.down })
}

// do has the leader carry out a task.
func (m *mix) do(task replica.Task) {
	m.complete(task)
	m.settle()
}

func (m *mix) complete(task replica.Task) {
	p, outcome := m.g.leader(), errors.New("the task has not ended")
	p.enqueue(func() { p.runTask(m.g, "task", task, func(err error) { outcome = err }) })
	m.await(2*taskTimeout, func() error { return outcome })
}

func (m *mix) transfer(to *host) {
	m.do(replica.Transfer(to.id))
	m.expect(m.g.leader().host == to, "leadership has moved")
}

// installSnapshotOn keeps a follower down until the leader has dropped the log that it lacks.
func (m *mix) installSnapshotOn(h *host) {
	h.retired = true
	h.crash(killed)
	m.settle()
	m.complete(replica.TakeSnapshot())
	installs := m.reached["snapshot installed"]
	h.retired = false
	h.start()
	m.settle()
	m.expect(m.reached["snapshot installed"] > installs && m.g.leader().host == m.leader, "it catches up by this leader's snapshot")
}

// TestTheOldReleaseRefusesOrHoldsTheLevelAtEveryStep kills one voter at each moment of a raise, and starts the old release.
func TestTheOldReleaseRefusesOrHoldsTheLevelAtEveryStep(t *testing.T) {
	var refused, held int
	for step := range 24 {
		for _, victim := range []backend.HostID{1, 2} { // the leader, and a follower
			script(t, func(w *world) {
				w.populate(quietPlan(3))
				m := &mix{world: w, g: w.newGroup(memoryKind, []backend.HostID{1, 2, 3})}
				m.settle()
				m.transfer(w.host(1))
				w.raise(m.g, w.newest().supports())
				for range step {
					w.pass(ms)
				}
				h := w.host(victim)
				h.release = w.oldest()
				h.crash(killed)
				w.pass(2 * w.electionTimeout)
				w.probe(m.g)
				if h.running.release == w.oldest() {
					m.expect(m.g.head().active == backend.FirstLevel, "an old voter holds its group at the first level")
					held++
				} else {
					refused++
				}
				w.calm()
				w.finish()
			})
		}
	}
	if refused == 0 || held == 0 {
		t.Errorf("the steps do not straddle the pin: the old release refused %d times, and ran %d times", refused, held)
	}
}
