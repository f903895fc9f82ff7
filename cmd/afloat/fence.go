package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// This file has the command that keeps a fleet from serving once another has taken its place.

func fenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fence --cluster-id ID | --undo",
		Short: "Keep a fleet that was replaced from serving its clients, or undo that",
		Long: `The cluster file is that of the old fleet. Its hosts then refuse every write and
read, also after a restart. They delete nothing, and can still be backed up.

This waits until a majority of each group's hosts has been told, so leave it
running while they are down. It affects only the cluster with the given id, which
` + "`afloat restore` and `afloat promote`" + ` print, even if the new hosts have the same addresses.`,
		Example: "  afloat fence --cluster old.json --cluster-id 9f3c51e07ab2d846\n  afloat fence --cluster old.json --undo",
	}
	named := cmd.Flags().String("cluster-id", "", "the `id` of the cluster to fence")
	undo := cmd.Flags().Bool("undo", false, "let the fleet serve again")
	cmd.MarkFlagsOneRequired("cluster-id", "undo")
	cmd.MarkFlagsMutuallyExclusive("cluster-id", "undo")
	return operate(cmd, func(ctx context.Context, op operator) error {
		if *undo {
			return op.conclude(op.Unfence(ctx), "The fleet serves again. If its archive is fenced, archive it to a new place.")
		}
		var id afloat.ClusterID
		if id.UnmarshalText([]byte(*named)) != nil || id == 0 {
			return fmt.Errorf("--cluster-id %q is not a cluster's id, which has 16 hexadecimal digits", *named)
		}
		return op.conclude(op.Fence(ctx, id), "Cluster %s is fenced, and serves no client.", id)
	})
}

// describeFence returns what to tell the operator after an attempt to fence the fleet that a backup is of.
func describeFence(saved *archive.Backup, err error) string {
	switch {
	case err == nil:
		return "The old fleet is fenced, and serves no client."
	case errors.Is(err, fleet.ErrFenceLifted):
		return fmt.Sprintf("The old fleet was not fenced: %v.", err)
	}
	return fmt.Sprintf("The old fleet is not known to be fenced: %v\n%s", err, adviseFence(saved))
}

func adviseFence(saved *archive.Backup) string {
	return fmt.Sprintf("If its hosts run or come back, they serve whoever reaches them. Stop that with `afloat fence --cluster-id %s`, given the old cluster file.", saved.ClusterID)
}
