package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kv"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init [--token TOKEN]",
		Short: "Found a new cluster on hosts that were started empty",
		Long: `Start every host of the cluster file first. A host with an empty folder founds
nothing by itself, since a volume that is not mounted looks just the same.

This accepts every host's store. At a terminal it shows their folders, and asks.
A script must pass the token that --dry-run prints. The token is valid for those
very stores, so a saved command founds no second cluster when volumes are missing.
Never fetch the token in a start script: that removes the guard.

A cluster that is founded on the current release is then committed to it, as by
"afloat rollout commit", so that it returns from a blackout though some hosts stay
dead. No host can then go back to an earlier release. That is left out if the
cluster file has a first_rollout, or with --no-commit.

It refuses if a host holds another cluster's store. If it is cut off, run it again,
with the same token. On a cluster that exists, it changes and accepts nothing.`,
		Example: `  afloat init --cluster cluster.json
  afloat init --cluster cluster.json --dry-run
  afloat init --cluster cluster.json --token 5f0c2a9e41d7b3860c1e`,
	}
	cmd.Flags().Duration("patience", 30*time.Second, "how long to wait for every host to answer")
	token := cmd.Flags().String("token", "", "the `token` that --dry-run printed for these stores")
	dryRun := cmd.Flags().Bool("dry-run", false, "show the folders and their token, and change nothing")
	noCommit := cmd.Flags().Bool("no-commit", false, "leave the new cluster at the lowest levels, so that earlier releases can serve in it")
	cmd.MarkFlagsMutuallyExclusive("token", "dry-run")
	return operate(cmd, func(ctx context.Context, op operator) error {
		const exists = "The cluster exists already, and nothing was changed."
		plan, err := op.PlanInit(ctx)
		if err != nil || plan.Exists && *dryRun {
			return op.conclude(err, exists)
		}
		if foundsNoSlots(plan) {
			return errors.New(`the hosts' cluster file has no "groups", and the service divides its keys among the groups that it is founded with; ` +
				`nothing was founded. Add "groups", such as 64, to the file of every host, and restart the hosts`)
		}
		if !plan.Exists && (*dryRun || !cmd.Flags().Changed("token") && isTerminal(cmd.InOrStdin())) {
			fmt.Fprintln(op.out, "A new, empty cluster would be founded in these folders. If this cluster has run before, mount its volumes instead.")
			op.printStores(plan.Hosts)
			op.printZones(plan.Hosts)
			if *dryRun {
				return op.conclude(nil, "token: %s", plan.Token)
			}
			if op.confirm(ctx, "Is this cluster new, and is each of those the right volume?") != nil {
				return errors.New("not confirmed, so nothing was founded")
			}
			*token = plan.Token
		}
		founded, err := op.Init(ctx, *token)
		if !founded {
			return op.conclude(err, exists)
		}
		if err = op.conclude(err, "The cluster is founded, and every group has a leader."); err != nil || *noCommit {
			return err
		}
		return op.commitFounding(ctx)
	})
}

// commitFounding makes a new cluster's release final, as `rollout commit` does. It only prints a failure, since the
// cluster serves without the commit, and running init again would not retry it.
func (op operator) commitFounding(ctx context.Context) error {
	switch committed, err := op.CommitFounding(ctx); {
	case err != nil:
		return op.conclude(nil, "It is not yet committed to its release: %v. Run `afloat rollout commit`.", err)
	case committed:
		return op.conclude(nil, "It is committed to its release, with every feature on.")
	}
	return nil
}

// foundsNoSlots reports whether a plan would bootstrap the reference service without groups, so that it could never
// store a key. Other applications may add their groups later.
func foundsNoSlots(plan fleet.InitPlan) bool {
	return plan.Groups == 0 && slices.ContainsFunc(plan.Hosts, func(r fleet.Report) bool {
		_, ok := r.Supports[kv.KindName]
		return ok
	})
}

// printZones counts the hosts of each zone, so that a mistyped name stands out.
func (op operator) printZones(reports []fleet.Report) {
	hosts := map[string]int{}
	for i := range reports {
		hosts[reports[i].Self.Zone]++
	}
	var counts []string
	for _, zone := range slices.Sorted(maps.Keys(hosts)) {
		counts = append(counts, fmt.Sprintf("%d in %q", hosts[zone], zone))
	}
	fmt.Fprintln(op.out, "Hosts by zone:", strings.Join(counts, ", "))
}

// printStores prints one line for all hosts with the same folder and mount, so that an odd one stands out among
// hundreds.
func (op operator) printStores(reports []fleet.Report) {
	const named = 8
	var places []fleet.StorePlace
	hosts := map[fleet.StorePlace]hostList{}
	for i := range reports {
		place := reports[i].Store
		if hosts[place] == nil {
			places = append(places, place)
		}
		hosts[place] = append(hosts[place], reports[i].ID)
	}
	for _, place := range places {
		all := hosts[place]
		first := all[:min(len(all), named)]
		who := "hosts " + first.String()
		if len(all) == 1 {
			who = "host " + first.String()
		} else if len(all) > named {
			who += fmt.Sprintf(" and %d more", len(all)-named)
		}
		fmt.Fprintf(op.out, "  %s: %s\n", who, placeText(place))
	}
}
