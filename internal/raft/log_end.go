package raft

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/status"
)

// LastPosition returns the end of the log, which need not be committed or synced.
func (n *Node) LastPosition() backend.Position { return n.log.lastPosition() }

// LogEnd describes the end of the log, and the voters that the log has there. It changes nothing.
func (n *Node) LogEnd() status.LogEnd {
	end := status.LogEnd{
		Group: n.group, Incarnation: n.incarnation, First: n.First(), Last: n.log.lastPosition(),
		Leads: n.Leads(), Proven: n.Standing() == backend.Proven, Seat: n.ticket.Began, Voters: make([]status.Seated, 0, len(n.members)),
	}
	for _, m := range n.members {
		if m.Role == backend.Learner {
			continue
		}
		voter := status.Seated{Host: m.Host, Role: m.Role}
		if seat := n.seat(m.Host); seat != nil {
			voter.Seat = seat.Began
		}
		end.Voters = append(end.Voters, voter)
	}
	return end
}
