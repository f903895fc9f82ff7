package main

import (
	"context"
	"errors"
	"sync"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

// hostSubcommands change which hosts a fleet has, and prepare one for maintenance.
func hostSubcommands() []*cobra.Command {
	return []*cobra.Command{
		operateOnHost(&cobra.Command{
			Use:   "add --host N",
			Short: "Give a new host its share of the replicas",
			Long:  "Start the host first, with --join. Unless it is a --spare, the fleet does this by itself\nsome minutes after its store is accepted.",
			Example: `  afloat host --id 11 --zone a --join 10.0.0.1:7201 ...
  afloat host add --cluster cluster.json --host 11`,
		}, func(ctx context.Context, op operator, id afloat.HostID) error {
			return op.conclude(op.AddHost(ctx, fleet.Host{ID: id}, op.printEvent), "Host %d holds its share.", id)
		}),
		operateOnHost(&cobra.Command{
			Use:     "remove --host N",
			Short:   "Move a host's replicas to the others, and retire it",
			Long:    "The host may be dead. Once retired, it is refused if it ever returns.",
			Example: "  afloat host remove --cluster cluster.json --host 3",
		}, func(ctx context.Context, op operator, id afloat.HostID) error {
			return op.conclude(op.RemoveHost(ctx, id, op.printEvent), "Host %d is retired.", id)
		}),
		replaceCommand(), acceptCommand(), vouchCommand(), endProbationCommand(), drainCommand(),
		operateOnHost(&cobra.Command{
			Use:     "undrain --host N",
			Short:   "Let a drained host lead again",
			Example: "  afloat host undrain --cluster cluster.json --host 3",
		}, hostAction((*fleet.Client).Undrain, "may lead again")),
		operateOnHost(&cobra.Command{
			Use:   "safe-to-stop --host N",
			Short: "Succeed only if every group on a host can spare it",
			Example: `  afloat host safe-to-stop --cluster cluster.json --host 3 &&
      ssh host3 systemctl restart afloat`,
		}, hostAction((*fleet.Client).SafeToStop, "is safe to stop")),
	}
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "drain --host N",
		Short:   "Have a host lead nothing, until it restarts or is undrained",
		Long:    "Meanwhile the host still votes, but it is not ready, and no rollout restarts its peers.",
		Example: "  afloat host drain --cluster cluster.json --host 3",
	}
	// --lasting keeps a host with a failing disk or machine from leading again after a crash. It is off by default
	// because a drain usually prepares a restart, and a host that stays drained blocks the next host's restart. See
	// journal/design/take-up-of-the-fleet.md.
	lasting := cmd.Flags().Bool("lasting", false, "keep the host drained through restarts, until it is undrained")
	return operateOnHost(cmd, hostAction(func(c *fleet.Client, ctx context.Context, id afloat.HostID) error {
		if *lasting {
			return c.DrainLastingly(ctx, id)
		}
		return c.Drain(ctx, id)
	}, "leads nothing"))
}

func replaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace --host N --with M",
		Short: "Move all of a host's replicas to a new host, and retire it",
		Long: `Start the new host first, with --join. The old one may be dead. A host that has
only lost its disk needs no replacing: start it again, and it heals by itself.
Either way, accept the new store with ` + "`afloat host accept`.",
		Example: "  afloat host replace --cluster cluster.json --host 3 --with 11",
	}
	with := cmd.Flags().Uint64("with", 0, "the new host's `id`")
	require(cmd, "with")
	return operateOnHost(cmd, func(ctx context.Context, op operator, id afloat.HostID) error {
		err := op.ReplaceHost(ctx, id, fleet.Host{ID: afloat.HostID(*with)}, op.printEvent)
		return op.conclude(err, "Host %d has taken over, and host %d is retired.", *with, id)
	})
}

func vouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch --host N,M [--group G,H]",
		Short: "Declare that rebooted hosts' disks are the ones they last ran on",
		Long: `After a reboot nothing shows that a disk was not restored from a backup, so its
replicas count for less until their groups confirm them. Vouching revives groups
that lack a quorum for that reason. If the disk is in fact older, acknowledged
writes may be lost. It fails if a host has stale replicas, which it cannot help.

First start every host that you can, and let them run for two election timeouts.
If you vouch sooner, or a host stops or starts afterwards, status may ask again.`,
		Example: "  afloat host vouch --cluster cluster.json --host 1,2,4",
	}
	var hosts hostList
	var groups groupList
	cmd.Flags().Var(&hosts, "host", "the hosts' `ids`, such as 3,8")
	cmd.Flags().Var(&groups, "group", "vouch only for their replicas of the groups with these `ids`")
	require(cmd, "host")
	return operate(cmd, func(ctx context.Context, op operator) error {
		where := ""
		if len(groups) > 0 {
			where = " in those groups"
		}
		// Vouch for all hosts concurrently, so that one which fails or hangs does not keep the others from serving.
		errs := make([]error, len(hosts))
		var all sync.WaitGroup
		for i, id := range hosts {
			all.Go(func() { errs[i] = op.VouchFor(ctx, id, groups...) })
		}
		all.Wait()
		for i, id := range hosts {
			errs[i] = op.conclude(adviseStart(errs[i]), "Host %d counts fully again%s.", id, where)
		}
		return errors.Join(errs...)
	})
}
