package main

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/internal/lab/torture"
)

func tortureCommand() *cobra.Command {
	var o torture.Options
	cmd := &cobra.Command{
		Use:   "torture",
		Short: "Roll real processes through faults under load, and check every promise",
		Long: `Starts five hosts of the old release on this machine. Under load, it rolls them
forward and back, changes their membership and commits, while hosts are killed,
paused and cut off, and disks lose power, fill up, go back in time and rot.
Then one host is impaired in a lasting way, and no group may pause for more than
two election timeouts.

It checks what clients sent and got against each promise, and fails if one is
broken. It then keeps a picture of the history, and the hosts' logs and stores.
The hosts are builds of both releases with fault hooks, which afloat-lab provides.`,
		Example: `  afloat-lab torture --for 5m --seed 7
  afloat-lab torture --for 1m --fault blackout --json`,
		Args: cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.Flags().DurationVar(&o.For, "for", time.Minute, "how long to go on; one whole rollout is finished in any case")
	cmd.Flags().Uint64Var(&o.Seed, "seed", 0, "decides the plan (default: a random one)")
	cmd.Flags().StringVar(&o.Fault, "fault", "", "`name` of the only fault to draw")
	cmd.Flags().StringVar(&o.Impairment, "impairment", "", "`name` of the lasting impairment that ends the run, or all")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("impairment", cobra.FixedCompletions(torture.Impairments(), cobra.ShellCompDirectiveNoFileComp)))
	cmd.Flags().StringVar(&o.Dir, "dir", "", "`folder` to work in (default: the temporary one)")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("fault", cobra.FixedCompletions(torture.Faults(), cobra.ShellCompDirectiveNoFileComp)))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("seed") {
			o.Seed = rand.Uint64N(1e9)
		}
		programs, err := os.MkdirTemp(o.Dir, "afloat-lab-hosts-")
		if err == nil {
			programs, err = filepath.Abs(programs) // hosts run in another folder
		}
		if err != nil {
			return err
		}
		defer os.RemoveAll(programs)
		if o.Releases, err = installHosts(cmd.Context(), programs); err != nil {
			return err
		}
		o.Log = cmd.ErrOrStderr()
		cmd.PrintErrf("Seed %d, for %v.\n", o.Seed, o.For)
		report, err := torture.Run(cmd.Context(), o)
		switch {
		case report == nil:
			return err
		case *asJSON:
			encoder := json.NewEncoder(cmd.OutOrStdout())
			encoder.SetIndent("", "  ")
			return errors.Join(report.Err(), err, encoder.Encode(report))
		}
		return errors.Join(report.Err(), err, report.WriteText(cmd.OutOrStdout()))
	}
	return cmd
}
