package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/internal/store"
	"github.com/afloat-raft/afloat/status"
)

// healingTime is how long a cluster may take to heal once the faults have ended.
const healingTime = 40 * time.Second

// calm ends the faults, and demands that the cluster heals with no more help than its documents ask for.
func (w *world) calm() {
	w.endFaults()
	for _, h := range w.hosts {
		if h.retired {
			w.serveWithout(h, w.groups)
			h.retired = false
			h.startAfter(0)
		}
	}
	w.awaitWithHelp(func() error {
		// amiss ignores a garbled mirror. But if verification has found one, the operator must go on helping until its
		// abort has taken effect.
		for _, h := range w.hosts {
			if h.running != nil && h.garbled && !h.flipped && h.running.store.Status().Stage == store.Failed {
				return fmt.Errorf("host %d still has a mirror that has failed", h.id)
			}
		}
		return w.amiss()
	})
}

func (w *world) endFaults() {
	w.tracef("the faults end")
	w.heal()
	for _, h := range w.hosts {
		h.stepsToCrash, h.stepsToError = 0, 0
		h.callsToMachineError, h.batchesToGarble = 0, 0
		h.own.makeRoom()
		if h.dismissDouble(); h.volume != h.own {
			h.crash(pick(w, killed, rebooted)) // its mount is mended
		}
		h.startAfter(0)
	}
}

func (w *world) heal() {
	for _, l := range w.links {
		l.cutUntil = 0
	}
	w.retransmit()
}

func (w *world) awaitWithHelp(amiss func() error) {
	v := vouchings{began: w.now, settledAt: max(w.now, w.lastLateAt, w.laggingUntil), ledAt: map[*group]time.Duration{}, given: map[vouching]time.Duration{}}
	w.await(healingTime, func() error {
		v.watch(w)
		for _, h := range w.hosts {
			h.help(&v)
		}
		return amiss()
	})
}

// serveWithout demands that each group takes a write while one host is down, whatever the storm has left in its logs.
// Only a bootstrap needs every host.
func (w *world) serveWithout(dead *host, groups []*group) {
	dead.note("stays down", "")
	writes := make([]*operation, len(groups))
	w.awaitWithHelp(func() (err error) {
		for i, g := range groups {
			if op := writes[i]; g.dissolved || !g.isFounded() || (op != nil && op.answeredAt != 0) {
				continue
			} else if op == nil || op.ended {
				writes[i] = w.write(g, g.anyHost(), replica.Request{}, false)
			}
			err = fmt.Errorf("group %d takes no write without host %d", g.id, dead.id)
		}
		return err
	})
}

// help takes the next step that the documents ask of an operator, to heal this host.
func (h *host) help(v *vouchings) {
	switch restarting := h.upgrade(); {
	case restarting:
	case h.running.store.ClusterID() == otherCluster:
		h.note("folder that has joined a stranger is emptied", "")
		h.crash(killed)
		h.wipe()
	case h.holdsLostAttempt() && h.mayLose(false):
		h.note("folder with an entry of a lost founding is moved away", "")
		h.crash(killed)
		h.wipe()
	case v.isDue(h) || h.running.hasLostItsKeepers():
		h.vouch()
	case v.givesUpNewerLog(h):
		h.note("newer log is given up by a restart", "")
		h.crash(killed)
	default:
		h.running.acceptAwaited()
		h.useDamagedFiles()
		h.running.mendMirror()
	}
}

// upgrade restarts a host on the release that it should run, which is the new one once a level has been raised. It
// reports whether the host is down or going down.
func (h *host) upgrade() (restarting bool) {
	w, p := h.world, h.running
	if w.raised && h.release == w.oldest() {
		h.release = w.newest() // the old release blocks a raise, or cannot follow one
	}
	if p != nil && p.release != h.release {
		p.after(0, p.stop)
	}
	return p == nil || p.release != h.release
}

// vouchings limits how often the operator vouches for a replica: once as soon as that is needed, which may be before
// the candidates have asked for votes, and once more when the group has had no leader for two election timeouts. Those
// two must be enough.
type vouchings struct {
	began     time.Duration
	settledAt time.Duration // since when no host has started, been frozen or had its disk stalled, and no message has been late or waited for a dial
	ledAt     map[*group]time.Duration
	given     map[vouching]time.Duration
}

type vouching struct {
	host  *host
	group *group
	final bool
}

