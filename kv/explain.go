package kv

import (
	"cmp"
	"fmt"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/statemachine"
)

// rules are the names of the writes that a client can send.
var rules = []string{"SET", "DEL", "INCRBY", "MSET"}

// explain applies a command, and describes it and its result, so that the results of two builds or application levels
// can be compared. It does not describe a step of a slot move, since replicas need not agree on that result.
func explain(sm afloat.StateMachine, c *afloat.Command, n statemachine.Narrator) error {
	op, args := command.Split(c.Data, nil)
	if len(args) == 0 || c.Requests != nil {
		return sm.Apply([]*afloat.Command{c})
	}
	n.Begin(cmp.Or(command.Name(op), "malformed"), string(args[0]), fmt.Sprintf("%.100q", args[1:]))
	err := sm.Apply([]*afloat.Command{c})
	if err == nil {
		n.End(statemachine.Outcome{Result: fmt.Sprintf("%q", c.Result)})
	}
	return err
}
