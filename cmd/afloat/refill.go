package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
)

func refillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refill --group G --host H",
		Short: "Replace a replica's state with the one that the others agree on",
		Long: `The replica's own state is set aside. It keeps its log, and votes throughout. At least
two other replicas must agree on the state, unless --from names the one that is right.`,
		Example: "  afloat group refill --cluster cluster.json --group 7 --host 3",
	}
	group := groupFlag(cmd)
	host := hostFlag(cmd)
	from := cmd.Flags().Uint64("from", 0, "take the state of this `host`, whatever the others have")
	return operate(cmd, func(ctx context.Context, op operator) error {
		return op.conclude(op.Refill(ctx, *group, *host, afloat.HostID(*from)), "Host %d serves group %d again.", *host, *group)
	})
}
