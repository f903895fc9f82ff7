package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
)

// impairment is a lasting fault of one host, and so of one replica of each group.
type impairment struct {
	name string
	// hosts is how many hosts it affects. Pauses are judged only in groups of more than twice as many voters.
	hosts int
	// prepare, unless nil, sets the scene. It lets time pass, and pauses are measured only after it.
	prepare func(*ordeal)
	begin   func(*ordeal)
}

var impairments = []impairment{
	{"dead", 1, nil, (*ordeal).die},
	{"frozen", 1, nil, func(o *ordeal) { o.bad.pausedUntil = o.until }},
	{"flapping link", 1, nil, func(o *ordeal) { o.flap(func(d time.Duration) { o.cutLinks(o.bad, 1, 1, d) }) }},
	{"flapping partial cuts", 1, nil, func(o *ordeal) { o.flap(func(d time.Duration) { o.cutLinks(o.bad, 0.5, 0.5, d) }) }},
	{"flapping process", 1, nil, func(o *ordeal) { o.flap(func(d time.Duration) { o.bad.pausedUntil = o.now + d }) }},
	{"flapping disk", 1, nil, func(o *ordeal) { o.flap(func(d time.Duration) { o.bad.stalledUntil = o.now + d }) }},
	{"crash loop", 1, nil, (*ordeal).crashAgainAndAgain},
	{"cannot send", 1, nil, func(o *ordeal) { o.cutLinks(o.bad, 1, 0, o.left()) }},
	{"cannot receive", 1, nil, func(o *ordeal) { o.cutLinks(o.bad, 0, 1, o.left()) }},
	{"partial cuts", 1, nil, func(o *ordeal) { o.cutLinks(o.bad, 0.5, 0.5, o.left()) }},
	{"partial cuts while the leader drains", 1, nil, func(o *ordeal) { o.cutLinks(o.bad, 0.5, 0.5, o.left()); o.drainLeader() }},
	{"cannot send large packets", 1, nil, func(o *ordeal) { o.bad.losesLargeSent = true }},
	{"cannot receive large packets", 1, nil, func(o *ordeal) { o.bad.losesLargeReceived = true }},
	{"slow disk", 1, nil, func(o *ordeal) { o.bad.diskDelay = o.between(o.electionTimeout/20, 4*o.electionTimeout) }},
	{"stalled disk", 1, nil, func(o *ordeal) { o.bad.stalledUntil = o.until }},
	{"stalled disk while the leader drains", 1, nil, func(o *ordeal) { o.bad.stalledUntil = o.until; o.drainLeader() }},
	{"stalled disk while a follower returns", 1, (*ordeal).leaveAnotherBehind, func(o *ordeal) { o.bad.stalledUntil = o.until; o.comeBack() }},
	{"slow state machine", 1, nil, func(o *ordeal) { o.bad.applyDelay = o.between(o.electionTimeout/4, 4*o.electionTimeout) }},
	{"hung state machine", 1, nil, func(o *ordeal) { o.bad.applyDelay = never }},
	{"restoring", 1, (*ordeal).snapshotAll, (*ordeal).restoreForLong},
	{"restoring after a restart of all", 1, (*ordeal).snapshotAll, (*ordeal).restartAll},
	{"restoring while the others restore another group", 1, (*ordeal).addGroup, (*ordeal).restartAllIntoRestores},
	{"waiting for a snapshot", 1, func(o *ordeal) { o.leaveBehind(o.bad) }, func(o *ordeal) { o.bad.losesChunks = true; o.comeBack() }},
	{"two of five silent", 2, nil, (*ordeal).silenceTwo},
	slowdown("slower syncs", func(o *ordeal) *time.Duration { return &o.bad.diskDelay }, 400),
	slowdown("slower batches", func(o *ordeal) *time.Duration { return &o.bad.applyDelay }, 400),
	slowdown("slower commands", func(o *ordeal) *time.Duration { return &o.bad.commandDelay }, 25),
	slowdown("slower links", func(o *ordeal) *time.Duration { return &o.bad.linkDelay }, 12),
}

// handicap has the effects of an impairment on a host that the faults of a storm (trouble) do not cover.
type handicap struct {
	// No delay lasts beyond handicapUntil.
	handicapUntil                       time.Duration
	diskDelay, applyDelay, restoreDelay time.Duration
	losesLargeSent, losesLargeReceived  bool
	// commandDelay is added for each command that is applied, whereas applyDelay is added for each batch. linkDelay is
	// added in each direction.
	commandDelay, linkDelay time.Duration
	// roundDelay is how long the process waits for a processor after each round.
	roundDelay time.Duration
	// restoreOnly, unless it is nil, is the one group that restoreDelay applies to.
	restoreOnly *group
	losesChunks bool
}

// delay returns d, cut off at the end of the handicap.
func (h *host) delay(d time.Duration) time.Duration {
	return max(0, min(d, h.handicapUntil-h.world.now))
}

// Starvation reports how long the process waits for a processor, as a factor. It assumes that a round needs a
// millisecond of processor time.
func (h *host) Starvation() float64 { return 1 + float64(h.delay(h.roundDelay)/ms) }

// Used is the time that the host's processes have spent on their rounds.
func (h *host) Used() time.Duration { return h.used }

// Delays reports the waits after those rounds. A pause shows in neither figure, as a stop by a signal does not.
func (h *host) Delays() (waited, stolen time.Duration, known bool) { return h.waited, 0, true }

