package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
)

// group is what the observer knows of one history (incarnation) of a Raft group, from all the messages and disk writes
// that it has seen.
type group struct {
	world *world
	id    backend.GroupID
	charter
	origin
	recovery

	// entries has every entry that was ever sent or stored. They form a tree, and committed is the one path through
	// that tree which must never change.
	entries   map[backend.Position]*entry
	committed []*entry // by index, from an empty one at 0
	dissolved bool
	leaders   map[uint64]*process // by term
	firstOf   map[uint64]*entry   // by term
	images    map[uint64]image    // the state after each command
	// speakers has the hosts that have led or campaigned.
	speakers []backend.HostID
	// rejoins has the Rejoin entries that may yet be committed, and some that no longer may.
	rejoins []*entry
	// quoted has the seats that requests for votes and pre-votes have cited before the observer saw the entries that
	// gave them.
	quoted []backend.Seat
	// countedAt has, for each store, the last time at which its replica sent a message as one that is not stale.
	countedAt map[*lineage]time.Duration
	// confirmedAt is when a heartbeat was last answered. A sole voter needs no answer to serve a read.
	confirmedAt  time.Duration
	hadSoleVoter bool
	// blobLevels has the level of each snapshot that was offered.
	blobLevels map[blobOffer]backend.Level

	sessions [4]session
	// ranUnder has the write that was applied under each client and sequence number.
	ranUnder map[[2]uint64]*attempt
	changing bool // the operator is changing its members
	// asked has the changes of members that have been asked for, and not been reported as done.
	asked []*raft.Change
}

type blobOffer struct {
	host backend.HostID
	blob uint64
}

// entry is a log entry, together with the membership, level and seats of the log that ends in it.
type entry struct {
	backend.Entry
	previous *entry
	change   *entry // the last that changed members or the active level
	members  backend.Membership
	active   backend.Level
	seats    []seat
	syncedBy []*lineage
	seenAt   time.Duration
	run      *tentativeRun // nil unless a recovery has applied it
	// committedIn is the term in which it was committed, or 0.
	committedIn uint64
	// mayBeLastCommit marks a leader's own Rejoin entry that had a quorum in the round in which that leader's replica
	// was removed. See noteLastRejoin.
	mayBeLastCommit bool
}

func (g *group) commit() uint64 { return uint64(len(g.committed) - 1) }

// head is the last committed entry.
func (g *group) head() *entry { return g.committed[g.commit()] }

// see records and checks an entry that was sent or stored, and whose predecessor has the term previousTerm. It checks
// Log Matching: one position has one content, and one predecessor.
func (g *group) see(e *backend.Entry, previousTerm uint64) *entry {
	at := backend.Position{Index: e.Index, Term: e.Term}
	previous := g.entries[backend.Position{Index: e.Index - 1, Term: previousTerm}]
	known := g.entries[at]
	switch {
	case previous == nil:
		g.world.fail("group %d: entry %v follows one of term %d that nobody made", g.id, at, previousTerm)
	case known == nil:
		known = g.extend(previous, e)
		g.entries[at] = known
	case known.previous != previous || known.Kind != e.Kind || known.Level != e.Level || !bytes.Equal(known.Data, e.Data):
		g.world.fail("group %d has two different logs that end at %v", g.id, at)
	}
	return known
}

