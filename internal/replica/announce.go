package replica

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// If every initial member of a group loses its disk, no replica is left to object to a second bootstrap. So before it
// creates a group, the bootstrapping host (the proposer) announces it to the other hosts that it knows, and waits until
// each has stored a note of that. The proposer stores a note too if it has a folder that outlasts its disk (an anchor).
// A later bootstrap asks those hosts anyway, and is refused if one has such a note. Only a store that has existed since
// Init created the cluster is sure to have missed no note, so one of those must answer too, unless the application
// keeps a record of its own.
//
// A bootstrap whose caller sets NeverServed must go on while a host is down. So it tells the same hosts, but waits for
// none of them.
//
// A bootstrap that was interrupted may be repeated despite its own notes, but only by the store that began it, which
// records that right first. Had the group been created, that store would have its replica or its tombstone. It gives
// the right up once the group is created, or another host announces it.

// announcement tells some hosts that a group is being bootstrapped, or has been, so that they store a note of it.
type announcement struct {
	group backend.GroupID
	kind  string
	// number is sent with the announcement and returned in each reply. It tells those replies from the replies to the
	// other messages that a host sends while it bootstraps the group.
	number  backend.Incarnation
	awaited []backend.HostID
	// proposer, unless nil, is the bootstrap that takes its next step on each reply. until is when the announcement is
	// given up, unless that bootstrap waits for it.
	proposer *proposer
	until    time.Duration
	// begun means that this host has recorded that it is bootstrapping the group, and has sent the announcement once.
	begun bool
}

// isAwaited reports whether a bootstrap must wait for the replies to this announcement.
func (a *announcement) isAwaited() bool { return a.proposer != nil && !a.proposer.NeverServed }

func (s *Shard) newAnnouncement(f *Founding) *announcement {
	awaited := slices.DeleteFunc(slices.Clone(f.Peers), func(host backend.HostID) bool { return slices.Contains(f.Founders, host) })
	if s.store.Anchored() {
		awaited = append(awaited, s.host.ID)
	}
	return &announcement{group: f.Group, kind: f.Kind, number: backend.NewIncarnation(^f.Random), awaited: awaited, until: s.host.In(raft.AnnounceTime)}
}

// announceAgain announces a group that already exists, in case some hosts have no note of it.
func (s *Shard) announceAgain(f *Founding) {
	if a := s.newAnnouncement(f); f.leavesNotes() && len(a.awaited) > 0 {
		s.announcements = append(s.announcements, a)
		s.repeatAnnouncement(a)
	}
}

// leavesNotes reports whether the bootstrap is announced to other hosts, which then refuse a second one. That is
// unnecessary if the application keeps its own record of groups, which says that this one has never served, and which
// every later bootstrap must pass too.
func (f *Founding) leavesNotes() bool { return !f.NeverServed || !f.Enlisted }

// announce reports whether the other hosts have stored a note of this bootstrap, with which they can refuse a second
// one. If not, it starts the announcement, whose replies move the bootstrap on.
func (p *proposer) announce() bool {
	s := p.shard
	if p.announcement == nil && p.leavesNotes() && !p.restores() { // The peers of a restore are about to be members.
		a := s.newAnnouncement(&p.Founding)
		if a.proposer, p.announcement = p, a; len(a.awaited) > 0 {
			var err error
			s.env.Background(closureJob{func() { err = s.store.NoteProposal(p.Group) }, func() {
				if err != nil {
					s.config.Logger.Warn("if this host restarts before a group is founded, the next Create needs NeverServed", "group", p.Group, "err", err)
				}
				s.announcements, a.begun = append(s.announcements, a), true
				s.repeatAnnouncement(a)
				p.advance()
			}})
		}
	}
	a := p.announcement
	return a == nil || (a.begun || len(a.awaited) == 0) && len(p.unnoted()) == 0
}

// unnoted returns the hosts that have yet to confirm that they have stored a note of this bootstrap. It skips any that
// a later call of Create has dropped from Peers.
func (p *proposer) unnoted() []backend.HostID {
	if p.announcement == nil || p.NeverServed {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.announcement.awaited), func(host backend.HostID) bool {
		return host != p.shard.host.ID && !slices.Contains(p.Peers, host)
	})
}

// endProposal ends this store's right to repeat a group's bootstrap although other hosts remember the first attempt,
// and then calls then.
func (s *Shard) endProposal(group backend.GroupID, then func()) {
	if !s.store.Proposes(group) {
		then()
		return
	}
	var err error
	s.env.Background(closureJob{func() { err = s.store.EndProposal(group) }, func() {
		if err != nil {
			s.config.Logger.Warn("after a restart, this host may not stop a second founding of a group", "group", group, "err", err)
		}
		then()
	}})
}

func (s *Shard) repeatAnnouncement(a *announcement) {
	for _, host := range slices.Clone(a.awaited) {
		if host == s.host.ID {
			s.noteFounding(a.group, func() { s.takeAnnounced(a.group, a.number, host) })
		} else {
			raft.Found{Kind: a.kind, Done: true}.Pack(s.host.Envelope(host, a.group, a.number))
		}
	}
}

// takeAnnounced handles a host's reply, if it answers one of the shard's announcements.
func (s *Shard) takeAnnounced(group backend.GroupID, number backend.Incarnation, from backend.HostID) {
	if i := slices.IndexFunc(s.announcements, func(a *announcement) bool { return a.group == group && a.number == number }); i >= 0 {
		a := s.announcements[i]
		if a.awaited = slices.DeleteFunc(a.awaited, func(host backend.HostID) bool { return host == from }); len(a.awaited) == 0 {
			s.endAnnouncement(a)
		}
		if a.proposer != nil {
			a.proposer.advance()
		}
	}
}

func (s *Shard) tickAnnouncements() {
	for _, a := range slices.Clone(s.announcements) {
		switch {
		case a.isAwaited() && a.proposer.ended():
			s.endAnnouncement(a)
		case a.isAwaited() || s.host.Now < a.until:
			s.repeatAnnouncement(a)
		default:
			s.config.Logger.Warn("some hosts have not confirmed that they know of a group, and may not stop a second founding of it", "group", a.group, "hosts", a.awaited)
			s.endAnnouncement(a)
		}
	}
}

func (s *Shard) endAnnouncement(a *announcement) {
	s.announcements = slices.DeleteFunc(s.announcements, func(other *announcement) bool { return other == a })
}

// noteFounding stores a note that a group has been bootstrapped, and then calls then. If the note is already being
// written, it does not call then, so the announcer must ask again.
func (s *Shard) noteFounding(group backend.GroupID, then func()) {
	switch {
	case s.store.KnowsFounding(group):
		then()
	case !s.noting[group]:
		s.noting[group] = true
		var err error
		s.env.Background(closureJob{func() { err = s.store.NoteFounding(group) }, func() {
			if delete(s.noting, group); err != nil {
				s.config.Logger.Warn("after a restart, this host will not stop a second founding of a group", "err", err)
			}
			then()
		}})
	}
}
