// This file takes the place of cmd/afloat/faults_none.go, to build a release with a bug. The program takes its release's name
// from that of its file. As v2 it fails at a command that contains "fails", and never returns from one that contains "hangs".
package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat"
)

type faultHooks struct{}

func (*faultHooks) declare(*pflag.FlagSet) {}

func (*faultHooks) attach(c *afloat.Config) error {
	if c.Release.Name = filepath.Base(os.Args[0]); c.Release.Name == "v2" {
		create := c.Kinds[0].New
		c.Kinds[0].New = func(group afloat.GroupID) afloat.StateMachine { return faultyMachine{create(group)} }
	}
	return nil
}

type faultyMachine struct{ afloat.StateMachine }

func (m faultyMachine) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		if bytes.Contains(cmd.Data, []byte("fails")) {
			return errors.New("a bug in the new release")
		}
		if bytes.Contains(cmd.Data, []byte("hangs")) {
			select {}
		}
	}
	return m.StateMachine.Apply(batch)
}