// extend checks and returns an entry that is seen for the first time. Every voter must have pinned the active level,
// both when a level is activated and when a learner is promoted.
func (g *group) extend(previous *entry, made *backend.Entry) *entry {
	w := g.world
	e := &entry{Entry: *made, previous: previous, change: previous.change, members: previous.members, active: previous.active, seats: previous.seats}
	e.Data, e.seenAt = bytes.Clone(e.Data), w.now
	if g.firstOf[e.Term] == nil {
		g.firstOf[e.Term] = e
	}
	var err error
	switch e.Kind {
	case backend.EntryMembers:
		e.members, err = backend.DecodeMembership(e.Data)
	case backend.EntryActivate:
		e.active, err = backend.DecodeLevel(e.Data)
	default:
	}
	if err != nil || !e.active.Covers(e.Level) || !e.active.Covers(previous.active) {
		w.fail("group %d: entry %d of level %v takes level %v to %v (%v)", g.id, e.Index, e.Level, previous.active, e.active, err)
	}
	if g.reseat(e); e.Index == 2 && e.Term == 1 {
		g.checkFirstEntry(e)
	}
	if e.Kind != backend.EntryMembers && e.Kind != backend.EntryActivate {
		return e
	}
	g.hadSoleVoter = g.hadSoleVoter || slices.ContainsFunc(e.members, func(m backend.Member) bool {
		return majority(e.members, []backend.HostID{m.Host})
	})
	// Raft's rules for membership: one change at a time, and only by a leader that has committed.
	if e.change = e; g.firstOf[e.Term].committedIn == 0 || previous.change.committedIn == 0 {
		w.fail("group %d: entry %d reconfigures before an earlier change, or its leader's first entry, is committed", g.id, e.Index)
	}
	g.checkPinned(e)
	if leader := g.leaders[e.Term]; leader != nil {
		w.ambush(leader.host)
	}
	return e
}

func (g *group) checkPinned(e *entry) {
	for _, m := range e.members {
		if pinned := g.world.host(m.Host).everPinned[g.kind]; m.Role != backend.Learner && !pinned.Covers(e.active) {
			g.world.fail("group %d: at entry %d level %v is active, and voter %d has pinned only %v", g.id, e.Index, e.active, m.Host, pinned)
		}
	}
}

// elect records that a process leads a term. It fails the run if another process has led that term, even one of the
// same host.
func (g *group) elect(p *process, term uint64) {
	if other := g.leaders[term]; other != nil && other != p {
		g.world.fail("group %d: term %d was won twice, by hosts %d and %d", g.id, term, other.id, p.id)
	}
	g.leaders[term] = p
}

func (p *process) onLeader(id backend.GroupID, leader backend.HostID, term uint64) {
	if leader != p.id {
		return
	}
	st, _ := p.shard.Status(id)
	g := p.world.history(id, st.Incarnation)
	g.elect(p, term)
	p.leads = append(slices.DeleteFunc(p.leads, func(l lead) bool { return l.group.id == id }), lead{g, term})
	p.note("election won", "group %d, term %d", id, term)
	if p.stored[id].Standing != backend.Proven {
		p.world.reach("election won by an unproven replica")
	}
	p.world.ambush(p.host)
}

// watchCommits checks and records what the process's leaders have committed. It runs after each round, and ignores
// followers, since only leaders decide what is committed.
func (p *process) watchCommits() {
	kept := 0
	for i := range p.leads {
		l := &p.leads[i]
		st, err := p.shard.Status(l.group.id)
		if err != nil || st.Incarnation != l.group.incarnation {
			p.noteLastCommit(l)
			p.noteLastRejoin(l)
			continue // it has been removed or recovered since
		}
		if st.Commit > l.group.commit() {
			l.group.advance(backend.Position{Index: st.Commit, Term: l.term}, membersOf(&st))
		}
		if st.Leader == p.id {
			p.leads[kept] = *l
			kept++
		}
	}
	p.leads = p.leads[:kept]
}

// noteLastCommit handles a leader that has committed a Dissolve entry and removed its replica within one round, so that
// no status or message shows that commit. The commit gets the same checks as any other.
func (p *process) noteLastCommit(l *lead) {
	g, last := l.group, p.stored[l.group.id]
	if g.dissolved || !p.shard.WasRemoved(g.id) || last.Incarnation != g.incarnation || last.Term != l.term {
		return
	}
	dissolves := false
	for index := max(g.commit(), last.Base.Index) + 1; index <= last.Last; index++ {
		e := g.entries[positionIn(&last, index)]
		if dissolves = dissolves || e.Kind == backend.EntryDissolve; !dissolves || e.Term != l.term {
			continue
		}
		if _, seated := g.holders(e); majority(e.members, []backend.HostID{p.id}) || majority(e.members, seated) {
			g.advance(backend.Position{Index: index, Term: l.term}, nil)
			return
		}
	}
}

