package sim

import (
	"errors"
	"io"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
)

// Each attempt to bootstrap (found) a group is a history of its own. The first attempt to commit an entry becomes the
// group that clients use, and no other may commit one.

// charter has the parameters with which the application bootstraps a group. The founders are its initial members.
type charter struct {
	kind     string
	founders []backend.HostID
	level    backend.Level
	// given, unless nil, is the first snapshot that the application supplies.
	given *image
	// cluster is the id of the cluster that the founders belong to.
	cluster uint64
}

// newGroup has the application bootstrap a group with an empty state, at the first level.
func (w *world) newGroup(kind string, founders []backend.HostID) *group {
	return w.found(charter{kind: kind, founders: founders, level: backend.FirstLevel, cluster: ourCluster})
}

// foundAny bootstraps a group, now and then at a raised level, from a first snapshot, or on files that the initial
// members already have.
func (w *world) foundAny(founders []backend.HostID) {
	c := charter{kind: pick(w, kinds...), founders: founders, level: backend.FirstLevel, cluster: ourCluster}
	if w.foundsAtTop || w.chance(0.08) {
		c.level, w.raised = w.newest().supports(), true
	}
	if w.chance(0.2) {
		c.given = new(w.inventState())
	}
	if id := backend.GroupID(len(w.groups) + 1); c.kind == diskKind && w.chance(0.3) {
		for _, host := range founders { // only the proposer's count, and only if no snapshot is given
			w.host(host).own.files[id] = files{image: w.inventState()}
		}
	}
	w.found(c)
}

func (w *world) inventState() (state image) {
	state.History = w.random.Uint64()
	for key := range state.Values {
		state.Values[key] = w.random.Uint64() | 1<<63 // which no write has
	}
	return state
}

func (w *world) found(c charter) *group {
	g := w.newHistory(backend.GroupID(len(w.groups)+1), c)
	w.groups, w.wanted, w.histories = append(w.groups, g), append(w.wanted, g), append(w.histories, nil)
	w.tracef("group %d, of kind %s, is to be founded by %v at level %v", g.id, c.kind, c.founders, c.level)
	w.hadCopiedFounder[g.id] = slices.ContainsFunc(c.founders, func(id backend.HostID) bool {
		h := w.host(id)
		return h.ranOnOldCopy && h.double != nil
	})
	proposer := w.host(c.founders[0])
	if proposer.proposes = append(proposer.proposes, g); proposer.running != nil {
		proposer.running.create(g, w.hosts)
	}
	return g
}

func (g *group) isFounded() bool { return g.commit() > 1 }

// mayCreateAgain is false for a dissolved group whose tombstones may all be lost, since Create would rightly bootstrap
// that anew.
func (g *group) mayCreateAgain(proposer *host) bool {
	return !g.dissolved || proposer.stored[g.id].Removed != 0
}

// create calls Create on this process, with the known hosts as peers, until the group is bootstrapped. It does what the
// errors ask of an operator, and gives the host its cluster's id if it has none.
func (p *process) create(g *group, known []*host) {
	w := p.world
	again := func() {
		p.after(w.around(w.electionTimeout/5), func() {
			if !g.isFounded() || (w.stormy && g.mayCreateAgain(p.host)) {
				p.create(g, known)
			}
		})
	}
	if p.store.ClusterID() != g.cluster {
		if p.greeted {
			p.command("join its cluster", func() error { return p.store.SetClusterID(g.cluster, false) })
		}
		again()
		return
	}
	p.propose(g, known, func(err error) {
		switch {
		case errors.Is(err, raft.ErrNotAccepted):
			w.reach("founding is refused for want of accepted stores")
			w.after(0, w.acceptAll)
			again()
		case errors.Is(err, replica.ErrMayHaveServed) && !g.isFounded():
			p.note("founding is refused, since the group may have served", "")
			p.neverServed = append(p.neverServed, g.id)
			again()
		case errors.Is(err, replica.ErrInvalid) && g.level == backend.FirstLevel:
			if !p.files[g.id].isStamped() {
				w.fail("host %d cannot create group %d: %v", p.id, g.id, err)
			}
			fallthrough
		case errors.Is(err, replica.ErrInvalid) && p.files[g.id].isStamped():
			if !g.isFounded() {
				p.note("founding is refused on another history's files", "")
				delete(p.files, g.id)
			}
			fallthrough
		case err != nil && !g.isFounded():
			again()
		}
	})
}

