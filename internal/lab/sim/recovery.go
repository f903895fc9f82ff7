package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/internal/store"
)

// recovery is what the observer knows of the operator's attempt to recover a history by force.
type recovery struct {
	// survivor is the host that has been told to recover the group, or nil.
	survivor *host
	// captured is the last state that the survivor's state machine has given a snapshot of, and capturedAt is the index
	// of that snapshot.
	captured   image
	capturedAt uint64
	// filesAt is the index that the survivor's files had reached when they were last opened.
	filesAt uint64
	// cutOff means that the operator is interrupted, and never records this recovery.
	cutOff bool
}

// tentativeRun is the outcome of an entry that a survivor applied although it was not committed.
type tentativeRun struct {
	attempt *attempt
	state   image
	result  uint64
}

// recoverByForce cuts one replica off, recovers the group from it, and brings the other replicas back. The others may
// be dead meanwhile, or may only seem dead and go on serving the old history.
func (g *group) recoverByForce() {
	w, members := g.world, g.liveMembers()
	if w.chance(0.4) {
		g.recoverNeedlessly()
	}
	if len(g.voterHosts()) < 2 {
		return
	}
	survivor := pick(w, members...)
	g.keepBusy(members, w.electionTimeout)
	w.pass(w.between(w.electionTimeout/4, w.electionTimeout))
	stalls := w.chance(0.3) // its state machine then gets ahead of its log
	if stalls {
		survivor.stalledUntil = w.now + w.electionTimeout
		w.pass(w.electionTimeout / 2)
	}
	rest, dead := w.split([]*host{survivor}), w.chance(0.4)
	for _, h := range rest {
		if h.retired = dead; dead {
			h.crash(killed)
		}
	}
	if stalls {
		survivor.crash(pick(w, rebooted, keptMarks))
	}
	w.pass(w.electionTimeout) // so that no request for the old history is still to be sent to the survivor
	g.keepBusy(rest, 2*w.requestTimeout)
	w.await(healingTime, survivor.amiss)
	if w.chance(0.3) {
		survivor.crash(pick(w, killed, rebooted))
	}
	g.cutOff = w.keepsRecord() && w.seed%3 == 0 && len(g.voterHosts()) > 2
	recovered := g.recoverFrom(survivor)
	for _, h := range rest {
		h.retired = false
		h.startAfter(w.between(ms, 2*w.electionTimeout))
	}
	if recovered == g {
		w.heal()
		g.keepBusy(members, 2*w.electionTimeout)
		return
	}
	recovered.keepBusy([]*host{survivor}, w.electionTimeout)
	if g.cutOff {
		g.goOnWithout(recovered, survivor)
		return
	}
	w.pass(2 * w.requestTimeout) // so that no request for the old history is still to be sent to anyone

	w.heal()
	recovered.recorded = true // before any member is added, though the survivor may not have heard
	var refill raft.Change
	for _, h := range members {
		if h != survivor {
			refill.Add = append(refill.Add, h.id)
			h.stepsToCrash = pick(w, 0, 1+w.random.IntN(20))
		}
	}
	recovered.keepBusy(w.hosts, 2*w.electionTimeout)
	recovered.change(refill)
	for _, id := range refill.Add {
		recovered.change(raft.Change{Promote: []backend.HostID{id}})
	}
}

// goOnWithout lets the old history meet the survivor of a recovery that was never recorded. The survivor must stop no
// other replica, and must become a member of the old history again.
func (g *group) goOnWithout(recovered *group, survivor *host) {
	w := g.world
	w.pass(2 * w.requestTimeout) // so that no request for the new history is still to be sent
	w.groups[g.id-1], g.survivor = g, nil
	w.heal()
	g.keepBusy(w.hosts, 2*w.electionTimeout)
	w.awaitWithHelp(func() error {
		if survivor.running == nil || survivor.holds(recovered) {
			return fmt.Errorf("host %d keeps to a recovery of group %d that is on no record", survivor.id, g.id)
		}
		return w.amiss()
	})
	w.reach("survivor that is on no record yields")
}

// isAbandoned reports whether a history comes from a recovery that its group has gone on without.
func (g *group) isAbandoned() bool { return g.parent != nil && g.parent == g.world.group(g.id) }

// recoverTask returns a task for a forced recovery. Its clock shows a random time within about a century, so it is
// often behind that of an earlier recovery.
func (w *world) recoverTask() replica.Task {
	random := w.random.Uint64()
	return replica.Recover(random, time.Unix(int64(random>>32), 0))
}

// keepsRecord reports whether the operator keeps a record of recoveries, which survivors wait for.
func (w *world) keepsRecord() bool { return w.seed%2 == 0 }

