package kv

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// Mover is one host's part in moving slots between a fleet's groups. It carries out the moves of the groups that the host leads,
// and learns where slots have gone: from the host's own replicas, and from the other hosts.
//
// Register [Mover.Kind], make [Mover.SetLeads] the host's event Leads, set [ServerOptions.Mover], give the fleet [SlotsVersion] and [Mover.Closures], and call [Mover.Run].
// Every host of a fleet must do so before [NewGrowth] is used on it.
type Mover struct {
	mover *move.Mover
	// bases has the [afloat.Command].Base of each group on this host for which that is not 0.
	bases sync.Map // afloat.GroupID to uint64
	agent atomic.Pointer[fleet.Agent]
	moves *moveLog
}

// NewMover returns a mover for a host that is yet to start.
func NewMover(log *slog.Logger) *Mover {
	return &Mover{mover: move.NewMover(log), moves: newMoveLog()}
}

// Kind is [Kind], for state machines that report to the mover.
func (m *Mover) Kind(level uint16) afloat.Kind { return kind(level, m) }

// SetLeads records whether this host leads a group. Use it as [afloat.Events.Leads]. It does not block.
func (m *Mover) SetLeads(group afloat.GroupID, leads bool) { m.mover.SetLeads(group, leads) }

// Closures returns the value for [fleet.Options].Closures. Through it, operators see and reopen the slots that a group
// has stopped serving because a forced recovery may have lost their keys.
func (m *Mover) Closures() fleet.Closures { return m.mover }

// Run adds the endpoints of moves to the host's admin port, and works until ctx ends.
func (m *Mover) Run(ctx context.Context, agent *fleet.Agent) {
	m.agent.Store(agent)
	agent.Mount("POST "+movesEndpoint, fleet.HostsToo, m.moves)
	var gossiping sync.WaitGroup
	for _, g := range newGossips(m.moves, agent.Self().ID, agent.Directory, agent.Client().Call) {
		gossiping.Go(func() { g.run(ctx) })
	}
	m.mover.Run(ctx, movingGroups{route.Serve(agent, admitMoves)})
	gossiping.Wait()
}

// doubt returns the state of moves for a group's snapshot in a forced recovery. Normally that makes the group ask all
// others which slots are its own before it serves ([move.Doubt]). But if no group was ever added to the fleet, no slot
// has moved, and the group need not wait. The host's copy of the fleet's directory is current, because the host has
// just read it to check the operator's order for the recovery.
func (m *Mover) doubt(moves []byte) []byte {
	var dir *fleet.Directory
	if agent := m.agent.Load(); agent != nil {
		dir = agent.Directory()
	}
	if dir == nil || !allowsMoves(dir) {
		return moves
	}
	if founded := len(dir.InitialGroups()); moves != nil || len(move.GroupsIn(dir)) > founded {
		return move.Doubt(moves, founded)
	}
	return nil
}

func allowsMoves(dir *fleet.Directory) bool {
	return dir.Commit != nil && dir.Commit.Levels[KindName].App >= LevelMove
}

func admitMoves(entry []byte) error {
	if len(entry) == 0 || entry[0] != command.Move {
		return errors.New("the admin port takes only the steps of moves; write keys on the client port")
	}
	return nil
}

func (m *Mover) report(group afloat.GroupID, r *move.Replica, base uint64) {
	if base == 0 {
		m.bases.Delete(group)
	} else {
		m.bases.Store(group, base)
	}
	m.moves.learn(r.State().Moves)
	m.mover.Report(r)
}

// after turns a group's log index into the value for [afloat.RequestID].After. It adds the group's offset, which is not
// 0 once request ids have moved in from another group.
func (m *Mover) after(group afloat.GroupID, index uint64) uint64 {
	if base, found := m.bases.Load(group); found && index != 0 {
		return index + base.(uint64) //nolint:forcetypeassert // nothing else is stored
	}
	return index
}

// NewGrowth returns a [move.Growth], which spreads a fleet's slots over more groups. Below [LevelMove] it fails with
// [afloat.ErrLevel].
func NewGrowth(ctx context.Context, admin *fleet.Client) (move.Growth, error) {
	dir, err := admin.Directory(ctx)
	switch {
	case err != nil:
		return move.Growth{}, err
	case dir.Kind != KindName:
		return move.Growth{}, fmt.Errorf("the fleet's groups are of kind %q, and not the reference service's: %w", dir.Kind, afloat.ErrInvalid)
	case !allowsMoves(dir):
		return move.Growth{}, fmt.Errorf("slots move only from application level %d on; roll every host to this build, and run `afloat rollout commit`: %w", LevelMove, afloat.ErrLevel)
	}
	groups, err := route.Dial(ctx, admin)
	return move.Growth{Operator: move.Operator{Groups: grownGroups{movingGroups{groups}}, Founded: len(dir.InitialGroups())}, Fleet: admin}, err
}

// SlotsVersion is the service's [fleet.Version]. With it, a backup that overlaps a move has each slot exactly once.
func SlotsVersion(ctx context.Context, group *afloat.Group) (uint64, error) {
	result, err := group.Do(ctx, readMoves)
	if errors.Is(err, afloat.ErrLevel) {
		return 0, nil
	}
	s, malformed := move.Decode(result.Data)
	return s.Version, errors.Join(err, malformed)
}

// readMoves is the request that reads a group's [move.State]. It is a write, because the machine takes every query for
// a key. Frees is set so that a full disk does not prevent it.
var readMoves = afloat.Request{Command: []byte{command.Move}, Level: LevelMove, Frees: true}

// movingGroups implements [move.Groups].
type movingGroups struct{ *route.Client }

func (g movingGroups) Step(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	req.Command, req.Level = append([]byte{command.Move}, req.Command...), max(req.Level, LevelMove)
	return g.Write(ctx, group, req)
}

// grownGroups refuses to begin a move in a fleet that has only its initial groups. So after a forced recovery,
// [Mover.doubt] can assume that no slot has moved in such a fleet.
type grownGroups struct{ movingGroups }

func (g grownGroups) Step(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	all, groupsErr := g.Groups(ctx)
	slots, err := g.Map(ctx)
	if err = errors.Join(groupsErr, err); err != nil {
		return nil, err
	} else if len(all) <= slots.Founded {
		return nil, fmt.Errorf("the reference service moves slots only once a group has been added: %w", afloat.ErrInvalid)
	}
	return g.movingGroups.Step(ctx, group, req)
}

func (g movingGroups) State(ctx context.Context, group afloat.GroupID) ([]byte, error) {
	return g.Write(ctx, group, readMoves)
}
