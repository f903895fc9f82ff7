package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
)

var fiveHosts = []backend.HostID{1, 2, 3, 4, 5}

func newServingGroup(w *world) *mix {
	w.populate(quietPlan(5))
	m := &mix{world: w, g: w.newGroup(memoryKind, fiveHosts)}
	m.settle()
	m.transfer(w.host(1))
	return m
}

// Yesterday's copies of three volumes are started within reach of the cluster, as in a restore drill. They take
// the originals' connections over, and may answer the leader, but are stopped before they would campaign.
func TestCopiesThatOnlyShakeHandsDoNotEndTheGroup(t *testing.T) {
	for step := range 16 {
		// A leader that notices the loss of its connections steps down. Otherwise it goes on, and its Rejoins for the copies are committed.
		// An original dials again as soon as its connections are closed, so the copy's are the only ones only if it is cut off.
		drill, noticed, cutOff := time.Duration(1+step/4)*50*ms, step%2 == 0, step%4 < 2
		t.Run(fmt.Sprint(drill, "/noticed=", noticed, "/cutOff=", cutOff), func(t *testing.T) {
			script(t, func(w *world) {
				m := newServingGroup(w)
				originals := w.hosts[2:]
				for _, h := range originals {
					h.backUp()
				}
				m.settle()
				for _, h := range originals {
					d := h.newDouble()
					d.putBack(h.backups[0])
					d.start()
					d.running.keepConnected([]backend.HostID{1, 2})
					if noticed {
						h.running.hangUpAll()
					}
					if cutOff {
						w.cut(h, w.host(1), drill)
						w.cut(h, w.host(2), drill)
					}
				}
				w.pass(drill)
				for _, h := range originals {
					met := w.link(w.host(1), h.double).messages > 0
					m.expect(met || drill < 150*ms || !cutOff, "the leader has spoken to each copy")
					h.dismissDouble()
				}

				starts := w.reached["start"]
				w.pass(2 * w.electionTimeout)
				m.settle() // with no operator
				m.expect(w.reached["start"] == starts, "no original has stopped")
				for _, h := range originals {
					m.expect(m.g.head().seat(h.id).Began.Index == 1, "each original has kept its seat")
				}
				w.finish()
			})
		})
	}
}

// Hosts 1, 2 and 3 save some writes. The first two then boot on older disks, and meet the two that lagged.
func TestTwoRestoredHostsOfFiveWaitForTheOneThatHasTheirWrites(t *testing.T) {
	script(t, func(w *world) {
		m := newServingGroup(w)
		for _, h := range w.hosts[:2] {
			h.backUp()
		}
		w.split(w.hosts[3:])
		w.awaitSuccess(w.write(m.g, w.host(1), replica.Request{}, false), w.host(1))
		for _, h := range w.hosts[:2] {
			h.crash(rebooted)
			h.putBack(h.backups[0])
		}
		w.heal()
		w.split(w.hosts[2:3])
		w.pass(6 * w.electionTimeout)
		m.expect(m.g.leader() == nil, "the four that lack the write elect nobody")
		w.calm()
		w.finish()
	})
}

func TestOnlyAMinorityIsRefilledBeneathItsVolumes(t *testing.T) {
	script(t, func(w *world) {
		m := newServingGroup(w)
		for _, h := range w.hosts {
			h.unmount(rebooted)
			h.away = true
			w.pass(4 * w.electionTimeout)
		}
		refilled := w.countHosts(func(h *host) bool { return h.stored[m.g.id].Standing != backend.Stale })
		m.expect(refilled == 2, fmt.Sprint("two hosts are refilled, and not ", refilled))
		for _, h := range w.hosts {
			h.crash(rebooted)
		}
		for _, h := range w.hosts {
			h.remount(rebooted)
		}
		w.pass(4 * w.electionTimeout)
		m.expect(m.g.leader() == nil, "the three volumes that have kept their seats wait to be vouched for")
		w.calm()
		w.finish()
	})
}

// moveToVolume copies the host's files to a new folder, and returns the original.
func (h *host) moveToVolume(how ending) *volume {
	h.crash(how)
	original := *h.own
	original.record = newRecord()
	maps.Copy(original.stored, h.stored)
	original.disk, original.files = h.disk.Clone(), maps.Clone(h.files)
	original.disk.SetFault(h.onDiskOp)
	h.world.folders++
	h.folder = h.world.folders
	return &original
}

