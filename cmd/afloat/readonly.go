package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

func addReadOnlyCommand() *cobra.Command {
	cmd := readOnlyCommand("add-read-only", "Give a host replicas that answer reads, and never vote",
		(*fleet.Client).AddReadOnly, "The read-only replicas on host %d have caught up.")
	cmd.Long = `No write waits for a read-only replica, so it may be far away. Repairs and
rebalances leave it alone, and rollouts roll and compare it like any other.
Without --groups, the host gets one of every group in which it has no vote.`
	return cmd
}

func removeReadOnlyCommand() *cobra.Command {
	return readOnlyCommand("remove-read-only", "Delete a host's read-only replicas",
		(*fleet.Client).RemoveReadOnly, "Host %d has no read-only replica of those groups.")
}

func readOnlyCommand(name, short string,
	call func(*fleet.Client, context.Context, afloat.HostID, []afloat.GroupID, func(fleet.Event)) error, outcome string,
) *cobra.Command {
	cmd := &cobra.Command{
		Use:     name + " --host N [--groups GROUPS]",
		Short:   short,
		Example: "  afloat group " + name + " --cluster cluster.json --host 11 --groups 3,7",
	}
	var groups groupList
	cmd.Flags().Var(&groups, "groups", "only these `groups`, such as 3,7")
	return operateOnHost(cmd, func(ctx context.Context, op operator, host afloat.HostID) error {
		return op.conclude(call(op.Client, ctx, host, groups, op.printEvent), outcome, host)
	})
}

// groupList is a flag that names groups, in decimal.
type groupList []afloat.GroupID

func (l *groupList) Type() string { return "groups" }

func (l *groupList) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]afloat.GroupID(*l)), "[]"), " ", ",")
}

func (l *groupList) Set(text string) error {
	for word := range strings.SplitSeq(text, ",") {
		id, err := strconv.ParseUint(strings.TrimSpace(word), 10, 64)
		if err != nil {
			return errors.New("give the numbers of groups, such as 3,7")
		}
		*l = append(*l, afloat.GroupID(id))
	}
	return nil
}
