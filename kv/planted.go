//go:build afloat_faulty

package kv

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
)

// A build with the tag afloat_faulty computes wrong answers on purpose, so that the demo and the tests can show a rollout catching that.
// The tag gains nothing else, and no program that ships has it. See journal/design/probation.md.
//
// The end of the program's file name chooses the fault:
//
//	-result    INCRBY stores the right sum, and answers 0.
//	-rare      DEL says that it has deleted a key, and keeps it.
//	-snapshot  A snapshot lacks the key "limit".
//	-level     INCRBY divides by zero, but only from application level 2 on.
//	otherwise  INCRBY takes a fee of 1.
type faultyMachine struct {
	*machine
	fault string
}

func withPlantedFault(m *machine) afloat.StateMachine {
	name := filepath.Base(os.Args[0])
	return faultyMachine{m, name[strings.LastIndex(name, "-")+1:]}
}

func (m faultyMachine) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		op, args := command.Split(cmd.Data, nil)
		if m.fault == "level" {
			if op == command.IncrBy && cmd.Level >= 2 {
				_ = len(args[1]) / (len(args) - 2)
			}
			cmd.Result = m.apply(*cmd)
			continue
		}
		if m.fault == "rare" && op == command.Del {
			cmd.Result = []byte(":1\r\n")
			continue
		}
		switch cmd.Result = m.apply(*cmd); {
		case op != command.IncrBy || cmd.Result[0] != ':' || m.fault == "rare" || m.fault == "snapshot":
		case m.fault == "result":
			cmd.Result = []byte(":0\r\n")
		default:
			cmd.Result = m.incrBy(args[0], []byte("-1"))
		}
	}
	return nil
}

func (m faultyMachine) Snapshot(at afloat.Point) func(io.Writer) error {
	write := m.machine.Snapshot(at)
	if m.fault != "snapshot" {
		return write
	}
	return func(w io.Writer) error {
		var whole bytes.Buffer
		var lacking machine
		if err := cmp.Or(write(&whole), lacking.Restore(at, &whole)); err != nil {
			return err
		}
		lacking.table.delete([]byte("limit"))
		return lacking.Snapshot(at)(w)
	}
}
