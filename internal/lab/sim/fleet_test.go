package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
)

const zones = 5

// cost is what one host of a fleet does.
type cost struct {
	mostReplicas, mostPeers int
	// messagesPerSecond is the mean at rest.
	messagesPerSecond int
}

// TestAHostsCostDoesNotGrowWithTheFleet compares fleets with equally many replicas a host.
func TestAHostsCostDoesNotGrowWithTheFleet(t *testing.T) {
	t.Parallel()
	sizes := [][2]int{{10, 20}, {30, 60}}
	if long() {
		sizes = [][2]int{{60, 400}, {600, 4000}}
	}
	small, large := rollFleet(t, sizes[0][0], sizes[0][1]), rollFleet(t, sizes[1][0], sizes[1][1])
	if large.messagesPerSecond > small.messagesPerSecond*5/4 {
		t.Errorf("a host sends %d messages a second in the small fleet, and %d in the large", small.messagesPerSecond, large.messagesPerSecond)
	}
}

func TestAFleetOfAThousandHostsRolls(t *testing.T) {
	if !huge() {
		t.Skip("it takes 18 GB; set AFLOAT_HUGE=1")
	}
	rollFleet(t, 1000, 40_000)
}

// rollFleet takes a fleet forward, back and forward under load, a zone at a time, and commits.
func rollFleet(t *testing.T, hosts, groups int) (rest cost) {
	script(t, func(w *world) {
		p := quietPlan(hosts)
		p.oldShare, p.roundGap = 1, 10*ms
		w.populate(p)
		w.place(groups)
		w.await(healingTime, w.amiss)

		w.stormy = true
		w.repeatInStorm(4*time.Second/time.Duration(groups), w.request)
		for _, step := range []func([]*host){w.rollForward, w.rollBack, w.rollForward} {
			for zone := range zones {
				step(w.hosts[zone*hosts/zones : (zone+1)*hosts/zones])
			}
		}
		w.stormy = false
		w.await(healingTime, w.amiss)
		rest = w.measureRest()
		w.stormy = true
		w.repeatInStorm(4*time.Second/time.Duration(groups), w.request)
		w.commitFleet()
		w.stormy = false
		w.awaitSleep(healingTime)
		for _, op := range w.operations {
			if op.err != nil && strings.Contains(op.err.Error(), "no leader with a quorum") {
				w.fail("group %d did not serve during the rollout: %v", op.group.id, op.err)
			}
		}

		asleep := w.measureRest()
		if rest.mostPeers = asleep.mostPeers; asleep.messagesPerSecond > rest.messagesPerSecond {
			w.fail("a host sends %d messages a second before the commit, and %d once its groups sleep", rest.messagesPerSecond, asleep.messagesPerSecond)
		}
		t.Logf("asleep, a host sends %d messages a second", asleep.messagesPerSecond)
		t.Logf("%d hosts, %d groups: %d writes acknowledged in %v; a host: %+v",
			hosts, groups, w.reached["write acknowledged"], w.now.Round(time.Second), rest)
		if rest.mostPeers > (zones-1)*rest.mostReplicas {
			w.fail("a host with %d replicas has talked to %d others", rest.mostReplicas, rest.mostPeers)
		}
		w.checkHistory()
	})
	return rest
}

// place gives each group one replica in each zone, evenly.
func (w *world) place(groups int) {
	size := len(w.hosts) / zones
	var order [zones][]int
	for g := range groups {
		founders := make([]backend.HostID, zones)
		for zone := range zones {
			if g%size == 0 {
				order[zone] = w.random.Perm(size)
			}
			founders[(zone+g)%zones] = w.hosts[zone*size+order[zone][g%size]].id
		}
		w.newGroup(memoryKind, founders)
	}
}

func (w *world) rollForward(wave []*host) {
	w.restartWave(wave, w.newest())
	w.migrateWave(wave, newBackend)
}

func (w *world) rollBack(wave []*host) {
	w.migrateWave(wave, oldBackend)
	w.restartWave(wave, w.oldest())
}

// awaitEach waits until each item has once been found done.
func awaitEach[T any](w *world, what string, items []T, done func(T) bool) {
	w.await(healingTime, func() error {
		var left []T
		for _, item := range items {
			if !done(item) {
				left = append(left, item)
			}
		}
		if items = left; len(left) > 0 {
			return fmt.Errorf("%d have not %s", len(left), what)
		}
		return nil
	})
}

func (w *world) restartWave(wave []*host, r *release) {
	for _, h := range wave {
		h.restartOn(r)
	}
	awaitEach(w, "restarted", wave, func(h *host) bool { return h.running != nil && h.running.release == r })
	awaitEach(w, "caught up", w.groups, func(g *group) bool { return g.amiss() == nil })
}

func (w *world) migrateWave(wave []*host, to string) {
	for _, h := range wave {
		h.running.migrate()
	}
	awaitEach(w, "switched", wave, func(h *host) bool { return h.running.store.Status().Authority == to })
}

func (w *world) commitFleet() {
	top := w.newest().supports()
	for _, g := range w.groups {
		w.raise(g, top)
	}
	awaitEach(w, "activated", w.groups, func(g *group) bool { return g.head().active == top })
	for _, h := range w.hosts {
		h.running.command("drop", h.running.store.DropMirror)
	}
	awaitEach(w, "dropped the mirror", w.hosts, func(h *host) bool { return h.running.store.Status().Mirror == "" })
}

// measureRest counts each host's peers since the start, and its messages a second, over a whole number of heartbeats.
func (w *world) measureRest() (c cost) {
	for _, l := range w.links {
		l.messages = 0
	}
	const seconds = 3
	w.pass(seconds * time.Second)
	peers, messages := map[*host]int{}, 0
	for r, l := range w.links {
		peers[r.from]++
		messages += l.messages
	}
	for _, h := range w.hosts {
		var counts replica.Counts
		h.running.shard.Count(&counts)
		c.mostReplicas, c.mostPeers = max(c.mostReplicas, counts.Total), max(c.mostPeers, peers[h])
	}
	c.messagesPerSecond = messages / len(w.hosts) / seconds
	return c
}
