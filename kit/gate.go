package kit

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

// gate authorises the requests that are made with a client's or a consumer's certificate. docs/operating/security.md
// has the rules.
type gate struct {
	// groups is nil until the host has started.
	groups atomic.Pointer[route.Client]
	// begun is the number of a cross-group snapshot that is known to have begun. Group 1 assigns those numbers.
	begun atomic.Uint64
}

// permit implements [route.Permit].
func (g *gate) permit(ctx context.Context, caller certs.Identity, write *afloat.Request, query []byte) error {
	groups := g.groups.Load()
	if groups == nil {
		return afloat.ErrUnavailable
	}
	slots, err := groups.Map(ctx)
	if err != nil {
		return err
	}
	if write != nil {
		query = write.Command
	}
	switch p := state.PurposeOf(query); {
	case p.Founded != uint64(slots.Founded) || p.Use == state.Operating:
		return fmt.Errorf("%w: this needs the operator's certificate, not that of %s", fleet.ErrDenied, caller)
	case write != nil && !p.MayUse(write.ID.Client):
		return fmt.Errorf("%w: that request id is for a cursor, and not for this request of %s", fleet.ErrDenied, caller)
	case p.Use == state.Surveying:
		return nil
	case p.Use == state.Calling && (caller.Role != certs.Client || write != nil && write.Frees):
		return fmt.Errorf("%w: commands and queries need a client's certificate, not that of %s", fleet.ErrDenied, caller)
	case p.Use != state.Calling && caller.Role != certs.Consumer:
		return fmt.Errorf("%w: feeds and cuts need a consumer's certificate, not that of %s", fleet.ErrDenied, caller)
	case p.Use == state.Following && p.Consumer != caller.Name && !strings.HasPrefix(p.Consumer, caller.Name+"/"):
		return fmt.Errorf("%w: the certificate of %s may follow only as %q, or under a name that begins %q", fleet.ErrDenied, caller, caller.Name, caller.Name+"/")
	case p.Passes > g.begun.Load():
		// Only a consistent cut that has begun may be captured. A group that captured a future cut now would give an
		// old state to the backup that later gets that number.
		last, err := state.Number(groups.Read(ctx, 1, state.LastCut(slots)))
		if g.begun.Store(last); err == nil && p.Passes > last {
			err = fmt.Errorf("%w: cut %d has not begun", fleet.ErrDenied, p.Passes)
		}
		return err
	}
	return nil
}
