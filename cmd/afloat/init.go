package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a new cluster on hosts that were started empty",
		Long: `Start every host of the cluster file first. A host with an empty folder founds
nothing by itself, since a volume that is not mounted looks just the same.

This accepts every host's store, so check first that their volumes are mounted. It
refuses if a host holds another cluster's store. If it is cut off, run it again. On
a cluster that exists, it changes nothing and accepts nothing.

Hosts whose volumes are all missing look like new ones. So this leaves a note
beside the cluster file, as FILE.founded, and founds nothing while that is there.
A copy of the cluster file has no such guard, so do not put this in a start script.`,
		Example: "  afloat init --cluster cluster.json",
	}
	cmd.Flags().Duration("patience", 30*time.Second, "how long to wait for every host to answer")
	return operate(cmd, func(ctx context.Context, op operator) error {
		founded, err := op.Init(ctx)
		if _, unnoted := os.Lstat(op.cluster.Founded); err == nil && unnoted != nil {
			cmd.PrintErrf("Warning: %s could not be written, so nothing keeps this command from founding a second cluster when every volume is missing.\n", op.cluster.Founded)
		}
		if !founded {
			return op.conclude(err, "The cluster exists already, and nothing was changed.")
		}
		return op.conclude(err, "The cluster is founded, and every group has a leader.")
	})
}
