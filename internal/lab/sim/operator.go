package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/internal/store"
)

// taskTimeout is how long the operator waits for a task.
const taskTimeout = 4 * time.Second

// leader returns the live process that leads the highest term, or nil.
func (g *group) leader() (leader *process) {
	var term uint64
	for _, m := range g.head().members {
		for h := g.world.host(m.Host); h != nil; h = h.double {
			if h.running == nil {
				continue
			}
			for _, l := range h.running.leads {
				if l.group == g && l.term > term {
					leader, term = h.running, l.term
				}
			}
		}
	}
	return leader
}

// runTask starts an operator's task, such as a transfer. It must be called in a round of the event loop. then, unless
// nil, is given the outcome.
func (p *process) runTask(g *group, name string, task replica.Task, then func(error)) {
	w := p.world
	deadline := w.now + taskTimeout
	cancelled := func() error {
		if w.now > deadline {
			return context.DeadlineExceeded
		}
		return nil
	}
	done := p.expect(name, func(_ replica.Result, err error) {
		p.tracef("ends the %s of group %d: %v", name, g.id, err)
		if err == nil {
			w.reach(name + " succeeds")
		}
		if then != nil {
			then(err)
		}
	})
	p.tracef("begins a %s of group %d", name, g.id)
	p.shard.Run(g.id, task, cancelled, func(err error) { done(replica.Result{}, err) })
}

// runTaskAtAnyMember is runTask on this leader, or now and then on a member that passes the task to it.
func (p *process) runTaskAtAnyMember(g *group, name string, task replica.Task, then func(error)) {
	w := p.world
	if members := g.head().members; len(members) > 0 && w.chance(0.4) {
		if other := w.host(pick(w, members...).Host).running; other != nil && other != p {
			name = "relayed " + name
			done := other.expect("the start of a "+name, func(_ replica.Result, err error) {
				if err != nil { // the process has died
					then(err)
					return
				}
				other.runTask(g, name, task, then)
			})
			other.enqueue(func() { done(replica.Result{}, nil) })
			return
		}
	}
	p.runTask(g, name, task, then)
}

// checkChanged demands that a change of members which is reported as done has been committed, at the index from or
// later.
func (g *group) checkChanged(c *raft.Change, from uint64) {
	g.asked = slices.DeleteFunc(g.asked, func(other *raft.Change) bool { return other == c })
	for index := g.commit(); index >= from && index > 0; index-- {
		members := g.committed[index].members
		all := func(hosts []backend.HostID, ok func(role backend.Role, member bool) bool) bool {
			return !slices.ContainsFunc(hosts, func(host backend.HostID) bool {
				m, member := members.Find(host)
				return !ok(m.Role, member)
			})
		}
		if all(c.Add, func(_ backend.Role, member bool) bool { return member }) &&
			all(c.Promote, func(role backend.Role, _ bool) bool { return role == backend.Voter }) &&
			all(c.Demote, func(role backend.Role, member bool) bool { return member && role == backend.Learner }) &&
			all(c.Remove, func(_ backend.Role, member bool) bool { return !member || g.dissolved }) {
			return
		}
	}
	g.world.fail("the change %+v of group %d was reported as done, and is not committed", c, g.id)
}

// ask returns the task for a change of members, and records that its steps may be committed from now on.
func (g *group) ask(c *raft.Change) replica.Task {
	g.asked = append(g.asked, c)
	return replica.ChangeMembers(*c)
}

func changeName(c raft.Change) string {
	if len(c.Demote) > 0 {
		return "demotion"
	}
	return "change"
}

// checkAsked demands that a committed membership does only what was asked for. So a
// change that comes late, after it has been reported as done, does not undo a later one.
func (g *group) checkAsked(e *entry) {
	for _, m := range slices.Concat(e.previous.members, e.members) {
		before, was := e.previous.members.Find(m.Host)
		after, is := e.members.Find(m.Host)
		if was && (before.Role > backend.Voter || (is && after.Role == before.Role)) {
			continue // it stays as it is, or leaves a joint configuration
		}
		if was && !is && before.Role == backend.Voter {
			g.world.fail("group %d: entry %d removes host %d, which is still a voter", g.id, e.Index, m.Host)
		}
		if !slices.ContainsFunc(g.asked, func(c *raft.Change) bool {
			switch {
			case !was:
				return after.Role == backend.Learner && slices.Contains(c.Add, m.Host)
			case !is || after.Role == backend.Outgoing:
				return slices.Contains(c.Remove, m.Host)
			case after.Role == backend.Learner:
				return slices.Contains(c.Demote, m.Host) || slices.Contains(c.Remove, m.Host)
			}
			return slices.Contains(c.Promote, m.Host)
		}) {
			g.world.fail("group %d: entry %d changes the part of host %d, which nobody has asked for", g.id, e.Index, m.Host)
		}
	}
}

