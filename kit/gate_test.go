package kit

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/switches"
)

func TestAClientAndAConsumerCanDoOnlyWhatTheirCertificatesAllow(t *testing.T) {
	h := startHosts(t, 3, 2)
	slots := route.Map{Founded: 2}
	write := func(entry []byte) func(*Client) error {
		return func(c *Client) error { return errorOf(c.groups.Write(h.ctx, 2, afloat.Request{Command: entry})) }
	}
	follow := func(name string) func(*Client) error {
		return func(c *Client) error {
			err := h.events.Follow(h.ctx, c, name, func([]Event[int]) error { return context.Canceled })
			if errors.Is(err, context.Canceled) {
				return h.events.Drop(h.ctx, c, name)
			}
			return err
		}
	}
	calls := []struct {
		what string
		may  certs.Role
		call func(*Client) error
	}{
		{"a command", certs.Client, func(c *Client) error { return errorOf(h.run.Do(h.ctx, c, "key", "1", []Step{{"publish", "", 1}})) }},
		{"a query", certs.Client, func(c *Client) error { return errorOf(h.show.Ask(h.ctx, c, "key", struct{}{})) }},
		{"its own feed", certs.Consumer, follow("ada")},
		{"a name beneath its own", certs.Consumer, follow("ada/copy")},
		{"a cut", certs.Consumer, func(c *Client) error {
			cut, err := c.Cut(h.ctx)
			if err != nil {
				return err
			}
			h.balance(t, cut)
			return errors.Join(h.events.Seek(h.ctx, cut, "ada/cut"), cut.Close())
		}},
		{"another's feed", "", follow("adam")},
		{"another's cursor", "", write(state.Seek(slots, "events", "adam", state.Place{}))},
		{"another's request id", "", func(c *Client) error {
			id := afloat.RequestID{Client: state.WriterOf("events", "adam"), Seq: math.MaxUint64}
			return errorOf(c.groups.Do(h.ctx, 2, afloat.Request{ID: id, Command: state.Queued(slots)}))
		}},
		{"a cut that has not begun", "", write(state.Cut(slots, math.MaxUint64))},
		{"another number of groups", "", write(state.NewCut(route.Map{Founded: 3}))},
		{"a feed's size", "", func(c *Client) error { return h.events.Retain(h.ctx, c, 1) }},
		{"a message", "", write(state.Deliver(slots, 0, state.SlotSet{}, nil, true))},
		{"a migration", "", write(state.Migrate(slots, []string{"none"}))},
		{"a switch", "", write(state.SetSwitch(slots, "any", switches.Setting{Version: 1}))},
		{"a move", "", func(c *Client) error { return errorOf(c.Move(h.ctx, move.Move{From: 1, To: 2})) }},
		{"a backup", "", func(c *Client) error {
			return c.admin.Call(h.ctx, h.cluster.Hosts[0], newsWait, "/v1/backup/group", struct{}{}, nil)
		}},
		{"a drain", "", func(c *Client) error {
			return c.admin.Call(h.ctx, h.cluster.Hosts[0], newsWait, "/v1/drain", struct{}{}, nil)
		}},
		{"a host's report", "", func(c *Client) error { return errorOf(c.admin.Report(h.ctx, 1)) }},
	}
	for _, role := range []certs.Role{certs.Client, certs.Consumer, certs.Viewer} {
		client := h.dialAs(role, "ada")
		for _, c := range calls {
			if role == certs.Viewer && c.what == "a host's report" {
				continue
			}
			if err := c.call(client); role == c.may && err != nil || role != c.may && !errors.Is(err, fleet.ErrDenied) {
				t.Errorf("with a %s's certificate, %s gives %v", role, c.what, err)
			}
		}
	}
}

func TestAClientsCertificateIsGoodForTheLargestCommand(t *testing.T) {
	h := startHosts(t, 3, 1)
	check(t, errorOf(h.run.Do(h.ctx, h.shop, "key", "1", []Step{{Name: strings.Repeat("x", MaxCallBytes-100)}})))
}

func errorOf[T any](_ T, err error) error { return err }