// awaitRecord tells a process that holds a recovered history, after a delay, that the recovery has been recorded.
func (p *process) awaitRecord(g *group) {
	if w := p.world; w.keepsRecord() && g.parent != nil && !g.parent.cutOff {
		p.after(w.between(ms, w.electionTimeout), func() {
			if st, err := p.shard.Status(g.id); err == nil && st.Stopped != "" && st.Leader == p.id && !g.recorded {
				w.reach("survivor waits for the record")
			}
			g.recorded = true
			p.enqueue(func() { p.shard.SetRecoveries(replica.Recoveries{g.id: {g.incarnation}}) })
		})
	}
}

// checkRecorded is called after each answer to a client. It demands that a recovered group answers only once its
// recovery has been recorded.
func (g *group) checkRecorded() {
	if g.world.keepsRecord() && g.parent != nil && !g.recorded {
		g.world.fail("group %d has answered before its recovery was on record", g.id)
	}
}

// recoverNeedlessly demands that a recovery is refused while every member is up: at rest, in a leadership transfer, or
// before the first election after a restart.
func (g *group) recoverNeedlessly() {
	w, members := g.world, g.liveMembers()
	switch w.random.IntN(3) {
	case 0:
		g.atLeader(func(p *process, g *group) { p.runTask(g, "transfer", replica.Transfer(0), nil) })
		w.pass(w.between(ms/10, 20*ms))
	case 1:
		for _, h := range members {
			h.crash(pick(w, killed, rebooted))
			h.start()
		}
	}
	asked := pick(w, members...)
	if err := asked.attemptTask(g, "recovery", w.recoverTask()); !errors.Is(err, replica.ErrInvalid) {
		w.fail("host %d did not refuse to recover group %d, all of whose members are up: %v", asked.id, g.id, err)
	}
	w.reach("recovery is refused while the group can serve")
	w.awaitWithHelp(w.amiss)
}

// recoverFrom calls Recover on the survivor until there is a new history, which it returns. If the survivor crashes on
// the way, the operator may give up instead, and the old history is returned.
func (g *group) recoverFrom(survivor *host) *group {
	w := g.world
	g.survivor = survivor
	if p := survivor.running; p != nil && p.opened[g.id] != nil {
		g.filesAt = p.opened[g.id].openedAt
	}
	w.awaitWithHelp(func() error {
		if w.group(g.id) != g && g.cutOff {
			return survivor.amiss()
		} else if w.group(g.id) != g {
			return w.group(g.id).amiss()
		}
		if survivor.isRecovering(g) { // The last call has timed out, and its work goes on.
			return fmt.Errorf("host %d is still recovering group %d", survivor.id, g.id)
		}
		if w.chance(0.3) {
			survivor.crashOnceWithdrawn(g)
		}
		err := survivor.attemptTask(g, "recovery", w.recoverTask())
		if errors.Is(err, errDied) {
			w.await(healingTime, survivor.amiss) // only its next start shows what it had stored
		} else if errors.Is(err, raft.ErrNotAccepted) {
			w.acceptAll()
		}
		switch stored := w.group(g.id) != g; {
		case err == nil && !stored:
			w.fail("host %d reports that it has recovered group %d, and has stored no new incarnation", survivor.id, g.id)
		case errors.Is(err, errDied) && !stored && w.chance(0.5):
			survivor.note("recovery is given up after a crash", "")
			g.survivor = nil
			return nil
		}
		return err
	})
	return w.group(g.id)
}

func (h *host) isRecovering(g *group) bool {
	if h.running == nil {
		return false
	}
	st, _ := h.running.shard.Status(g.id)
	return strings.Contains(st.Stopped, "is being recovered from this replica")
}

// crashOnceWithdrawn ends the host's process at some step after its replica has left the old history.
func (h *host) crashOnceWithdrawn(g *group) {
	w, p := h.world, h.running
	if p == nil || g.survivor != h || w.group(g.id) != g {
		return
	}
	p.after(w.around(w.syncTime), func() {
		switch st, _ := p.shard.Status(g.id); {
		case st.Stopped == "":
			h.crashOnceWithdrawn(g)
		case w.chance(0.5):
			h.stepsToCrash = 1 + w.random.IntN(12)
		default:
			p.after(w.between(ms/10, 6*w.syncTime+ms), func() { h.crash(pick(w, killed, rebooted)) })
		}
	})
}

// change repeats a change of members until it is done.
func (g *group) change(c raft.Change) {
	g.world.awaitWithHelp(func() error {
		p := g.leader()
		if p == nil {
			return fmt.Errorf("group %d has no leader to make the change %+v", g.id, c)
		}
		err := p.attemptTask(g, "change", g.ask(&c))
		if errors.Is(err, raft.ErrNotAccepted) {
			g.world.acceptAll()
		}
		return err
	})
}

