package pebble

import (
	"bytes"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

func TestReplacingTheTablesOfStatesLosesNothingWhereverThePowerFails(t *testing.T) {
	l, sim := simLogs(t, small)
	b := l.Backend.(*instance)
	check(t, l.churn(30), b.Flush(), l.churn(3))
	var want bytes.Buffer
	check(t, backend.Export(&want, b))

	var mu sync.Mutex
	var wrecks []*disk.Sim
	sim.SetFault(func(op disk.Op) error {
		if op.Kind.Changes() {
			mu.Lock()
			defer mu.Unlock()
			wrecks = append(wrecks, sim.Clone())
		}
		return nil
	})
	check(t, b.write(b.replaceStates))
	sim.SetFault(nil)
	mu.Lock()
	all := append([]*disk.Sim{}, wrecks...)
	mu.Unlock() // a call of Pebble's background work may still be in the hook
	for step, wreck := range append(all, sim.Clone()) {
		wreck.SetFault(nil)
		wreck.PowerLoss()
		var got bytes.Buffer
		again, err := openSim(wreck)
		if err != nil {
			t.Fatalf("step %d: %v", step, err)
		}
		if check(t, backend.Export(&got, again), again.Close()); !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Fatalf("step %d: it holds something else", step)
		}
	}
	check(t, l.churn(200))
	l.readAll()
}

func TestTheTablesOfStatesCanBeReplacedBesideWritesAndSweeps(t *testing.T) {
	l, sim := simLogs(t, small)
	b, churned := l.Backend.(*instance), make(chan error, 1)
	check(t, l.churn(1))
	go func() { churned <- l.churn(300) }()
	for len(churned) == 0 {
		_, _, err := b.Renew()
		check(t, err, b.write(b.replaceStates))
	}
	check(t, <-churned, l.Close())
	sim.PowerLoss()
	l.Backend = must(openSim(sim))
	l.readAll()
}
