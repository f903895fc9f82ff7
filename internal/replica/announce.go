package replica

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// If every founder loses its disk, no replica is left to object to a second founding. So once a group is founded, its proposer tells
// the other hosts that it knows, and each notes that durably. So does the proposer, if it has an anchor, which outlasts its disk.
// A later founding asks those hosts anyway, and is refused if one has such a note.

// announcement tells some hosts that a group has been founded.
type announcement struct {
	group backend.GroupID
	kind  string
	// number tells its answers from those to the founding. A host of an earlier build answers it as a question, and notes nothing.
	number  backend.Incarnation
	awaited []backend.HostID
	until   time.Duration
	done    func()
}

// announce calls done once every host has answered, or has had its time. A caller who says NeverServed has a record of its own.
func (s *Shard) announce(f *Founding, done func()) {
	awaited := slices.DeleteFunc(slices.Clone(f.Peers), func(host backend.HostID) bool { return slices.Contains(f.Founders, host) })
	if s.store.Anchored() {
		awaited = append(awaited, s.host.ID)
	}
	if f.NeverServed || len(awaited) == 0 {
		done()
		return
	}
	a := &announcement{f.Group, f.Kind, backend.NewIncarnation(^f.Random), awaited, s.host.In(raft.AnnounceTime), done}
	s.announcements = append(s.announcements, a)
	s.repeatAnnouncement(a)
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

// takeAnnounced takes a host's answer, if that is to an announcement.
func (s *Shard) takeAnnounced(group backend.GroupID, number backend.Incarnation, from backend.HostID) {
	if i := slices.IndexFunc(s.announcements, func(a *announcement) bool { return a.group == group && a.number == number }); i >= 0 {
		a := s.announcements[i]
		if a.awaited = slices.DeleteFunc(a.awaited, func(host backend.HostID) bool { return host == from }); len(a.awaited) == 0 {
			s.endAnnouncement(a)
		}
	}
}

func (s *Shard) tickAnnouncements() {
	for _, a := range slices.Clone(s.announcements) {
		if s.host.Now < a.until {
			s.repeatAnnouncement(a)
			continue
		}
		s.config.Logger.Warn("some hosts have not confirmed that they know of a group, and may not stop a second founding of it", "group", a.group, "hosts", a.awaited)
		s.endAnnouncement(a)
	}
}

func (s *Shard) endAnnouncement(a *announcement) {
	s.announcements = slices.DeleteFunc(s.announcements, func(other *announcement) bool { return other == a })
	a.done()
}

// noteFounding calls then once the store has the note. It does not if the note is being written already, so the announcer must ask again.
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