// noteLastRejoin handles a leader that may have committed its own Rejoin entry in the round in which it learnt that its
// group was dissolved. Only the leader's ticket can show that commit, and the ticket is synced later. So the quorum is
// counted now, and checkTicket records the commit.
func (p *process) noteLastRejoin(l *lead) {
	g := l.group
	if !g.dissolved || !p.shard.WasRemoved(g.id) {
		return
	}
	for _, e := range g.rejoins {
		if e.Term == l.term && subject(&e.Entry) == p.id {
			_, seated := g.holders(e)
			e.mayBeLastCommit = majority(e.members, seated)
		}
	}
}

// advance checks the decision of a term's leader to commit up to an index.
func (g *group) advance(to backend.Position, latest backend.Membership) {
	w, top, term := g.world, g.entries[to], to.Term
	if top == nil {
		w.fail("group %d: the leader of term %d committed index %d, which is not of its term", g.id, term, to.Index)
	}
	g.checkQuorum(top, latest)
	var fresh []*entry
	e := top
	for ; e.Index > g.commit(); e = e.previous {
		fresh = append(fresh, e)
	}
	if e != g.head() {
		w.fail("group %d: the leader of term %d lacks the committed entry %d", g.id, term, e.Index)
	}
	if g.attemptAt != nil {
		g = w.adopt(g)
	}
	for _, e := range slices.Backward(fresh) {
		e.committedIn = term
		g.committed = append(g.committed, e)
		g.noteCommit(e)
	}
}

// checkQuorum demands that a committed entry is synced by a majority of voters that are not stale, on the stores in
// their seats, and on at least one accepted store. A majority of either the entry's membership or the latest one will
// do, since the leader may have appended the latest after it counted.
func (g *group) checkQuorum(e *entry, latest backend.Membership) {
	w := g.world
	switch counted, seated := g.holders(e); {
	case !majority(e.members, counted) && !majority(latest, counted):
		w.fail("group %d: entry %d was committed when only hosts %v had synced it and were not stale", g.id, e.Index, counted)
	case !majority(e.members, seated) && !majority(latest, seated):
		w.charge("group %d: entry %d was committed when only hosts %v had it on the stores in their seats", g.id, e.Index, seated)
	case !slices.ContainsFunc(e.syncedBy, g.isAccepted):
		w.charge("group %d: entry %d was committed when no accepted store had it", g.id, e.Index)
	}
}

// holders returns the hosts that have synced an entry and were not stale, and those of them that did so on the stores in their seats.
func (g *group) holders(e *entry) (counted, seated []backend.HostID) {
	for _, l := range e.syncedBy {
		if g.countedAt[l] >= e.seenAt || l == g.leaders[e.Term].lineage {
			if counted = append(counted, l.host); e.seat(l.host).isHeldBy(l) {
				seated = append(seated, l.host)
			}
		}
	}
	return counted, seated
}

func (g *group) noteCommit(e *entry) {
	w := g.world
	if w.Trace != nil {
		w.tracef("group %d commits %s", g.id, describeEntry(&e.Entry))
	}
	if run := e.run; run != nil { // its survivor will not apply it again
		g.noteApplied(e.Index, run.attempt, run.state, run.result)
	}
	switch e.Kind {
	case backend.EntryAccept:
		if takesAcceptanceBack(&e.Entry) {
			w.reach("seat loses its acceptance")
		} else {
			w.reach("seat accepted")
		}
	case backend.EntryMembers:
		g.checkAsked(e)
		g.noteMembers(e)
	case backend.EntryRejoin:
		w.reach("rejoin committed")
		if p := e.seat(subject(&e.Entry)).holder; p.original != nil {
			w.reach("second machine is seated")
		} else if p.beneath != nil && p.lineage == p.beneath.lineage {
			w.reach("disk beneath a volume is seated")
		}
	case backend.EntryActivate:
		w.reach("level activated")
	case backend.EntryCompressed:
		w.reach("compressed entry committed")
	case backend.EntryDissolve:
		w.reach("group dissolved")
		g.dissolved = true
	default:
	}
}