func (v *vouchings) watch(w *world) {
	for _, h := range w.hosts {
		if h.running != nil {
			v.settledAt = max(v.settledAt, h.running.startedAt, h.pausedUntil, h.stalledUntil)
			if h.running.awaitsDialFrom(v.began) {
				v.settledAt = max(v.settledAt, w.now)
			}
		}
	}
	for _, g := range w.groups {
		if g.leader() != nil {
			v.ledAt[g] = w.now
		}
	}
}

// awaitsDialFrom reports whether votes or requests for votes are queued behind a dial to a running host, and that dial
// began earlier than before. A dial that began during a partition can outlast it. Later dials are no excuse, since
// dials to a host that refuses them are repeated for ever.
func (p *process) awaitsDialFrom(before time.Duration) bool {
	return slices.ContainsFunc(p.peers, func(pe *peer) bool {
		l := &pe.lanes[controlLane]
		return len(l.queue) > 0 && l.dialledAt < before && slices.ContainsFunc(p.world.hosts, func(h *host) bool { return h.id == pe.id && h.running != nil })
	})
}

// isDue reports whether the operator should now vouch for a host. That is so if the host has an unproven replica whose
// group cannot elect a leader by itself (see paysThePrice), or whose status asks for a vouching (see asksInVain).
func (v *vouchings) isDue(h *host) (due bool) {
	w := h.world
	isGiven := func(g *group, final bool) bool {
		at, given := v.given[vouching{h, g, final}]
		return given && (at >= v.settledAt || !final)
	}
	for _, g := range w.groups {
		final := w.now >= max(v.settledAt, v.ledAt[g])+2*w.electionTimeout
		st, _ := h.running.shard.Status(g.id)
		if st.Standing == status.Unproven && h.deservesVouching() && (g.paysThePrice() || h.running.asksInVain(&st)) && !isGiven(g, true) && !isGiven(g, final) {
			if isGiven(g, false) {
				w.reach("second vouching is needed")
			}
			v.given[vouching{h, g, final}], due = w.now, true
		}
	}
	return due
}

// givesUpNewerLog reports whether the operator should now restart a vouched host, as its status advises. The host waits
// for a peer that has shown a newer log, and that peer has not been elected in time.
func (v *vouchings) givesUpNewerLog(h *host) bool {
	w := h.world
	return h.running.vouched && slices.ContainsFunc(w.groups, func(g *group) bool {
		st, _ := h.running.shard.Status(g.id)
		return strings.Contains(st.Withholds, "to go on without that log, restart host") && w.now >= max(v.settledAt, v.ledAt[g])+8*w.electionTimeout
	})
}

// asksInVain reports whether a replica's status asks the operator to vouch, and nothing else would help: two of the
// hosts that it waits for can be neither started nor accepted. Those hosts are dead, or run on an empty folder that has
// joined no cluster.
func (p *process) asksInVain(st *replica.Status) bool {
	beyondHelp := 0
	for _, id := range p.inquiry.Unanswered() {
		h := p.world.host(id)
		beyondHelp += count(h.retired || h.running != nil && h.running.store.ClusterID() == 0)
	}
	return beyondHelp > 1 && st.Leader == 0 && strings.Contains(st.Withholds, "have not answered since the reboot")
}

// paysThePrice reports whether the group is in a state in which, by design, it needs an operator to vouch. In some
// member's configuration, either too few voters count, because one has lost its disk or is dead or there are fewer than
// three or most are copies, or the roll call of the learners cannot end.
func (g *group) paysThePrice() bool {
	for _, h := range g.world.hosts {
		g := g
		if !g.isFounded() { // an attempt that has an entry goes on by an election
			g = g.world.history(g.id, h.stored[g.id].Incarnation)
		}
		if h.running != nil && h.standing(g) != backend.Stale && isMember(g.head().members, h.id) {
			st, _ := h.running.shard.Status(g.id)
			if members := membersOf(&st); g.tooFewCount(members, backend.Incoming) || g.tooFewCount(members, backend.Outgoing) || g.mayHaveGrownOntoADeadHost(members, &st) {
				return true
			}
		}
	}
	return false
}

