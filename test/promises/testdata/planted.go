// This file is laid over cmd/afloat in the rig's own build of the new release. No program that ships has it.
package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/afloat-raft/afloat"
)

// plant plants the fault, unless MENDED_RELEASE names this as the release without it.
func plant(c afloat.Config) afloat.Config {
	mended := os.Getenv("MENDED_RELEASE")
	if c.Release.Name = cmp.Or(mended, c.Release.Name); mended == "" {
		sound, host := c.Kinds[0].New, c.ID
		c.Kinds[0].New = func(g afloat.GroupID) afloat.StateMachine { return planted{sound(g), host} }
	}
	return c
}

// A planted machine stops or hangs at a command that ends with "~bait~" and a path, on each host that has a file under
// that path. It is slow on each host that has a file in the folder SLOW_MACHINES.
type planted struct {
	afloat.StateMachine
	host afloat.HostID
}

func (p planted) Apply(batch []*afloat.Command) error {
	if folder := os.Getenv("SLOW_MACHINES"); folder != "" {
		if _, err := os.Stat(fmt.Sprintf("%s/slow-%d", folder, p.host)); err == nil {
			time.Sleep(50 * time.Millisecond)
		}
	}
	for _, cmd := range batch {
		if _, path, found := bytes.Cut(cmd.Data, []byte("~bait~")); found {
			exists := func(effect string) bool {
				_, err := os.Stat(fmt.Sprintf("%s/%s-%d", path, effect, p.host))
				return err == nil
			}
			for exists("hang") {
				time.Sleep(10 * time.Millisecond)
			}
			if exists("stop") {
				return errors.New("a planted fault")
			}
		}
	}
	return p.StateMachine.Apply(batch)
}
