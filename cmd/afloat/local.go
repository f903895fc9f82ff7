package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

func localCommand() *cobra.Command {
	return family(&cobra.Command{
		Use:   "local",
		Short: "Run a cluster of real processes on this machine",
		Long: `Runs one process a host, with real sockets and disks, all in one folder. Host N
keeps its store in host-N and its log in host-N.log. A host that is killed stays
down until it is started. The door on its client port serves on meanwhile, so
that Redis clients stay connected, and ends with "local down".
Operator commands take the folder's cluster.json.`,
		Example: `  afloat local up --dir /tmp/fleet --hosts 10 --groups 64 --release v1
  afloat status --cluster /tmp/fleet/cluster.json
  afloat local down --dir /tmp/fleet`,
	}, startsDoors(localUpCommand()), localStopCommand(), startsDoors(localStartCommand()), startsDoors(localAddCommand()), localDownCommand())
}

func localUpCommand() *cobra.Command {
	var o local.Options
	var programs []string
	cmd := &cobra.Command{
		Use:   "up --dir D [-- HOST FLAGS...]",
		Short: "Start a cluster, and wait until every group has a leader",
		Long: `Makes a cluster in the folder, or starts again the one that is there. On release
v2 a new cluster begins where a committed rollout ends: on Pebble, at its highest levels.
Flags after -- are given to every host.`,
		Example: `  afloat local up --dir /tmp/fleet --hosts 10 --groups 64 --release v1
  afloat local up --dir /tmp/dense --hosts 5 --groups 4000 --base-port 8000 -- --pacing=false`,
	}
	inFolder(cmd, &o.Dir, func(ctx context.Context) (err error) {
		if args := cmd.Flags().Args(); len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
			return fmt.Errorf("unexpected %q; flags for the hosts go after --", args[0])
		}
		if err := checkGroups(o.Groups); err != nil { // before the folder is made
			return err
		}
		o.HostArgs = cmd.Flags().Args()
		if o.Releases, err = installedReleases(programs); err != nil {
			return err
		}
		c, err := local.Up(ctx, o)
		if err != nil {
			return err
		}
		defer c.Close()
		up := slices.DeleteFunc(slices.Clone(c.Hosts()), func(h fleet.Host) bool { return !c.Running(h.ID) })
		_, port, _ := strings.Cut(up[0].Client, ":")
		cmd.Printf("%d hosts are up, and all %d groups have a leader.\nConsole: http://%s/\n\n", len(up), c.Spec().Groups, up[0].Admin)
		cmd.Printf("  redis-cli -p %s --user no-resend -a any --no-auth-warning\n  afloat status --cluster %s\n  afloat local down --dir %s\n", port, c.File(), c.Dir)
		return nil
	})
	cmd.Args = cobra.ArbitraryArgs
	f := cmd.Flags()
	f.IntVar(&o.Hosts, "hosts", 0, "how many hosts (default 5)")
	f.IntVar(&o.Groups, "groups", 0, "how many groups (default 64)")
	f.IntVar(&o.Replicas, "replicas", 0, "replicas a group (default 5, or one a host if there are fewer)")
	f.IntVar(&o.Zones, "zones", 0, "how many zones (default 5)")
	f.IntVar(&o.Policy.CellSize, "cell-size", 0, "hosts in a cell, which holds whole groups (default: the number of replicas)")
	f.StringVar(&o.Policy.Leaders, "leaders", "", "spread over a cell's hosts, or concentrated on one (default spread)")
	f.StringVar(&o.Release, "release", "", "v1 or v2 (default: this program's, "+thisRelease().Name+")")
	f.IntVar(&o.BasePort, "base-port", 7000, "host N serves clients on this `port` plus N; 0 finds free ports")
	f.StringArrayVar(&programs, "program", nil, "where a release is, as `NAME=PROGRAM` (default: afloat and afloat-v1, beside this one)")
	suggest(cmd, "release", local.Old, local.New)
	return cmd
}

// installedReleases returns this program and the other release beside it. Each NAME=PROGRAM in programs replaces the
// release of that name, or is added.
func installedReleases(programs []string) ([]supervise.Release, error) {
	named, err := parseReleases(programs)
	if err != nil {
		return nil, err
	}
	return local.FindReleases(thisRelease().Name, named...)
}

func localStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "stop --dir D --host N",
		Short:   "Drain one host, and stop it",
		Example: "  afloat local stop --dir /tmp/fleet --host 3",
	}
	id := hostFlag(cmd)
	door := cmd.Flags().Bool("door", false, "also end the door, which frees the client port and drops its clients")
	return onLocalCluster(cmd, func(ctx context.Context, c *local.Cluster) (string, error) {
		err := c.Stop(ctx, *id)
		if err == nil && *door {
			err = c.StopDoor(ctx, *id)
		}
		return fmt.Sprintf("Host %d is stopped.", *id), err
	})
}

func localStartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "start --dir D --host N",
		Short:   "Start one host, and wait until it serves",
		Example: "  afloat local start --dir /tmp/fleet --host 3 --release v2",
	}
	id := hostFlag(cmd)
	release := cmd.Flags().String("release", "", "v1 or v2 (default: the host's last)")
	suggest(cmd, "release", local.Old, local.New)
	return onLocalCluster(cmd, func(ctx context.Context, c *local.Cluster) (string, error) {
		if err := c.Start(ctx, *id, *release); err != nil {
			return "", err
		}
		outcome := fmt.Sprintf("Host %d serves, on release %s.", *id, c.Release(*id))
		// Wait for the host to catch up, so that a script which restarts hosts in turn does not go too fast. Skip that
		// while other hosts are down, since there may be no quorum to catch up with.
		if slices.ContainsFunc(c.Hosts(), func(h fleet.Host) bool { return !c.Running(h.ID) }) {
			return outcome, nil
		}
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		err := c.AwaitCaughtUp(ctx, *id)
		if err != nil && c.Running(*id) {
			return outcome + " It is still catching up: see `afloat status`.", nil
		}
		return outcome, err
	})
}

func localAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add --dir D",
		Short: "Start one more host, which holds nothing yet",
		Example: `  afloat local add --dir /tmp/fleet --zone c
  afloat host replace --cluster /tmp/fleet/cluster.json --host 3 --with 11`,
	}
	zone := cmd.Flags().String("zone", "", "its zone (default: the next in turn)")
	release := cmd.Flags().String("release", "", "v1 or v2 (default: the first host's)")
	suggest(cmd, "release", local.Old, local.New)
	return onLocalCluster(cmd, func(ctx context.Context, c *local.Cluster) (string, error) {
		id, err := c.Add(ctx, *zone, *release)
		return fmt.Sprintf("Host %d serves. Accept its store and give it replicas with:\n  afloat host accept --cluster %s --host %[1]d\n"+
			"  afloat host add --cluster %[2]s --host %[1]d", id, c.File()), err
	})
}

func localDownCommand() *cobra.Command {
	return onLocalCluster(&cobra.Command{
		Use:     "down --dir D",
		Short:   "Stop every host and door; the folder keeps the data",
		Example: "  afloat local down --dir /tmp/fleet",
	}, func(ctx context.Context, c *local.Cluster) (string, error) {
		return "The cluster is down. Its data stays in " + c.Dir + " until you delete that.", c.DownForNow(ctx)
	})
}

// inFolder gives cmd the flags that all local commands have, and makes run its body.
func inFolder(cmd *cobra.Command, dir *string, run func(context.Context) error) *cobra.Command {
	cmd.Flags().StringVar(dir, "dir", "", "the cluster's `folder`")
	timeout := cmd.Flags().Duration("timeout", 5*time.Minute, "give up after this long")
	require(cmd, "dir")
	cobra.CheckErr(cmd.MarkFlagDirname("dir"))
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		return run(ctx)
	}
	return cmd
}

// onLocalCluster makes cmd work on a cluster that exists, and print the outcome if that succeeds.
func onLocalCluster(cmd *cobra.Command, run func(context.Context, *local.Cluster) (outcome string, err error)) *cobra.Command {
	var dir string
	return inFolder(cmd, &dir, func(ctx context.Context) error {
		c, err := local.Open(dir)
		if err != nil {
			return err
		}
		defer c.Close()
		outcome, err := run(ctx, c)
		if err == nil {
			cmd.Println(outcome)
		}
		return err
	})
}
