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

// plant plants the fault, unless this is to be the mended release.
func plant(c afloat.Config) afloat.Config {
	mended := os.Getenv("MENDED_RELEASE")
	if c.Release.Name = cmp.Or(mended, c.Release.Name); mended == "" {
		sound, host := c.Kinds[0].New, c.ID
		c.Kinds[0].New = func(g afloat.GroupID) afloat.StateMachine { return planted{sound(g), host} }
	}
	return c
}

// A planted machine chokes on a command that ends with "~bait~" and a path, on those hosts for which that path has a file.
// It is slow on those for which the folder SLOW_MACHINES has one.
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
