package sim

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/store"
)

// record is what a host's disk must hold. The observer builds it by watching the store's writer, and checks every start
// against it, whichever backend that start finds.
type record struct {
	stored replicas
	// doubtful is a batch that was given to the authority and not yet acknowledged. After a crash, a start may find it
	// or not.
	doubtful []backend.Update
	synced   int // of those updates
	// takenAway has what each disk held when it was replaced, until that disk returns.
	takenAway []holdings
	// lastHeld has the incarnation of each group's last replica here, whose jobs may outlast it.
	lastHeld map[backend.GroupID]backend.Incarnation
	floors   map[string]backend.Level

	// writingTo names the authority during the writer's step. Any other batch is for the mirror.
	writingTo string
	// mirroring is set during a step of the mirror's work.
	mirroring bool
	instances map[string]backend.Backend // the last opened of each backend
	// keptForDamage means that a failed mirror rightly waits for the operator, because the authority seemed damaged:
	// see noteKeptMirror.
	keptForDamage bool
}

type replicas map[backend.GroupID]backend.Replica

// holdings is all that a disk must show at a start: its replicas, either without or with the unacknowledged batch, and
// its floors.
type holdings struct {
	stored, withDoubtful replicas
	floors               map[string]backend.Level
}

func newRecord() record {
	return record{stored: replicas{}, lastHeld: map[backend.GroupID]backend.Incarnation{}, floors: firstFloors()}
}

func firstFloors() map[string]backend.Level {
	return map[string]backend.Level{memoryKind: backend.FirstLevel, diskKind: backend.FirstLevel}
}

// watched wraps a backend, so that the observer sees its calls and can garble its batches.
type watched struct {
	backend.Backend
	backend.Sharer
	host *host
	name string
	// remembered has the original form of each entry that was garbled since the last sync. Reads return the original,
	// as from a backend's memory.
	remembered map[backend.GroupID]backend.Entry
}

func (h *host) watchedDrivers(r *release) (drivers []backend.Driver) {
	h.instances = map[string]backend.Backend{}
	for _, d := range r.Backends {
		open, salvage := d.Open, d.Salvage
		d.Salvage = func(o backend.Options) (backend.Remains, error) {
			h.world.reach("damaged store is read for a salvage")
			return salvage(o)
		}
		d.Open = func(o backend.Options) (backend.Backend, error) {
			b, err := open(o)
			if err != nil {
				return nil, err
			}
			if !o.ReadOnly { // a kept backend may have the authority's name
				h.instances[d.Name] = b
			}
			return watched{b, b.(backend.Sharer), h, d.Name, map[backend.GroupID]backend.Entry{}}, nil
		}
		drivers = append(drivers, d)
	}
	return drivers
}

func (b watched) Apply(batch backend.Batch) error {
	if b.name == b.host.writingTo {
		b.host.doubtful = append(b.host.doubtful, batch.Updates...)
	} else if b.name == newBackend && (b.host.mirroring || b.host.writingTo != "") {
		batch = b.host.maybeGarble(batch, b.remembered)
	}
	return b.Backend.Apply(batch)
}

func (b watched) Entries(g backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	entries, err := b.Backend.Entries(g, first, last, maxBytes)
	b.noteRead(g, first, last, err)
	if given, ok := b.remembered[g]; ok {
		if i := slices.IndexFunc(entries, func(e backend.Entry) bool { return e.Index == given.Index && e.Term == given.Term }); i >= 0 {
			entries = slices.Clone(entries)
			entries[i] = given
		}
	}
	return entries, err
}

func (b watched) Reclaim() (more bool, err error) {
	more, err = b.Backend.Reclaim()
	if e, ok := errors.AsType[*backend.EntryError](err); ok {
		b.noteRead(e.Group, e.Index, e.Index, err)
	}
	return more, err
}

// failedRead is a read of entries that has ended in an EIO.
type failedRead struct {
	from        backend.Backend
	group       backend.GroupID
	first, last uint64
	at          time.Duration
	err         error
}

