// Package upgrade shows how an application adds a command to a running cluster.
//
// The first version of the account takes deposits. The second also pays
// interest, which an old replica would not understand, so that command is put
// behind application level 2. The test rehearses the whole upgrade.
package upgrade

import (
	"context"
	"fmt"
	"io"

	"github.com/afloat-raft/afloat"
)

// Version1 is the state machine as it first shipped.
var Version1 = afloat.Kind{Name: "account", Level: 1, New: func(afloat.GroupID) afloat.StateMachine { return &account{} }}

// Version2 has the same name and a higher level. At level 1 it must apply
// commands, and write snapshots, exactly as Version1 does.
var Version2 = afloat.Kind{Name: "account", Level: 2, New: func(afloat.GroupID) afloat.StateMachine { return &savings{} }}

// Deposit works with either version.
func Deposit(ctx context.Context, g *afloat.Group, cents int64) error {
	_, err := g.NewSession().Propose(ctx, fmt.Append(nil, "deposit ", cents))
	return err
}

// PayInterest fails with afloat.ErrLevel, and does nothing, until the group is at level 2.
func PayInterest(ctx context.Context, g *afloat.Group, percent int64) error {
	_, err := g.NewSession().Do(ctx, afloat.Request{Command: fmt.Append(nil, "interest ", percent), Level: 2})
	return err
}

type account struct{ cents int64 }

func (a *account) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		if verb, n := parse(cmd.Data); verb == "deposit" {
			a.cents += n
		}
	}
	return nil
}

func (a *account) Query(context.Context, []byte) ([]byte, error) {
	return fmt.Append(nil, a.cents), nil
}

func (a *account) Snapshot(afloat.Point) func(io.Writer) error {
	cents := a.cents
	return func(w io.Writer) error {
		_, err := fmt.Fprint(w, cents)
		return err
	}
}

func (a *account) Restore(_ afloat.Point, r io.Reader) error {
	_, err := fmt.Fscan(r, &a.cents)
	return err
}

type savings struct{ account }

func (s *savings) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		switch verb, n := parse(cmd.Data); {
		case verb == "deposit":
			s.cents += n
		case verb == "interest" && cmd.Level >= 2: // new behaviour depends on the level in the log, never on the version that runs
			s.cents += s.cents * n / 100
		}
	}
	return nil
}

func parse(command []byte) (verb string, n int64) {
	if _, err := fmt.Sscan(string(command), &verb, &n); err != nil {
		return "", 0
	}
	return verb, n
}