func (g *group) noteMembers(e *entry) {
	for _, m := range e.members {
		before, was := e.previous.members.Find(m.Host)
		switch {
		case m.Role == backend.Outgoing:
			g.world.reach("joint configuration committed")
		case m.Role == backend.Voter && before.Role != backend.Voter:
			g.world.reach("voter added")
		case m.Role == backend.Learner && before.Role == backend.Voter:
			g.world.reach("voter demoted")
		case !was && g.world.host(m.Host).stored[g.id].Group != 0:
			g.world.reach("replica added again on one host")
		}
	}
	if len(e.members) < len(e.previous.members) {
		g.world.reach("member removed")
	}
}

// majority reports whether some hosts are a majority of the voters, before and after any joint change.
func majority(members backend.Membership, hosts []backend.HostID) bool {
	for _, excluded := range [...]backend.Role{backend.Incoming, backend.Outgoing} {
		margin := 0
		for _, m := range members {
			switch {
			case m.Role == backend.Learner || m.Role == excluded:
			case slices.Contains(hosts, m.Host):
				margin++
			default:
				margin--
			}
		}
		if margin <= 0 {
			return false
		}
	}
	return true
}

func membersOf(st *replica.Status) (members backend.Membership) {
	for _, m := range st.Members {
		role := backend.Learner
		for role.String() != string(m.Role) {
			role++
		}
		members = append(members, backend.Member{Host: m.Host, Role: role})
	}
	return members
}

// checkApply checks an applied command against the committed log, the other replicas' states, and what clients were
// told.
func (m *machine) checkApply(cmd replica.Command, a *attempt, result uint64) {
	p, g := m.process, m.group
	w := p.world
	if m.applyTentatively(cmd, a, result) {
		return
	}
	if cmd.Index > g.commit() {
		w.fail("host %d applied entry %d of group %d, which is not committed", p.id, cmd.Index, g.id)
	}
	e := g.committed[cmd.Index]
	first, applied := g.images[cmd.Index]
	switch {
	case !e.carries(cmd.Data):
		w.fail("host %d applied at %d of group %d what was not committed there", p.id, cmd.Index, g.id)
	case cmd.Level != e.active.App || a.request.Level > cmd.Level || cmd.Level > p.release.appLevel:
		w.fail("host %d applied entry %d of group %d at level %d, where %v is active", p.id, cmd.Index, g.id, cmd.Level, e.active)
	case applied && first != m.image:
		w.fail("host %d differs from another replica after entry %d of group %d", p.id, cmd.Index, g.id)
	}
	g.noteApplied(cmd.Index, a, m.image, result)
}

func (e *entry) carries(command []byte) bool {
	return e.Kind == backend.EntryCompressed || bytes.HasSuffix(e.Data, command)
}

func (g *group) noteApplied(index uint64, a *attempt, state image, result uint64) {
	w, id := g.world, [2]uint64{a.request.ID.Client, a.request.ID.Seq}
	switch other := g.ranUnder[id]; {
	case a.group != g:
		w.fail("write %d was sent to incarnation %v of group %d, and is applied in %v", a.value, a.group.incarnation, g.id, g.incarnation)
	case id[0] != 0 && other != nil && other != a:
		w.fail("writes %d and %d of group %d have one request id, and both are applied", other.value, a.value, g.id)
	case a.mayRun == 0 || a.notApplied:
		w.fail("write %d was reported not applied, and is applied at %d of group %d", a.value, index, g.id)
	case a.appliedAt != 0 && a.appliedAt != index:
		w.fail("write %d is applied twice, at %d and %d of group %d", a.value, a.appliedAt, index, g.id)
	}
	g.images[index], g.ranUnder[id] = state, a
	a.appliedAt, a.output = index, result
}