func (b watched) noteRead(g backend.GroupID, first, last uint64, err error) {
	if h := b.host; errors.Is(err, syscall.EIO) {
		h.failedReads = append(h.failedReads, failedRead{b.Backend, g, first, last, h.world.now, err})
	}
}

// entryFailedTwice reports whether cause is the error of a read of one entry, and another read of that entry had failed
// a second or more before.
func (h *host) entryFailedTwice(cause error) bool {
	i := slices.IndexFunc(h.failedReads, func(r failedRead) bool { return r.first == r.last && errors.Is(cause, r.err) })
	return i >= 0 && slices.ContainsFunc(h.failedReads, func(r failedRead) bool {
		again := h.failedReads[i]
		return r.from == again.from && r.group == again.group && r.first <= again.first && again.first <= r.last && r.at+time.Second <= again.at
	})
}

func (b watched) LinkBlob(f backend.BlobFile) error {
	b.host.world.reach("snapshot linked into a mirror")
	return b.Sharer.LinkBlob(f)
}

func (b watched) AppendChunk(blob backend.BlobID, n int, chunk []byte) error {
	if p := b.host.running; p != nil && b.host.instances[p.store.Status().Authority] != b.Backend {
		b.host.world.reach("snapshot copied to a mirror")
	}
	return b.Backend.AppendChunk(blob, n, chunk)
}

func (b watched) Sync() error {
	clear(b.remembered)
	err := b.Backend.Sync()
	if b.name == b.host.writingTo && err == nil {
		b.host.synced = len(b.host.doubtful)
	}
	return err
}

// acknowledged takes a batch into the record once the store has reported it done.
func (p *process) acknowledged() {
	if p.synced != len(p.doubtful) {
		p.world.fail("the store of host %d acknowledged a batch that it had not synced", p.id)
	}
	p.noteFloors(p.store)
	for i := range p.doubtful {
		p.checkUpdate(&p.doubtful[i])
	}
	p.doubtful, p.synced = nil, 0
}

// apply models what a backend must do with an update, apart from storing the entries' content. It returns the updated
// replica.
func (rs replicas) apply(u *backend.Update) backend.Replica {
	r := rs[u.Group]
	if u.Erase {
		r = backend.Replica{}
	}
	if u.Cut != 0 {
		r.Last = min(r.Last, u.Cut-1)
	}
	if u.State != nil {
		r.State, r.Last = *u.State, max(r.Last, u.State.Base.Index)
	}
	r.Last += uint64(len(u.Entries))
	if rs[u.Group] = r; r.Group == 0 {
		delete(rs, u.Group)
	}
	return r
}

// positionIn returns the index and term of a replica's entry. The index must lie between the replica's base and its
// last entry.
func positionIn(r *backend.Replica, index uint64) backend.Position {
	at := backend.Position{Index: index, Term: r.Base.Term}
	for _, first := range r.Terms {
		if first.Index <= index {
			at.Term = first.Term
		}
	}
	return at
}

// checkUpdate checks a synced update, and adds it to the record.
func (h *host) checkUpdate(u *backend.Update) {
	w, before := h.world, h.stored[u.Group]
	after := h.stored.apply(u)
	h.checkIncarnation(&after, before.Last)
	g := w.history(u.Group, cmp.Or(after.Incarnation, before.Incarnation))
	if w.Messages {
		h.tracef("syncs %s", describeReplica(&after))
	}
	if u.Erase {
		h.checkErase(g, &before, &after)
		return
	}
	h.seeEntries(&after, u.Entries)
	for index := max(u.Cut, after.Base.Index+1); u.Cut != 0 && index <= before.Last && after.Incarnation == before.Incarnation; index++ {
		w.reach("entry replaced")
		// A replica may drop a committed entry only if its term is below the one in which the entry was committed,
		// since a leader from before the commit can still reach it.
		at := positionIn(&before, index)
		if e := g.entries[at]; e.committedIn != 0 && e.committedIn <= before.Term && (index > after.Last || positionIn(&after, index) != at) {
			w.fail("host %d dropped the committed entry %d of group %d", h.id, index, g.id)
		}
	}
	if after.Term < before.Term || (after.Term == before.Term && before.Vote != 0 && after.Vote != before.Vote) {
		w.fail("host %d took back a term or a vote: %s became %s", h.id, describeReplica(&before), describeReplica(&after))
	}
	if after.Snapshot.Blob != before.Snapshot.Blob || after.Snapshot.Position != before.Snapshot.Position {
		h.checkNewSnapshot(g, &before, &after)
	}
	h.checkTicket(g, &before, &after)
}

