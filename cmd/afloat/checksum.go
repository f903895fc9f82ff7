package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
)

func checksumCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "checksum --group G",
		Short: "Compare the states of a group's replicas, at one index",
		Long: `Each replica hashes what its state machine would write as a snapshot, while the group
serves. The command fails if they differ, or if one of them gives no checksum.
If they differ, the fleet is not healthy until they have been found equal.`,
		Example: "  afloat group checksum --cluster cluster.json --group 7 --json",
	}
	group, asJSON := groupFlag(cmd), jsonFlag(cmd)
	return operate(cmd, func(ctx context.Context, op operator) error {
		sums, err := op.Checksum(ctx, *group)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(op.out, sums)
		} else {
			printChecksums(op.out, sums)
		}
		switch {
		case err != nil || sums.Equal:
			return err
		case sums.Differ():
			return errors.New("the replicas differ. Unless this application writes different snapshots of equal states, " +
				"run `afloat group refill` for each one that is wrong. In a rollout that can be the majority: see `afloat status`")
		}
		return errors.New("not every replica gave a checksum; mend those that did not, and run this again")
	})
}

func printChecksums(out io.Writer, sums fleet.Checksums) {
	fmt.Fprintf(out, "Group %d at entry %d:\n", sums.Group, sums.Index)
	for _, r := range sums.Replicas {
		fmt.Fprintf(out, "  host %d: %s\n", r.Host, cmp.Or(r.Checksum, "no checksum: "+r.Error))
	}
	if sums.Equal {
		fmt.Fprintf(out, "All %d replicas agree.\n", len(sums.Replicas))
	}
}
