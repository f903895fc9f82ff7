package replay

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/fork"
	"github.com/afloat-raft/afloat/statemachine"
)

// A program that imports this package is assumed to handle [Argument], so its host may start it for a rehearsal. A test
// binary is not, unless its TestMain calls [Main], because it would run its tests again.
func init() { fork.Linked.Store(!testing.Testing()) } //nolint:gochecknoinits // Programs that call only Serve do so too late for their host to see.

// Scratch opens a throwaway instance of a kind of state machine. Its files, if it has any, go to the empty folder dir.
// The closer may be nil.
type Scratch func(dir string) (statemachine.Kind, io.Closer, error)

// Main lets a program take part in rehearsals and in `afloat replay`. Call it first in main.
// If the program was started with [Argument], it serves the kinds and ends the process. Otherwise it returns at once.
func Main(kinds ...Scratch) {
	if fork.Linked.Store(true); len(os.Args) != 2 || os.Args[1] != Argument {
		return
	}
	if err := serveScratch(kinds); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// InMemory is the [Scratch] of a kind that keeps no files.
func InMemory(kind statemachine.Kind) Scratch {
	return func(string) (statemachine.Kind, io.Closer, error) { return kind, nil, nil }
}

func serveScratch(scratches []Scratch) (err error) {
	draft, err := disk.NewDraft(os.TempDir(), "afloat-scratch-")
	if err != nil {
		return err
	}
	defer draft.Close()
	var kinds []statemachine.Kind
	for _, open := range scratches {
		dir, dirErr := os.MkdirTemp(draft.Path, "")
		if dirErr != nil {
			return dirErr
		}
		kind, closer, openErr := open(dir)
		if openErr != nil {
			return openErr
		}
		if kinds = append(kinds, kind); closer != nil {
			defer func() { err = errors.Join(err, closer.Close()) }()
		}
	}
	replies := os.Stdout
	os.Stdout = os.Stderr // What a state machine prints must not come between the replies.
	return Serve(kinds, os.Stdin, replies)
}
