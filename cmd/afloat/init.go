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

This accepts every host's store, so check first that their volumes are mounted. It
refuses if a host holds another cluster's store. If it is cut off, run it again. On
a cluster that exists, it changes nothing and accepts nothing. Do not put it in a
start script: nothing can tell hosts whose volumes are all missing from new ones.`,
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
