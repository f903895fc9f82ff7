//go:build !afloat_lab && !afloat_faulty

package main

import (
	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat"
)

// faultHooks is empty in the programs that ship. See faults.go for the one that tests use.
type faultHooks struct{}

func (*faultHooks) declare(*pflag.FlagSet)      {}
func (*faultHooks) attach(*afloat.Config) error { return nil }