// mayHaveGrownOntoADeadHost reports whether voters with the given membership must wait for a dead learner. They cannot
// rule out that they are old disks, and that the learner was promoted and is the only voter with some write. A learner
// that has lost its disk since it got its seat counts as dead.
func (g *group) mayHaveGrownOntoADeadHost(members backend.Membership, st *replica.Status) bool {
	var voters, learners, deadLearners int
	for i, m := range members {
		h := g.world.host(m.Host)
		erased := st.Members[i].Seat.Index != 0 && h.stored[g.id].Standing == backend.Stale
		voters += count(m.Role == backend.Voter)
		learners += count(m.Role == backend.Learner)
		deadLearners += count(m.Role == backend.Learner && (h.retired || erased))
	}
	joint := voters+learners < len(members)
	return deadLearners > 0 && g.leader() == nil && (joint || learners > 1 || voters%2 == 0)
}

func (g *group) tooFewCount(members backend.Membership, excluded backend.Role) bool {
	var voters, proven, counted, lost, copies int
	for _, m := range members {
		if m.Role != backend.Learner && m.Role != excluded {
			h := g.world.host(m.Host)
			standing := h.standing(g)
			voters++
			proven += count(standing == backend.Proven)
			counted += count(standing != backend.Stale)
			lost += count(standing == backend.Stale && (h.retired || !h.honest() || h.displaced()))
			holder := g.head().seat(h.id).holder
			copies += count(standing == backend.Unproven && holder != nil && holder.folder != h.folder)
		}
	}
	return copies > voters/2 || (lost > 0 || voters < 3) && proven <= voters/2 && (counted < voters || voters < 3)
}