// seeEntries checks entries that a replica has synced.
func (h *host) seeEntries(r *backend.Replica, entries []backend.Entry) {
	g := h.world.history(r.Group, r.Incarnation)
	for i := range entries {
		e := g.see(&entries[i], positionIn(r, entries[i].Index-1).Term)
		if positionIn(r, e.Index).Term != e.Term {
			h.world.fail("host %d has entry %d in term %d, which belies %s", h.id, e.Index, e.Term, describeReplica(r))
		}
		h.checkLevel(g, e.Level)
		if !slices.Contains(e.syncedBy, h.lineage) {
			e.syncedBy = append(e.syncedBy, h.lineage)
		}
	}
}

// checkLevel demands that the store's floor covers a level that the host has stored, so that no release which cannot
// read that level may open the store.
func (h *host) checkLevel(g *group, level backend.Level) {
	if !h.floors[g.kind].Covers(level) {
		h.world.fail("host %d stores level %v of group %d above its floor of %v", h.id, level, g.id, h.floors[g.kind])
	}
}

func (h *host) noteFloors(st *store.Store) {
	for _, kind := range kinds {
		floor := st.Floor(kind)
		if floor == h.floors[kind] {
			continue
		}
		h.note("floor pinned", "%s is at %v", kind, floor)
		h.floors[kind], h.everPinned[kind] = floor, h.everPinned[kind].Join(floor)
		if p := h.running; p != nil && !p.release.supports().Covers(floor) {
			h.world.fail("host %d pinned %v on release %q", h.id, floor, p.release.Name)
		}
		h.world.ambush(h)
	}
}

func (h *host) checkNewSnapshot(g *group, before, after *backend.Replica) {
	s := &after.Snapshot
	g.checkSnapshot(h.id, s)
	h.checkLevel(g, s.Levels.Active)
	h.world.overtime.noteInstall(puller{h.id, g.id})
	if s.Index == g.committed[1].Index {
		h.world.reach("first snapshot stored")
	} else if s.Index > before.Last {
		h.note("snapshot installed", "group %d at %d", g.id, s.Index)
	} else {
		h.world.reach("snapshot taken")
	}
}

func (g *group) checkSnapshot(holder backend.HostID, s *backend.Snapshot) {
	e := g.entries[s.Position]
	if e == nil || e.committedIn == 0 || e.active != s.Levels.Active || !slices.Equal(e.members, s.Members) || !e.hasSeats(s.Seats) {
		g.world.fail("host %d has a snapshot of group %d that is not of the committed log: %+v", holder, g.id, *s)
	}
}

// checkErase allows a replica to delete itself only if it was removed. Damage is no reason.
func (h *host) checkErase(g *group, before, tombstone *backend.Replica) {
	switch index := tombstone.Removed; {
	case index == 0 && before.Last <= 1 && (before.Standing == backend.Stale || !g.isFounded() || h.world.countHosts(func(h *host) bool { return h.away }) > 0):
		// The replica holds no entry. It is either stale, or its bootstrap has failed, or the bootstrap seems to have
		// failed because the stores that have an entry are not mounted.
		h.note("blank replica gives way", "group %d", g.id)
	case index == 0 && (h.world.group(g.id).incarnation.Replaces(before.Incarnation) || h.world.history(g.id, before.Incarnation).isAbandoned()):
		h.checkSetAside(before)
	case index == 0 && g.hasLeaptWithout(h.id, before):
		h.checkSetAside(before)
		h.note("removed replica is set aside", "group %d", g.id)
		if h.running != nil {
			h.running.doubted[g.id] = true
		}
	case index == backend.Dissolved && g.dissolved:
	case index == 0 || index > g.commit() || isMember(g.committed[index].members, h.id):
		h.world.fail("host %d deleted its replica of group %d, as of index %d, without cause", h.id, g.id, index)
	default:
		h.note("tombstone written", "group %d at %d", g.id, index)
	}
}

