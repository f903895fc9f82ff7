package faulty

import (
	"io"
	"time"

	"github.com/afloat-raft/afloat"
)

// slowKinds returns kinds whose state machines take as long as they are told to.
func (s *standing) slowKinds(kinds []afloat.Kind) (slow []afloat.Kind) {
	for _, kind := range kinds {
		create := kind.New
		kind.New = func(group afloat.GroupID) afloat.StateMachine { return slowMachine{create(group), s} }
		slow = append(slow, kind)
	}
	return slow
}

type slowMachine struct {
	afloat.StateMachine
	orders *standing
}

func (m slowMachine) Apply(batch []*afloat.Command) error {
	for range batch {
		m.orders.wait(func(o *Orders) time.Duration { return o.SlowApply })
	}
	return m.StateMachine.Apply(batch)
}

func (m slowMachine) Restore(at afloat.Point, r io.Reader) error {
	m.orders.wait(func(o *Orders) time.Duration { return o.SlowRestore })
	return m.StateMachine.Restore(at, r)
}

// wait sleeps for as long as the orders say. New orders can cut that short.
func (s *standing) wait(length func(*Orders) time.Duration) {
	for began := time.Now(); time.Since(began) < length(s.Load()); {
		time.Sleep(Lag)
	}
}
