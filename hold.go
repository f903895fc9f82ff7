package afloat

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/afloat-raft/afloat/internal/replica"
)

// WriteHold is a short period in which the groups that a host leads append no write that has newly arrived. It is the
// means of having groups capture their states at one moment, as package fleet does for a backup.
//
// Hold every group's leader. Then commit, on each leader and with an [Unhindered] context, the command that captures
// its state, and release it. If every release succeeds, the captures have all that was committed before the last hold
// began, and no write that was sent after that.
type WriteHold struct {
	// Kinds has the kind of each group that is held.
	Kinds map[GroupID]string

	host *Host
	id   uint64
}

// HoldWrites holds the groups of the given kinds that this host leads, for at most limit. It ends any earlier hold.
func (h *Host) HoldWrites(ctx context.Context, limit time.Duration, kinds ...string) (*WriteHold, error) {
	w := &WriteHold{Kinds: map[GroupID]string{}, host: h, id: rand.Uint64()}
	defer time.AfterFunc(limit, w.End) // It must follow the calls below, or it could end nothing.
	for _, l := range h.loops {
		held, err := ask(ctx, l, func(s *replica.Shard) (map[GroupID]string, error) { return s.HoldWrites(w.id, kinds), nil })
		if err != nil {
			return nil, err
		}
		maps.Copy(w.Kinds, held)
	}
	return w, nil
}

// Release lets a group's writes go on. It then fails unless the group was held until now, and this host has been its
// only leader since the hold began.
func (w *WriteHold) Release(ctx context.Context, group GroupID) error {
	g := w.host.Group(group)
	began, err := ask(ctx, g.loop, func(s *replica.Shard) (uint64, error) { return s.ReleaseWrites(w.id, group) })
	var term uint64
	if err == nil {
		term, err = g.ConfirmLeadership(ctx, 0)
	}
	if err == nil && term != began {
		err = replica.ErrHoldBroken
	}
	if err != nil {
		return fmt.Errorf("afloat: group %d: %w", group, err)
	}
	return nil
}

// End lets the writes of all groups go on.
func (w *WriteHold) End() {
	for _, l := range w.host.loops {
		l.post(func() { l.shard.EndHold(w.id) })
	}
}

// Refusal keeps a host from serving any group but one. It refuses their writes and reads, also those that other hosts
// forward to it, with an error that matches [ErrUnavailable]. The zero value refuses nothing.
type Refusal struct {
	// Why is the text of the error.
	Why    string
	Except GroupID
	// Informed are the peers that are known to refuse too. Replication and backups go on among those. The host ignores
	// any other peer in those groups, so that none can gather a quorum with its help.
	Informed []HostID
}

// RefuseRequests replaces [Config.Refusal].
func (h *Host) RefuseRequests(r Refusal) { h.gate.Refuse(r.Why, r.Except, r.Informed) }

type unhinderedKey struct{}

// Unhindered returns a context with which [Group.Do] and [Group.Read] pass this host's [WriteHold] and
// [Host.RefuseRequests]. A write must be made on its group's leader, since a forwarded one does not pass.
func Unhindered(ctx context.Context) context.Context {
	return context.WithValue(ctx, unhinderedKey{}, true)
}

func isUnhindered(ctx context.Context) bool { return ctx.Value(unhinderedKey{}) != nil }