// hasLeaptWithout reports whether a host was no member at some committed entry whose term is far beyond the log of its replica.
// Two histories that have both leapt differ only by the random parts of their leaps, so after a leap any other term counts, once the host was added.
func (g *group) hasLeaptWithout(host backend.HostID, r *backend.Replica) bool {
	const far = 256
	last := r.Base.Term
	if len(r.Terms) > 0 {
		last = r.Terms[len(r.Terms)-1].Term
	}
	return slices.ContainsFunc(g.committed[1:], func(e *entry) bool {
		return (e.Term > max(last+far-1, raft.TermLeap) || last >= raft.TermLeap && e.Term != last && e.Index > r.Since) && !isMember(e.members, host)
	})
}

func isMember(members backend.Membership, host backend.HostID) bool {
	_, ok := members.Find(host)
	return ok
}

// checkRecovery checks a store that has just opened against the record. A disk that was tampered with may hold less,
// but then none of its replicas may be proven.
func (h *host) checkRecovery(st *store.Store) {
	w, found, best := h.world, replicas{}, backend.Stale
	for _, r := range st.Replicas() {
		found[r.Group], best = r, max(best, r.Standing)
	}
	withDoubtful := h.withDoubtful()
	// Only tampering excuses the loss of a batch that was synced, even if it was never acknowledged.
	owed := h.synced == len(h.doubtful) && !h.replaced && !h.flipped
	whole := found.recovers(withDoubtful) || (!owed && found.recovers(h.stored))
	for _, kind := range kinds {
		whole = whole && st.Floor(kind).Covers(h.floors[kind])
		if !h.release.supports().Covers(st.Floor(kind)) {
			w.fail("host %d runs release %q below its floor", h.id, h.release.Name)
		}
	}
	excused := (h.replaced || h.flipped) && best != backend.Proven
	if h.undone && h.replaced && !h.flipped {
		excused = h.isUndone(found, withDoubtful)
		whole = whole && excused
	}
	if back := h.hasItsDiskBack(st, found, withDoubtful, best); !whole && !excused {
		if !back {
			w.fail("host %d has lost what it had synced.\n  had:   %s\n  found: %s", h.id, describeAll(h.stored), describeAll(found))
		}
		w.reach("disk that was taken away is proven when it returns")
	}
	for _, r := range st.Replicas() {
		h.checkIncarnation(&r, h.stored[r.Group].Last)
	}
	if h.foundOldAs == 0 || h.foundOldAs == st.ID() { // otherwise this start has finished what becomeStale began
		h.checkStandingsKept(found, withDoubtful)
		h.checkStillAttached(st)
	}
	h.foundOldAs = 0
	h.judgeLoss(found, whole, best)
	h.noteFloors(st)
	for _, u := range h.doubtful { // damage elsewhere in the log may keep these from being read back
		w.reach("batch in doubt at a start")
		if r, ok := found[u.Group]; ok {
			h.seeEntries(&r, slices.DeleteFunc(slices.Clone(u.Entries), func(e backend.Entry) bool {
				return e.Index <= r.Base.Index || e.Index > r.Last || positionIn(&r, e.Index).Term != e.Term
			}))
		}
	}
	h.stored, h.doubtful, h.synced = found, nil, 0
	for _, r := range st.Replicas() {
		h.readBack(st, &r)
	}
}

// withDoubtful returns the replicas as they are if the batch in doubt was stored.
func (r *record) withDoubtful() replicas {
	rs := maps.Clone(r.stored)
	for i := range r.doubtful {
		rs.apply(&r.doubtful[i])
	}
	return rs
}

