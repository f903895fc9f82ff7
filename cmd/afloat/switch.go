package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/switches"
)

func switchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "switch [NAME] [--slots SHARE | --off]",
		Short: "Turn a service's new rule on for a share of the slots, or off",
		Long: `Works for a service on the kit, once the level that brings the switch is committed. Each
group records the setting in its log. A wider share keeps all the slots of a narrower one.
Without --slots or --off, this shows how the switch stands, or all of them.`,
		Example: "  afloat switch fee --cluster cluster.json --slots 1%\n  afloat switch fee --cluster cluster.json --off",
	}
	var slots share
	cmd.Flags().Var(&slots, "slots", "turn it on for this `share` of the slots, such as 1%")
	off, asJSON := cmd.Flags().Bool("off", false, "turn it off for every slot"), jsonFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("slots", "off")
	operate(cmd, func(ctx context.Context, op operator) error {
		o, names := op.switches(ctx), cmd.Flags().Args()
		switch {
		case slots == 0 && !*off:
			return op.showSwitches(ctx, o, names, *asJSON)
		case len(names) == 0:
			return errors.New("name the switch; `afloat switch` lists them")
		}
		count := int(math.Ceil(float64(slots) * route.Slots))
		return op.conclude(o.Set(ctx, names[0], count), "The switch %s is %s.", names[0], switches.Describe(count))
	})
	cmd.Args = cobra.MaximumNArgs(1)
	return cmd
}

// switches returns a client for the service's feature switches. It waits only briefly for the fleet directory's list of
// hosts, and otherwise uses the cluster file's, since a switch must be possible to turn off whatever else is down.
func (op operator) switches(ctx context.Context) switches.Operator {
	patience, _ := op.cmd.Flags().GetDuration("patience")
	o := switches.Operator{Client: op.Client, Hosts: op.cluster.Hosts, Patience: patience}
	ctx, cancel := context.WithTimeout(ctx, 250*time.Millisecond)
	defer cancel()
	if dir, err := op.Directory(ctx); err == nil {
		o.Hosts = dir.Hosts
	}
	return o
}

func (op operator) showSwitches(ctx context.Context, o switches.Operator, names []string, asJSON bool) (err error) {
	if len(names) == 0 {
		if names, err = o.Names(ctx); err != nil {
			return err
		}
	}
	all := map[string]switches.Reply{}
	for _, name := range names {
		if all[name], err = o.Get(ctx, name); err != nil {
			return err
		} else if !asJSON {
			fmt.Fprintf(op.out, "%s: %s\n", name, all[name])
		}
	}
	if asJSON {
		return printJSON(op.out, all)
	}
	if len(names) == 0 {
		fmt.Fprintln(op.out, "The service has no switch.")
	}
	return nil
}