// standing returns the effective standing of the host's replica. A replica that is missing, stopped or dead counts as
// stale, and so does one whose seat has been given to another store.
func (h *host) standing(g *group) backend.Standing {
	if h.retired || !g.keepsSeat(h) {
		return backend.Stale
	}
	if h.running != nil {
		if st, err := h.running.shard.Status(g.id); err != nil || st.Stopped != "" {
			return backend.Stale
		} else if st.Standing == status.Unproven {
			return min(h.stored[g.id].Standing, backend.Unproven)
		}
	}
	return h.stored[g.id].Standing
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// amiss returns an error for the first host or group that has not healed, or nil.
func (w *world) amiss() error {
	for _, h := range w.hosts {
		if err := h.amiss(); err != nil {
			return fmt.Errorf("host %d %w", h.id, err)
		}
	}
	for _, g := range w.groups {
		if err := g.amiss(); err != nil {
			return fmt.Errorf("group %d %w", g.id, err)
		}
	}
	return nil
}

func (h *host) amiss() error {
	p := h.running
	if p == nil || p.exiting || p.release != h.release || max(h.pausedUntil, h.stalledUntil) > h.world.now {
		return errors.New("is not up")
	}
	if p.store.Space().Full {
		return errors.New("still finds its disk full")
	}
	if len(p.calls) > 0 {
		return fmt.Errorf("has not answered %s", p.calls[0].what)
	}
	// A garbled mirror may be found out only after the operator has left.
	if st := p.store.Status(); !h.flipped && !(h.garbled && st.Mismatch != "") && st.Stage != store.Idle && (st.Stage != store.Following || st.Target != "") {
		return fmt.Errorf("has not finished with its mirror: %+v", st)
	}
	if damage := p.store.Damage(); len(damage) > 0 {
		return fmt.Errorf("has not repaired its store: %w", damage[0].Err)
	}
	for _, st := range p.shard.Statuses() {
		if g := h.world.group(st.Group); g.canTellRemoved(h, &st) {
			return fmt.Errorf("keeps a replica of group %d, which it is no member of", g.id)
		}
	}
	return nil
}

// canTellRemoved reports whether a replica is no longer a member, and knows a host that can tell it so. A removed
// replica that knows no such host is an orphan. It does no harm, and waits for an operator.
func (g *group) canTellRemoved(h *host, st *replica.Status) bool {
	if st.Stopped != "" || g.incarnation.Replaces(st.Incarnation) || (!g.dissolved && isMember(g.head().members, h.id)) {
		return false
	}
	return slices.ContainsFunc(membersOf(st), func(m backend.Member) bool {
		if g.dissolved {
			return g.world.host(m.Host).stored[g.id].Removed == backend.Dissolved
		}
		return isMember(g.head().members, m.Host)
	})
}

func (g *group) amiss() error {
	if g.dissolved {
		return nil
	}
	leader := g.leader()
	if leader == nil {
		return errors.New("has no leader")
	}
	if st, _ := leader.shard.Status(g.id); slices.ContainsFunc(st.Members, func(m status.Member) bool { return m.Fitness == status.Full }) {
		return errors.New("has not heard that a full disk has room again")
	}
	for _, m := range g.head().members {
		h := g.world.host(m.Host)
		if h.retired {
			continue
		}
		if h.running == nil {
			return fmt.Errorf("has no replica on host %d", h.id)
		}
		switch st, err := h.running.shard.Status(g.id); {
		case err != nil || st.Stopped != "":
			return fmt.Errorf("has no replica that runs on host %d", h.id)
		case h.hasDamagedFiles(g):
			return fmt.Errorf("has damaged files on host %d", h.id)
		case st.Standing != status.Proven:
			return fmt.Errorf("is %s on host %d", st.Standing, h.id)
		case st.Incarnation != g.incarnation || st.Leader != leader.id || st.Applied != g.commit() || st.Last != g.commit():
			return fmt.Errorf("has not caught up on host %d", h.id)
		case st.Pending != st.Level:
			return fmt.Errorf("has not activated level %v", st.Pending)
		case m.Role > backend.Voter:
			return errors.New("is still in a joint configuration")
		}
	}
	return nil
}

// finish makes the last checks of a cluster that has healed.
func (w *world) finish() {
	w.probeAll()
	w.checkAtRest()
}

// probeAll waits for the last delayed message, and demands that every replica serves.
func (w *world) probeAll() {
	// A duplicate of a write that is still in the network could rightly overload a leader, so wait until the last has
	// arrived.
	patience := w.requestTimeout
	if w.lastLateAt+w.requestTimeout/10 > w.now { // a delayed message is a fault that has not ended
		patience = healingTime
	}
	raised := w.raised
	// A state machine or a disk that is still in a step which the storm has slowed could also cause overload.
	w.pass(max(0, w.lastLateAt-w.now, w.laggingUntil-w.now) + 2*w.latency + 2*w.roundGap)
	w.await(patience, func() error {
		if w.raised && !raised { // the storm's first raise has only now begun, and old hosts rightly block it
			for _, h := range w.hosts {
				h.upgrade()
			}
		}
		for _, h := range w.hosts {
			if h.shownOldInCalm && h.running != nil { // that news may come after the cluster had healed
				h.running.acceptAwaited()
			}
		}
		return w.amiss()
	})
	for _, g := range w.groups {
		w.probe(g)
	}
}

// checkAtRest looks for leaks, checks the history, and ends with a restart of every host.
func (w *world) checkAtRest() {
	w.await(healingTime, func() error {
		for _, h := range w.hosts {
			if err := h.leak(); err != nil {
				return fmt.Errorf("host %d %w", h.id, err)
			}
		}
		return w.sleepless()
	})
	w.checkHistory()
	for _, h := range w.hosts { // so that every disk is held to the record once more
		h.end(keptMarks)
		h.start()
	}
}

// probe demands that every replica of a group serves a write and a read.
func (w *world) probe(g *group) {
	for _, m := range g.head().members {
		// A host with a damaged disk is skipped, since this very request may be what discovers the damage.
		if h := w.host(m.Host); !g.dissolved && !h.retired && !h.flipped {
			w.awaitSuccess(w.write(g, h, replica.Request{Level: g.head().active.App}, false), h)
			w.awaitSuccess(w.read(g, h), h)
		}
	}
}

func (w *world) awaitSuccess(op *operation, h *host) {
	for deadline := w.now + healingTime; !op.ended && w.now < deadline; {
		w.pass(5 * ms)
	}
	if op.answeredAt == 0 {
		w.traceReplicas()
		w.fail("group %d has healed, and a request to host %d failed: %v", op.group.id, h.id, op.err)
	}
}

// leak returns an error if an idle host still holds memory, a request or a snapshot file that it should have released.
func (h *host) leak() error {
	p := h.running
	if p == nil {
		return nil
	}
	if usage := p.shard.Usage(); usage != (replica.Usage{}) || p.captures != 0 || len(p.calls) > 0 {
		return fmt.Errorf("holds %+v, %d captures and %d requests", usage, p.captures, len(p.calls))
	}
	h.spared = true
	blobs, err := h.instances[p.store.Status().Authority].Blobs()
	h.spared = false
	for _, b := range blobs {
		if h.stored[b.Group].Snapshot.Blob != b.Number && !h.flipped {
			return fmt.Errorf("keeps blob %d of group %d, which nothing names", b.Number, b.Group)
		}
	}
	return err
}
