package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
)

func acceptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept --host HOSTS",
		Short: "Declare that a new store is on its host's real volume",
		Long: `Run this after you add a host or replace a disk. No host can tell a new disk from
the empty folder beneath a volume that failed to mount. So each group keeps a
majority of its voters on stores that you have accepted, and beyond that, replicas
on new stores wait. If you accept a folder that a mount later hides, acknowledged
writes may be lost. Never put this in a start script.

It refuses a store that another host knows to be an old copy, such as a restored
disk, or an original beneath a volume. Start that host on its newer disk. Give
--old only if that is gone for good.

It shows each folder and the mount that holds it, and on a terminal it asks. It
returns once the hosts' groups have recorded the acceptance.`,
		Example: `  afloat host accept --cluster cluster.json --host 3,11 --dry-run
  afloat host accept --cluster cluster.json --host 3,11`,
	}
	var hosts hostList
	cmd.Flags().Var(&hosts, "host", "the `hosts`, such as 3,11")
	require(cmd, "host")
	dryRun := cmd.Flags().Bool("dry-run", false, "show the folders, and change nothing")
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	old := cmd.Flags().Bool("old", false, "accept old copies too, since their newer disks are gone for good")
	return operate(cmd, func(ctx context.Context, op operator) error {
		errShown := errors.New("this is a dry run")
		accept := op.Accept
		if *old {
			accept = op.AcceptOld
		}
		err := accept(ctx, hosts, func(reports []fleet.Report) error {
			fmt.Fprintln(op.out, "To accept a store is to say that its folder is on the host's real volume, which will be there after a reboot.")
			for i := range reports {
				fmt.Fprintln(op.out, " ", storeLine(&reports[i]))
			}
			switch {
			case *dryRun:
				return errShown
			case *yes || !isTerminal(cmd.InOrStdin()):
				return nil
			}
			return op.confirm(ctx, "Is each of those the right volume?")
		})
		if errors.Is(err, errShown) {
			return nil
		}
		return op.conclude(err, "Accepted.")
	})
}

func storeLine(r *fleet.Report) string {
	line := fmt.Sprintf("host %d: %s", r.ID, placeText(r.Store))
	if r.Accepted {
		line += "; it is accepted already"
	} else if r.OldDisk {
		line += "; it is an old copy"
	}
	return line
}

func placeText(p fleet.StorePlace) string {
	if p.Mount == "" {
		return p.Folder
	}
	return p.Folder + " is on " + p.Mount
}