// atLeader has the group's leader, if there is one, do something in a round.
func (g *group) atLeader(do func(*process, *group)) {
	if p := g.leader(); p != nil {
		p.enqueue(func() { do(p, g) })
	}
}

func (w *world) transferAny() {
	to := pick(w, 0, pick(w, w.hosts...).id)
	pick(w, w.groups...).atLeader(func(p *process, g *group) { p.runTask(g, "transfer", replica.Transfer(to), nil) })
}

func (w *world) snapshotAny() {
	if p, g := w.victim().running, pick(w, w.groups...); p != nil {
		p.enqueue(func() { p.runTask(g, "snapshot", replica.TakeSnapshot(), nil) })
	}
}

func (w *world) raiseAny() {
	top := w.newest().supports()
	to := pick(w, top, top, backend.Level{Protocol: top.Protocol, App: 1}, backend.Level{Protocol: 1, App: top.App})
	w.raise(pick(w, w.groups...), to)
}

func (w *world) raise(g *group, to backend.Level) {
	g.atLeader(func(p *process, _ *group) {
		w.raised = true
		p.runTaskAtAnyMember(g, "raise", replica.Upgrade(to), func(err error) {
			if err == nil && !g.head().active.Covers(to) {
				w.fail("group %d was reported at level %v, and is at %v", g.id, to, g.head().active)
			}
		})
	})
}

func (w *world) foundOrDissolve() {
	if len(w.groups) < w.groupCount+2 && w.chance(0.6) {
		w.reach("group founded in the storm")
		w.foundAny(w.someHosts(w.voters))
	} else if len(w.groups) > 1 {
		pick(w, w.groups...).atLeader(func(p *process, g *group) {
			if g.id > 1 { // one group is left to show progress
				p.runTask(g, "dissolve", replica.Dissolve(), nil)
			}
		})
	}
}

// changeAny changes a random group's members. A group has only one change under way, which is worked out from its
// leader's own log, so it never has too few voters.
func (w *world) changeAny() { pick(w, w.groups...).changeMembers(w.drawChange) }

// growAny adds one voter to a group that has fewer than the plan's voters. A sole voter is backed up first.
func (w *world) growAny() {
	g, h := pick(w, w.groups...), pick(w, w.hosts...)
	if voters := g.voterHosts(); !g.grown() && !slices.Contains(voters, h) {
		if len(voters) == 1 && len(voters[0].backups) < 2 && g.isFounded() {
			voters[0].backUp()
		}
		ids := []backend.HostID{h.id}
		g.changeMembers(func(backend.Membership) raft.Change { return raft.Change{Add: ids, Promote: ids} })
	}
}

// grown reports whether the group has the plan's voters, and not just in one half of a joint configuration.
func (g *group) grown() bool {
	var before, after int
	for _, m := range g.head().members {
		before += count(m.Role == backend.Voter || m.Role == backend.Outgoing)
		after += count(m.Role == backend.Voter || m.Role == backend.Incoming)
	}
	return min(before, after) >= g.world.voters
}

func (g *group) changeMembers(draw func(backend.Membership) raft.Change) {
	w := g.world
	g.atLeader(func(p *process, g *group) {
		st, err := p.shard.Status(g.id)
		if err != nil || st.Leader != p.id || g.changing {
			return
		}
		change := draw(membersOf(&st))
		p.tracef("is to change group %d: %+v", g.id, change)
		g.changing = true
		from := g.commit()
		p.runTaskAtAnyMember(g, changeName(change), g.ask(&change), func(err error) {
			g.changing = false
			if err == nil {
				w.after(0, func() { g.checkChanged(&change, from) }) // the observer learns of commits at the end of the round
			}
			if errors.Is(err, raft.ErrNotAccepted) {
				w.reach("change is refused for want of accepted stores")
				w.inStorm(w.outage(), w.acceptAll)
			}
			if errors.Is(err, replica.ErrLevel) {
				w.reach("joint change refused below its level")
			}
			if err == nil && w.chance(0.5) {
				w.inStorm(w.between(ms, 200*ms), w.changeAny)
			}
		})
	})
}

