package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// This file keeps clients' requests from a group: briefly, while a backup fixes its moment, or for good, once another
// cluster has taken this one's place.

// ErrHoldBroken means that a write may have got past a hold.
var ErrHoldBroken = errors.New("the hold on writes has ended early, or the leader has changed")

// writeHold has the writes that have reached the leaders of some groups since the hold began.
type writeHold struct {
	id     uint64
	groups map[backend.GroupID]*heldGroup
	bytes  int
}

type heldGroup struct {
	replica *replica
	term    uint64
	writes  []*Proposal
}

// HoldWrites makes each replica that leads a group of one of the kinds put aside the writes that reach it from now on,
// except unhindered ones. It ends any earlier hold, and returns the kind of each group that it holds.
func (s *Shard) HoldWrites(id uint64, kinds []string) map[backend.GroupID]string {
	s.EndHold(s.hold.id)
	s.hold = writeHold{id: id, groups: map[backend.GroupID]*heldGroup{}}
	held := map[backend.GroupID]string{}
	for _, r := range s.ordered {
		if r.alive() && r.node.Leads() && slices.Contains(kinds, r.kind) {
			s.hold.groups[r.group], held[r.group] = &heldGroup{replica: r, term: r.node.Term()}, r.kind
		}
	}
	return held
}

// ReleaseWrites admits a group's held writes, and returns the term in which its replica led when the hold began.
func (s *Shard) ReleaseWrites(id uint64, group backend.GroupID) (term uint64, _ error) {
	held := s.hold.groups[group]
	if held == nil || s.hold.id != id {
		return 0, ErrHoldBroken
	}
	delete(s.hold.groups, group)
	for _, p := range held.writes {
		s.hold.bytes -= p.Bytes()
		if r, _ := s.find(group); r == held.replica {
			r.admit(p)
		} else {
			p.fail(ErrUnavailable)
		}
	}
	return held.term, nil
}

// EndHold releases every group that the hold with that id still has.
func (s *Shard) EndHold(id uint64) {
	for _, group := range slices.Sorted(maps.Keys(s.hold.groups)) {
		_, _ = s.ReleaseWrites(id, group) // It does nothing for another hold.
	}
}

// hinders refuses a write or puts it aside, if its group takes none at present. It reports whether it has.
func (r *replica) hinders(p *Proposal) bool {
	s := r.shard
	if p.Unhindered {
		return false
	}
	if err := s.config.Gate.refusalOf(r.group); err != nil {
		p.fail(err)
		return true
	}
	held := s.hold.groups[r.group]
	switch {
	case held == nil:
		return false
	case s.hold.bytes > s.config.MaxPendingBytes:
		p.fail(ErrBusy)
	default:
		held.writes, s.hold.bytes = append(held.writes, p), s.hold.bytes+p.Bytes()
	}
	return true
}

// standingRefusal is the error with which a host answers all requests, except those to one group.
type standingRefusal struct {
	err    error
	except backend.GroupID
	// informed are the peers that are known to refuse too.
	informed map[backend.HostID]bool
}

// Refuse makes the host refuse the writes and reads of every group but one, for the reason why. "" ends that.
func (g *Gate) Refuse(why string, except backend.GroupID, informed []backend.HostID) {
	if why == "" {
		g.refusal.Store(nil)
		return
	}
	r := &standingRefusal{&outcome{fmt.Sprintf("%s (%v)", why, ErrNotApplied), []error{ErrUnavailable}}, except, map[backend.HostID]bool{}}
	for _, peer := range informed {
		r.informed[peer] = true
	}
	g.refusal.Store(r)
}

// ignores reports whether a peer's message to a group must be dropped. A peer that does not refuse yet would otherwise
// lead with this host's votes and acknowledgements, and answer clients.
func (g *Gate) ignores(peer backend.HostID, group backend.GroupID) bool {
	if g == nil {
		return false
	}
	r := g.refusal.Load()
	return r != nil && r.except != group && !r.informed[peer]
}

func (g *Gate) refusalOf(group backend.GroupID) error {
	if g == nil {
		return nil
	}
	if r := g.refusal.Load(); r != nil && r.except != group {
		return r.err
	}
	return nil
}