// Each store is copied to a volume, and the original stays beneath. The mount then breaks, and the hosts reboot one at a time.
func TestOnlyAMinorityIsRefilledOnTheOriginalsBeneathItsVolumes(t *testing.T) {
	for _, how := range []ending{killed, rebooted} {
		script(t, func(w *world) {
			m := newServingGroup(w)
			for _, h := range w.hosts {
				h.beneath = h.moveToVolume(how)
				w.pass(4 * w.electionTimeout)
				m.settle() // with no operator
			}
			for _, h := range w.hosts {
				h.crash(rebooted)
				h.volume, h.held, h.away = h.beneath, true, true
				h.loss = loss{lost: true, replaced: true}
				w.pass(4 * w.electionTimeout)
			}
			onVolumes := w.countHosts(func(h *host) bool {
				s := m.g.head().seat(h.id)
				return s.Accepted && s.holder.folder == h.own.folder
			})
			m.expect(onVolumes == 3, fmt.Sprint("three volumes keep their accepted seats, and not ", onVolumes))
			m.expect(m.g.leader() == nil, "nothing is served from beneath the volumes")
			for _, h := range w.hosts {
				h.crash(rebooted)
			}
			for _, h := range w.hosts {
				h.remount(rebooted)
			}
			w.calm()
			w.finish()
		})
	}
}

// TestAFoundingOutlastsItsProposersDiskAtEveryStep empties the proposer's disk at each moment of a founding.
// The application calls Create again, and the observer holds every attempt to its first state.
func TestAFoundingOutlastsItsProposersDiskAtEveryStep(t *testing.T) {
	var again, wentOn int
	for step := range 60 {
		script(t, func(w *world) {
			p := quietPlan(3)
			p.voters = 3
			w.populate(p)
			w.await(healingTime, w.amiss)
			w.pass(100 * ms)
			w.raised = true
			g := w.found(charter{
				kind: diskKind, founders: fiveHosts[:3], level: w.newest().supports(), given: new(w.inventState()), cluster: ourCluster,
			})
			w.pass(time.Duration(step) * ms)
			proposed := len(w.histories[0])
			w.host(1).crash(rebooted)
			w.host(1).wipe()
			w.calm()
			w.finish()
			if proposed > 0 && w.histories[0][0] != g {
				again++
			} else if proposed > 0 {
				wentOn++
			}
		})
	}
	if again == 0 || wentOn == 0 {
		t.Errorf("the steps do not straddle the first entry: %d foundings started again, and %d went on", again, wentOn)
	}
}

// One process of host 1 hears that the group is new to host 2. A second then founds it, and host 3 lags behind with
// only the first snapshot. The first process must not take that for what is left of a founding that has failed.
func TestAnOldAnswerDoesNotUndoAFoundingByAnotherProcess(t *testing.T) {
	script(t, func(w *world) {
		w.populate(quietPlan(3))
		w.await(healingTime, w.amiss)
		first, lagging := w.host(1), w.host(3)
		w.cut(first, lagging, time.Hour)
		g := w.newGroup(memoryKind, fiveHosts[:3])
		w.pass(w.electionTimeout)

		second := first.newDouble()
		second.start()
		for lagging.stored[g.id].Standing != backend.Proven && w.now < healingTime {
			w.pass(ms / 10)
		}
		w.cut(second, lagging, time.Hour)
		w.pass(w.electionTimeout / 2)
		if !g.isFounded() || lagging.stored[g.id].Last != 1 {
			w.fail("the second process has not founded the group without host 3")
		}
		w.calm()
		w.finish()
	})
}

// This seed was chosen because a leader committed its own Rejoin in the round in which it removed its replica.
// It is now another run, in which no group is dissolved.
func TestALeaderThatIsDissolvedTakesItsTicketOnlyAfterACommit(t *testing.T) {
	if err := Run(123014049, options).Err; err != nil {
		t.Error(err)
	}
}

// Both followers have had a second machine, and each is left connected to the other's when those lose their power.
func TestConnectionsToTwoVanishedSecondMachinesDoNotDelayAnElection(t *testing.T) {
	if err := Run(133226170, options).Err; err != nil { // This showed it at f88932a2, and is now another run.
		t.Error(err)
	}
	script(t, func(w *world) {
		w.populate(quietPlan(3))
		m := &mix{world: w, g: w.newGroup(memoryKind, fiveHosts[:3])}
		m.settle()
		m.transfer(w.host(1))
		for _, h := range w.hosts[1:] {
			h.backUp()
			h.newDouble().putBack(h.backups[0])
			h.double.start()
		}
		a, b := w.host(2), w.host(3)
		dial := func(from *host, to backend.HostID) {
			for _, s := range from.running.peer(to).sockets() {
				s.close(unexplained)
			}
			from.running.keepConnected([]backend.HostID{to})
		}
		for range 2 {
			dial(a, b.id)
			w.pass(5 * ms)
			dial(a.double, b.id)
			dial(b.double, a.id)
			w.pass(5 * ms)
		}
		m.expect(a.running.peer(b.id).last == b.double.running && b.running.peer(a.id).last == a.double.running, "each has the other's second machine")
		for _, h := range []*host{a.double, b.double, w.host(1)} {
			h.retired = true
			h.end(rebooted)
			h.powerOff()
		}
		lostAt := w.now
		w.serveWithout(w.host(1), w.groups)
		m.expect(w.now-lostAt < w.electionTimeout, fmt.Sprint("the two serve within an election timeout, and not after ", w.now-lostAt))
	})
}
