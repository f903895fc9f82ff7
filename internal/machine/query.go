package machine

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/statemachine"
)

// Query runs one read on the open state machine. If fault is not nil, the application has panicked or has found
// its files damaged, and the machine may not be used any more. Otherwise err is the query's own error.
func (m *Machine) Query(ctx context.Context, q []byte) (result []byte, err, fault error) {
	m.sample.add(q)
	return query(ctx, m.sm, q)
}

// Querier runs reads concurrently with the machine's other work, for a kind of state machine that sets
// ConcurrentQueries. A closed machine has the zero Querier, which must not be used.
type Querier struct {
	sm     statemachine.StateMachine
	layout *sync.RWMutex
	sample *sample
}

// Querier returns a Querier, which is valid until the machine is restored or closed.
func (m *Machine) Querier() Querier { return Querier{m.sm, &m.layout, &m.sample} }

// IsZero reports whether the Querier has no state machine.
func (q Querier) IsZero() bool { return q.sm == nil }

// Query is [Machine.Query] for any goroutine. It waits while the state machine converts its files to a new feature
// level.
func (q Querier) Query(ctx context.Context, data []byte) (result []byte, err, fault error) {
	q.sample.add(data)
	q.layout.RLock()
	defer q.layout.RUnlock()
	return query(ctx, q.sm, data)
}

func query(ctx context.Context, sm statemachine.StateMachine, q []byte) (result []byte, err, fault error) {
	if err := ctx.Err(); err != nil {
		return nil, err, nil // Nobody waits for the result any more.
	}
	fault = guard("Query", func() error {
		if result, err = sm.Query(ctx, q); SpoilsFiles(err) {
			return err
		}
		return nil
	})
	switch {
	case fault != nil:
		return nil, nil, fault
	case err != nil:
		return nil, fmt.Errorf("the query failed: %w", err), nil
	}
	return slices.Clone(result), nil, nil // The result may be a part of the state, and the reader may change what it gets.
}
