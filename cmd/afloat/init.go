package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a new cluster on hosts that were started empty",
		Long: `Start every host of the cluster file first. A host with an empty folder founds
nothing by itself, since a volume that is not mounted looks just the same.

This refuses if a host has lost its store, or holds another cluster's. If it is cut
off, run it again. On a cluster that exists, it changes nothing. Do not put it in a
start script: after a reboot, nothing can tell a missing volume from a new one.`,
		Example: "  afloat init --cluster cluster.json",
	}
	cmd.Flags().Duration("patience", 30*time.Second, "how long to wait for every host to answer")
	return operate(cmd, func(ctx context.Context, op operator) error {
		founded, err := op.Init(ctx)
		if !founded {
			return op.conclude(err, "The cluster exists already, and nothing was changed.")
		}
		return op.conclude(err, "The cluster is founded, and every group has a leader.")
	})
}
