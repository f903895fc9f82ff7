package machine

import "github.com/afloat-raft/afloat/statemachine"

// A fork is a Machine that belongs to no replica. It applies a copy of a group's log, to show what the application
// would do, for example at a higher feature level.

// Divert makes the machine call apply instead of the state machine's Apply. It is only for a machine that replays a
// copy of a log outside any replica (a fork).
func (m *Machine) Divert(apply func(statemachine.StateMachine, []*statemachine.Command) error) {
	m.diverted = apply
}

// Raise acts as if the last applied entry had activated an application feature level. It is only for a machine that
// replays a copy of a log outside any replica (a fork).
func (m *Machine) Raise(level uint16) error {
	m.levels.Active.App = max(m.levels.Active.App, level)
	if m.levels.Pending = m.levels.Pending.Join(m.levels.Active); m.kind.Sync == nil {
		return nil
	}
	_, err := m.sync()
	return err
}

func (m *Machine) callApply(batch []*statemachine.Command) error {
	if m.diverted != nil {
		return m.diverted(m.sm, batch)
	}
	return m.sm.Apply(batch)
}
