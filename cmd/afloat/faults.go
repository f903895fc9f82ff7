//go:build afloat_lab

package main

import (
	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/buildinfo"
	"github.com/afloat-raft/afloat/internal/lab/torture/faulty"
)

// faultHooks let a test break this host's disk and network. They replace real syncs with simulated ones, so they exist
// only in builds with the tag afloat_lab. The tag is off by default because such a build loses acknowledged writes in a
// real power loss. It gains only fault injection, and no speed. Only afloat-lab needs it. See
// journal/testing/lab-program.md.
type faultHooks struct{ dir string }

func (h *faultHooks) declare(f *pflag.FlagSet) {
	f.StringVar(&h.dir, "faults", "", "`folder` through which a test breaks the disk and the network; nothing is really synced")
}

func (h *faultHooks) attach(c *afloat.Config) error {
	// This is logged as an error so that no --log-level hides it.
	c.Logger.Error("THIS BUILD HAS FAULT HOOKS AND IS ONLY FOR TESTS: with --faults it syncs nothing, and a power cut loses acknowledged writes",
		"host", c.ID, "faults", h.dir)
	c.Release.Build = buildinfo.Name() + "+fault-hooks" // so that status shows it too
	if h.dir == "" {
		return nil
	}
	return faulty.Attach(c, faulty.PanelOf(h.dir, c.ID))
}
