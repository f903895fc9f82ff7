package backendtest_test

import (
	"errors"
	"fmt"
	"log"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/backend/flat"
)

// This is all that a backend's own test needs. Small segments make it rotate and reclaim often.
func ExampleRun() {
	_ = func(t *testing.T) { // name it TestContract
		backendtest.Run(t, backendtest.Suite{Driver: flat.Driver(flat.SegmentBytes(16 << 10))})
	}
}

// The model answers any question about what a backend must do: here, that a cut comes before an append.
func ExampleMemory() {
	model := backendtest.NewMemory()
	entry := func(index, term uint64) backend.Entry {
		return backend.Entry{Index: index, Term: term, Kind: backend.EntryCommand, Level: backend.FirstLevel}
	}
	if err := model.Apply(backend.Batch{Sequence: 1, Updates: []backend.Update{
		{Group: 7, State: &backend.State{Group: 7}, Entries: []backend.Entry{entry(1, 1), entry(2, 1), entry(3, 1)}},
		{Group: 7, Cut: 2, Entries: []backend.Entry{entry(2, 2)}},
	}}); err != nil {
		log.Fatal(err)
	}

	entries, _ := model.Entries(7, 1, 2, 1<<20)
	for _, e := range entries {
		fmt.Println("entry", e.Index, "is of term", e.Term)
	}
	_, err := model.Entries(7, 3, 3, 1<<20)
	fmt.Println("entry 3 is gone:", errors.Is(err, backend.ErrNotFound))
	// Output:
	// entry 1 is of term 1
	// entry 2 is of term 2
	// entry 3 is gone: true
}