// Pace is the same on every host.
func (h *host) Pace() time.Duration { return time.Microsecond }

// restoreTime is how long it takes to open or restore a group's state machine.
func (h *host) restoreTime(g *group) time.Duration {
	if h.restoreOnly != nil && h.restoreOnly != g {
		return 0
	}
	return h.delay(h.restoreDelay)
}

// largeBytes is the payload from which a message counts as a large packet.
const largeBytes = 200

func isLarge(m *raft.Message) bool {
	return len(m.Data) >= largeBytes || slices.ContainsFunc(m.Entries, func(e backend.Entry) bool { return len(e.Data) >= largeBytes })
}

func (h *host) losesSent(m *raft.Message) bool { return h.losesLargeSent && isLarge(m) }

func (h *host) losesReceived(m *raft.Message) bool {
	return (h.losesLargeReceived && isLarge(m)) || (h.losesChunks && m.Type == raft.MsgChunk)
}

func (o *ordeal) die() {
	o.bad.retired = true
	o.bad.crash(pick(o.world, killed, rebooted))
}

// cutLinks cuts, for d, each link from a host with the probability outward, and each link to it with the probability
// inward.
func (o *ordeal) cutLinks(h *host, outward, inward float64, d time.Duration) {
	for _, other := range o.hosts {
		if other != h && o.chance(outward) {
			h.tracef("is cut off from sending to host %d for %v", other.id, d)
			o.cut(h, other, d)
		}
		if other != h && o.chance(inward) {
			h.tracef("is cut off from hearing host %d for %v", other.id, d)
			o.cut(other, h, d)
		}
	}
}

// flap applies a fault for one random length of time, lifts it for another, and repeats that until the ordeal ends.
func (o *ordeal) flap(strike func(time.Duration)) {
	on, off := o.between(o.electionTimeout/10, 3*o.electionTimeout), o.between(2*ms, o.electionTimeout)
	o.bad.tracef("flaps: %v impaired, %v sound", on, off)
	o.every(on+off, func() { strike(min(on, o.left())) })
}

func (o *ordeal) every(gap time.Duration, do func()) {
	if o.left() > 0 {
		do()
		o.after(gap, func() { o.every(gap, do) })
	}
}

func (o *ordeal) crashAgainAndAgain() {
	how := pick(o.world, killed, keptMarks, rebooted)
	// The shorter lives leave it just enough time to stand for election.
	o.every(o.between(60*ms, pick(o.world, 150*ms, 2*o.electionTimeout)), func() { o.bad.crash(how) })
}

func (o *ordeal) drainLeader() {
	o.target.atLeader(func(p *process, _ *group) { p.shard.Drain() })
}

// snapshotAll has every live replica take a snapshot, and drop its log.
func (o *ordeal) snapshotAll() {
	running := 0
	for _, g := range o.judged {
		for _, h := range g.liveMembers() {
			running++
			p := h.running
			p.enqueue(func() { p.runTask(g, "snapshot", replica.TakeSnapshot(), func(error) { running-- }) })
		}
	}
	o.await(healingTime, func() error {
		if running > 0 {
			return fmt.Errorf("%d snapshots have not ended", running)
		}
		return nil
	})
}

func (g *group) liveMembers() (live []*host) {
	for _, m := range g.head().members {
		if h := g.world.host(m.Host); h.running != nil {
			live = append(live, h)
		}
	}
	return live
}

func (o *ordeal) restoreForLong() {
	o.bad.restoreDelay = never
	o.bad.crash(killed)
}

// restartAll restarts every host, so that the replica which never finishes restoring can win the first election.
func (o *ordeal) restartAll() {
	o.bad.restoreDelay = never
	for _, h := range o.hosts {
		h.crash(killed)
	}
	for _, h := range o.hosts {
		h.startAfter(0)
	}
	o.pass(0)
}

// addGroup bootstraps a group whose pauses are not judged.
func (o *ordeal) addGroup() {
	o.newGroup(diskKind, o.someHosts(len(o.hosts)))
	o.awaitWithHelp(o.amiss)
	o.snapshotAll()
}

// restartAllIntoRestores restarts every host, and keeps the healthy ones restoring the added group. So every host that
// could take over has some restore under way.
func (o *ordeal) restartAllIntoRestores() {
	for _, h := range o.hosts {
		if h != o.bad {
			h.handicap = handicap{handicapUntil: o.until, restoreDelay: never, restoreOnly: o.groups[len(o.groups)-1]}
		}
	}
	o.restartAll()
}

// leaveBehind keeps a host down until the others have compacted entries that it lacks.
func (o *ordeal) leaveBehind(h *host) {
	o.away, h.retired = h, true
	h.crash(killed)
	o.serveWithout(h, o.judged)
	o.snapshotAll()
}

func (o *ordeal) leaveAnotherBehind() {
	others := slices.DeleteFunc(o.target.voterHosts(), func(h *host) bool { return h == o.bad })
	o.leaveBehind(pick(o.world, others...))
}

func (o *ordeal) comeBack() {
	o.away.retired = false
	o.away.startAfter(0)
}

// silenceTwo cuts off or freezes the two hosts, so that no closed connection tells their peers that they are gone.
func (o *ordeal) silenceTwo() {
	for _, h := range o.struck {
		if o.chance(0.5) {
			o.cutLinks(h, 1, 1, o.left())
		} else {
			h.pausedUntil = o.until
		}
	}
}
