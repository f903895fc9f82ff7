//go:build afloat_faulty && !afloat_lab

package main

import (
	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/buildinfo"
)

// faultHooks here only announce that this build has a deliberate bug: see kv/planted.go.
type faultHooks struct{}

func (*faultHooks) declare(*pflag.FlagSet) {}

func (*faultHooks) attach(c *afloat.Config) error {
	// This is logged as an error so that no --log-level hides it.
	c.Logger.Error("THIS BUILD COMPUTES WRONG ANSWERS ON PURPOSE, AND IS ONLY FOR THE DEMO AND FOR TESTS", "host", c.ID)
	c.Release.Build = buildinfo.Name() + "+planted-fault"
	return nil
}