func (w *world) drawChange(members backend.Membership) (c raft.Change) {
	voters := 0
	for _, m := range members {
		if m.Role == backend.Voter || m.Role == backend.Incoming {
			voters++
		}
	}
	var leaving []backend.HostID
	for _, id := range w.someHosts(min(len(w.hosts), pick(w, 1, 1, 2, 4))) {
		switch m, member := members.Find(id); {
		case m.Role == backend.Voter || m.Role == backend.Incoming:
			leaving = append(leaving, id)
		case member && w.chance(0.3):
			c.Remove = append(c.Remove, id)
		case w.chance(0.2):
			c.Add = append(c.Add, id)
		default:
			c.Add, c.Promote = append(c.Add, id), append(c.Promote, id)
			voters++
		}
	}
	if leaving = leaving[:min(len(leaving), max(0, voters-w.voters))]; w.chance(0.3) {
		c.Demote = leaving
	} else {
		c.Remove = append(c.Remove, leaving...)
	}
	return c
}

// vouch has the operator vouch for the disk that the host runs on. The host's own volume is vouched for only if it
// really is not an old copy, at the moment when the host takes the command.
func (h *host) vouch() {
	if p := h.running; p != nil {
		p.enqueue(func() {
			if h.volume != h.own || h.deservesVouching() {
				h.note("vouch", "")
				p.vouched = true
				p.shard.Vouch()
			}
		})
	}
}

func (w *world) drainForAWhile() {
	if p := w.victim().running; p != nil {
		p.drain(w.now+w.outage(), func() { p.after(w.outage(), func() { p.enqueue(p.shard.Undrain) }) })
	}
}

// drain gives leadership away, until that is done or until a deadline.
func (p *process) drain(deadline time.Duration, then func()) {
	p.enqueue(func() {
		if leading := p.shard.Drain(); leading > 0 && p.world.now < deadline {
			p.after(50*ms, func() { p.drain(deadline, then) })
			return
		}
		p.note("drain", "")
		p.after(0, then)
	})
}

func (w *world) changeRelease() {
	h, r := w.victim(), pick(w, w.oldest(), w.newest(), pick(w, w.releases...))
	if w.chance(0.5) {
		h.restartOn(r)
	} else {
		h.release = r
		h.crash(killed)
	}
}

// restartOn is a planned restart.
func (h *host) restartOn(r *release) {
	h.release = r
	if p := h.running; p != nil {
		p.exiting = true
		p.drain(h.world.now+h.world.electionTimeout, p.stop)
	}
}

func (w *world) migrateAny() {
	p := w.victim().running
	if p == nil || p.release == w.oldest() {
		return
	}
	if w.chance(0.75) {
		p.migrate()
		return
	}
	commands := []func() error{p.store.Pause, p.store.Resume, p.store.Abort, p.store.DropMirror, p.store.Verify}
	i := w.random.IntN(len(commands))
	p.command([]string{"pause", "resume", "abort", "drop", "verify"}[i], commands[i])
}

// migrate starts a move to the other backend.
func (p *process) migrate() {
	other := oldBackend
	if p.store.Status().Authority == oldBackend {
		other = newBackend
	}
	p.command("migrate to "+other, func() error { return p.store.Migrate(other, "") })
}

// command runs an operator's command on the store, which may refuse it.
func (p *process) command(name string, do func() error) {
	p.onDisk(0, func() { p.tracef("is told to %s: %v", name, do()) })
}

// mendMirror resumes or aborts a paused or failed mirror, as the store's status asks of an operator once the disk is
// sound again.
func (p *process) mendMirror() {
	switch st := p.store.Status(); {
	case st.Stage != store.Paused && st.Stage != store.Failed:
	case st.Evicted != "":
		p.command("abort", p.store.Abort)
	case st.Mismatch == "":
		p.command("resume", p.store.Resume)
	case p.garbled, p.keptForDamage:
		p.command("abort", p.store.Abort)
	case unreadable(&st):
		p.command("resume", p.store.Resume)
		p.command("verify", p.store.Verify)
	}
}