// applyTentatively checks a command that a survivor applies, and reports whether the command is beyond the committed
// log. Such a command must be from the survivor's own log, and must not have run earlier in that log.
func (m *machine) applyTentatively(cmd replica.Command, a *attempt, result uint64) bool {
	p, g := m.process, m.group
	st, err := p.shard.Status(g.id)
	if g.survivor != p.host || err != nil || st.Incarnation != g.incarnation || cmd.Index > st.Last {
		return false
	}
	e := g.entries[backend.Position{Index: st.Last, Term: st.LastTerm}]
	for e.Index > cmd.Index {
		e = e.previous
	}
	if e.committedIn != 0 {
		m.tentative = m.tentative || st.Stopped != "" // the survivor may not know that it is committed
		return false
	}
	if st.Stopped == "" || !e.carries(cmd.Data) {
		p.world.fail("host %d applied at %d of group %d what was not committed there", p.id, cmd.Index, g.id)
	}
	for before := e.previous; before != nil; before = before.previous {
		if (before.committedIn != 0 && before.Index == a.appliedAt) || (before.run != nil && before.run.attempt == a) {
			p.world.fail("write %d is applied twice in the recovery of group %d, at %d and %d", a.value, g.id, before.Index, cmd.Index)
		}
	}
	e.run, m.tentative = &tentativeRun{a, m.image, result}, true
	return true
}

// fork starts the history that a recovery makes from the survivor's state. That must be the state after the survivor's
// whole log, unless its files had reached an entry that the log lacks.
func (g *group) fork(h *host, r *backend.Replica, lastIndex uint64) *group {
	w := g.world
	if (g.capturedAt < lastIndex && g.capturedAt != g.filesAt) || g.capturedAt < g.filesAt || r.Snapshot.Index <= max(lastIndex, g.capturedAt) {
		w.fail("host %d recovers group %d from its state at %d, when its log ends at %d and its files at %d", h.id, g.id, g.capturedAt, lastIndex, g.filesAt)
	}
	if s := r.Snapshot; len(s.Members) != 1 || s.Members[0].Host != h.id || s.Thin || r.Last != s.Index {
		w.fail("host %d begins the recovered group %d with more than itself, or with less than its state: %+v", h.id, g.id, s)
	}
	next := w.newHistory(g.id, g.charter)
	next.parent, next.recoveredFrom, next.first = g, h.lineage, g.captured
	next.begin(r)
	for i := range g.sessions {
		next.sessions[i].seq = g.sessions[i].seq
	}
	switch state, committed := g.images[g.captured.Index]; {
	case g.captured != g.first && (!committed || state != g.captured):
		w.reach("recovery keeps entries that were not committed")
	case g.capturedAt < g.commit():
		w.reach("recovery leaves committed entries behind")
	}
	if next.forgotSessions = g.filesAt > 0 && g.capturedAt == g.filesAt; g.filesAt > lastIndex {
		w.reach("recovery from files that are ahead of the log")
	}
	return next
}

// checkSetAside demands that a replica which is about to be erased has been quarantined, in a copy that would survive a
// power loss.
func (h *host) checkSetAside(r *backend.Replica) {
	durable := h.disk.Clone()
	durable.PowerLoss()
	for _, file := range filesUnder(durable, "/data/set-aside") {
		if filepath.Ext(file.Name) == ".backup" && h.world.isCopyOf(durable, file, r) {
			h.note("replaced replica is set aside", "%s", describeReplica(r))
			return
		}
	}
	h.world.fail("host %d deleted a replica that it had not set aside: %s", h.id, describeReplica(r))
}

func (w *world) isCopyOf(fs disk.FS, file disk.Info, r *backend.Replica) bool {
	must := func(err error) {
		if err != nil {
			w.fail("read %s: %v", file.Name, err)
		}
	}
	f, err := fs.Open(file.Name)
	must(err)
	content := make([]byte, file.Size)
	_, err = f.ReadAt(content, 0)
	must(err)
	stream := bytes.NewReader(content)
	_, err = store.ReadBackupHeader(stream)
	must(err)
	scratch := disk.NewSim(0)
	scratch.SetCapacity(math.MaxInt64)
	imported, err := w.oldest().Backends[0].Open(backend.Options{Dir: "/copy", Instance: 1, Create: true, FS: scratch, Bulk: scratch})
	must(err)
	must(backend.Import(stream, imported))
	found, err := imported.Replicas()
	must(err)
	return len(found) == 1 && replicas{r.Group: found[0]}.recovers(replicas{r.Group: *r})
}