// hasItsDiskBack reports whether the disk that has replaced the host's last one is a disk that was taken away earlier,
// and still holds all that it held then.
func (h *host) hasItsDiskBack(st *store.Store, found, withDoubtful replicas, best backend.Standing) bool {
	held := holdings{h.stored, withDoubtful, maps.Clone(h.floors)}
	if !h.replaced {
		if h.flipped && best == backend.Stale { // a salvage goes on as another store, and a sound copy of the former may return
			h.takenAway = append(h.takenAway, held)
		}
		return false
	}
	away := len(h.takenAway)
	h.takenAway = slices.DeleteFunc(h.takenAway, func(was holdings) bool {
		lostFloor := slices.ContainsFunc(kinds, func(kind string) bool { return !st.Floor(kind).Covers(was.floors[kind]) })
		// A disk that is all stale may be another with the same log, and the one that was taken away may still return.
		return best != backend.Stale && !lostFloor && (found.recovers(was.stored) || found.recovers(was.withDoubtful))
	})
	back := len(h.takenAway) < away
	h.takenAway = append(h.takenAway, held)
	return back
}

// recovers reports whether rs is a valid result of starting on want: the same replicas, whose standings may be lower
// but not higher.
func (rs replicas) recovers(want replicas) bool {
	return maps.EqualFunc(rs, want, func(a, b backend.Replica) bool {
		b.Standing = min(a.Standing, b.Standing)
		return a.Last == b.Last && bytes.Equal(backend.AppendState(nil, &a.State), backend.AppendState(nil, &b.State))
	})
}

func (h *host) readBack(st *store.Store, r *backend.Replica) {
	if h.world.Trace != nil {
		h.tracef("finds %s", describeReplica(r))
	}
	if r.Last == r.Base.Index {
		return
	}
	h.spared = true
	entries, err := st.Entries(r.Group, r.Base.Index+1, r.Last, math.MaxInt)
	h.spared = false
	if (errors.Is(err, backend.ErrDamaged) || errors.Is(err, syscall.EIO)) && h.flipped {
		return
	}
	if err != nil || uint64(len(entries)) != r.Last-r.Base.Index {
		h.world.fail("host %d cannot read back %s: %v", h.id, describeReplica(r), err)
	}
	h.seeEntries(r, entries)
}

// unreadable reports whether a mirror has failed its verification by an injected
// read error. A checksum that cannot be computed counts as a mismatch.
func unreadable(st *store.Status) bool { return strings.HasSuffix(st.Mismatch, syscall.EIO.Error()) }

// noteKeptMirror sets keptForDamage if a failed mirror is rightly not replaced, since it may have what the authority
// cannot read. On a sound disk that takes three injected errors in one process: two that look like damage to the
// authority, and one that fails the mirror. A full disk can take the place of the last.
func (p *process) noteKeptMirror(st *store.Status) {
	given := 0
	for _, n := range p.errorsGiven {
		given += n
	}
	if p.mirrorHadNoRoom {
		given++
	}
	p.keptForDamage = strings.Contains(st.Mismatch, "while the authority had damage") && (p.keptForDamage || given >= 3 && len(p.store.Damage()) > 0)
}

// watchMigration runs after each step of the mirror's work.
func (p *process) watchMigration() {
	st := p.store.Status()
	p.noteKeptMirror(&st)
	if st.Mismatch != "" && p.garbled {
		p.world.reach("verification finds that the mirror stored the wrong thing")
	} else if st.Mismatch != "" && !p.flipped && !unreadable(&st) && !p.keptForDamage {
		p.world.fail("the mirror of host %d differs on a sound disk: %s", p.id, st.Mismatch)
	}
	if st.Stage == store.Switching || st.Switches > p.switches {
		p.world.ambush(p.host)
	}
	if st.Switches > p.switches {
		p.switches = st.Switches
		p.note("switch to "+st.Authority, "")
		if p.garbled { // the next start reads everything back
			p.after(0, func() { p.crash(killed) })
		}
	}
}
