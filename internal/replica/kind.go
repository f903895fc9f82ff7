package replica

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/statemachine"
)

// The application's side is declared, and documented, in package statemachine.
type (
	StateMachine = statemachine.StateMachine
	Command      = statemachine.Command
	Point        = statemachine.Point
	Result       = statemachine.Result
	Kind         = statemachine.Kind
)

// These types describe a write to a shard. Package machine documents them.
type (
	Request   = machine.Request
	RequestID = machine.RequestID
)

// Supports returns the highest feature level that a release can read for a kind.
func Supports(protocol uint16, kinds []Kind, name string) backend.Level {
	level := backend.Level{Protocol: protocol, App: 1}
	if k := findKind(kinds, name); k != nil {
		level.App = max(1, k.Level)
	}
	return level
}

func findKind(kinds []Kind, name string) *Kind {
	for i := range kinds {
		if kinds[i].Name == name {
			return &kinds[i]
		}
	}
	return nil
}

func (s *Shard) newMachine(kind string, group backend.GroupID, incarnation backend.Incarnation) *machine.Machine {
	history := machine.History{Cluster: s.store.ClusterID(), Group: group, Incarnation: incarnation}
	m := machine.New(findKind(s.config.Kinds, kind), history, &s.host.Limits, s.config.Logger)
	m.KeepResults(s.exactResults())
	return m
}