// propose makes one call of Create.
func (p *process) propose(g *group, known []*host, then func(error)) {
	w := p.world
	founding := replica.Founding{Group: g.id, Kind: g.kind, Founders: g.founders, Level: g.level, Random: w.random.Uint64()}
	founding.NeverServed = slices.Contains(p.neverServed, g.id) && !g.isFounded()
	for _, h := range known {
		founding.Peers = append(founding.Peers, h.id)
	}
	if g.given != nil {
		founding.Snapshot = func(to io.Writer) error { return p.writeImage(*g.given, to) }
	}
	p.creating++
	done := p.expect("a founding", func(_ replica.Result, err error) {
		p.creating--
		p.tracef("ends the founding of group %d: %v", g.id, err)
		w.after(0, func() { // the observer learns of commits at the end of the round
			if err == nil && !g.isFounded() {
				w.fail("host %d reports that it has founded group %d, which has committed nothing", p.id, g.id)
			}
		})
		then(err)
	})
	p.enqueue(func() { p.shard.Create(founding, func(err error) { done(replica.Result{}, err) }) })
}

// beginAttempt starts the history of a bootstrap attempt, once the first initial member has stored its first snapshot.
func (h *host) beginAttempt(r *backend.Replica) {
	w := h.world
	wanted := w.wanted[r.Group-1]
	if h.id != wanted.founders[0] || r.Snapshot.Index != 1 || r.Last != 1 {
		w.fail("host %d has incarnation %v of group %d, which nobody asked for", h.id, r.Incarnation, r.Group)
	}
	if !slices.Equal(r.Snapshot.Members, wanted.committed[0].members) || r.Snapshot.Levels.Active != wanted.level {
		w.fail("host %d founds group %d with other members, or at another level, than it was asked to: %+v", h.id, r.Group, r.Snapshot)
	}
	g := w.newHistory(r.Group, wanted.charter)
	g.attemptAt = wanted
	if f := h.files[r.Group]; g.given != nil {
		g.first = *g.given
	} else if g.kind == diskKind && !f.isStamped() {
		g.first = f.image
	}
	if len(w.histories[r.Group-1]) > 0 && !wanted.isFounded() {
		w.reach("founding starts again")
	}
	g.begin(r)
	h.note("group proposed", "%s", describeReplica(r))
	w.ambush(pick(w, h, w.host(pick(w, g.founders...))))
}

// checkFirstEntry demands that every initial member has its ticket before the group's first entry is made.
func (g *group) checkFirstEntry(e *entry) {
	for _, s := range e.seats {
		if !slices.Contains(g.ticketed, s.holder.lineage) {
			g.world.fail("group %d has its first entry, and founder %d has never been proven", g.id, s.Host)
		}
	}
	g.checkPinned(e)
	g.world.ambush(g.world.host(g.founders[0]))
}

// adopt turns a bootstrap attempt that has committed an entry into the group that clients have been waiting for, and
// returns that group.
func (w *world) adopt(attempt *group) *group {
	g := attempt.attemptAt
	if g.isFounded() {
		w.fail("group %d is founded twice, as %v and %v", g.id, g.incarnation, attempt.incarnation)
	}
	attempt.sessions, attempt.attemptAt = g.sessions, nil
	*g = *attempt
	all := w.histories[g.id-1]
	all[slices.Index(all, attempt)] = g
	for _, id := range g.founders {
		for h := w.host(id); h != nil; h = h.double {
			for i := 0; h.running != nil && i < len(h.running.leads); i++ {
				if l := &h.running.leads[i]; l.group == attempt {
					l.group = g
				}
			}
		}
	}
	switch {
	case g.given != nil:
		w.reach("group founded from a first snapshot")
	case g.first != image{}:
		w.reach("group founded on the proposer's files")
	}
	if g.level != backend.FirstLevel {
		w.reach("group founded at a level")
	}
	if first := all[0].committed[1]; first.seats[0].holder.lineage != g.committed[1].seats[0].holder.lineage && g == w.group(g.id) {
		w.reach("founding outlasts its proposer's disk")
	}
	return g
}

// holdsLostAttempt reports whether the host has an entry of a bootstrap that was given up, or cannot go on, because an
// initial member has run on an old copy of its disk. The host cannot tell such an attempt from a group that has served,
// so an operator must wipe it. A disk that is merely lost is no such excuse.
func (h *host) holdsLostAttempt() bool {
	w := h.world
	return slices.ContainsFunc(w.groups, func(g *group) bool {
		attempt := w.history(g.id, h.stored[g.id].Incarnation)
		if attempt.attemptAt == nil || h.stored[g.id].Last < 2 || !w.hadCopiedFounder[g.id] {
			return false
		}
		if st, _ := h.running.shard.Status(g.id); g.isFounded() {
			return len(st.OtherHistory) > 0
		}
		var voters []backend.HostID
		mayCampaign, harmed := false, false
		for _, id := range g.founders {
			founder := w.host(id)
			if harmed = harmed || !founder.honest(); founder.standing(attempt) != backend.Stale {
				voters, mayCampaign = append(voters, id), mayCampaign || founder.stored[g.id].Last > 1
			}
		}
		return harmed && !(mayCampaign && majority(attempt.head().members, voters))
	})
}
