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

// explain names a command for a rehearsal.
func explain(sm afloat.StateMachine, c *afloat.Command, _ uint16) ([]statemachine.Step, error) {
	op, args := command.Split(c.Data, nil)
	step := statemachine.Step{Rule: "MOVE"}
	if c.Requests == nil {
		step.Rule, step.Input = cmp.Or(command.Name(op), "malformed"), fmt.Sprintf("%.100q", args)
	}
	err := sm.Apply([]*afloat.Command{c})
	if c.Requests == nil { // Replicas need not agree on the result of a step of a move.
		step.Result = fmt.Sprintf("%q", c.Result)
	}
	return []statemachine.Step{step}, err
}
