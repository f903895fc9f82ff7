package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/lab/sim"
)

// simTraceLines is how much of a failed seed's trace a sweep shows.
const simTraceLines = 60

type simFlags struct {
	seed, first, seeds  uint64
	workers             int
	messages, keepGoing bool
	anchored            bool
}

func simCommand() *cobra.Command {
	var f simFlags
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Run the deterministic simulator",
		Long: `Each seed is a small cluster in memory that runs the production code under its own
mix of faults, while every promise is checked. A seed replays exactly.`,
		Example: `  afloat-lab sim --seeds 10000
  afloat-lab sim --seed 42 --messages | less`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("seed") {
				return f.sweep(cmd)
			}
			result := sim.Run(f.seed, sim.Options{Release: afloat.V2(), Trace: cmd.OutOrStdout(), Messages: f.messages, Anchored: f.anchored})
			if result.Err == nil {
				cmd.Printf("Seed %d passed. The hash of its run is %016x.\n", f.seed, result.Hash)
			}
			return result.Err
		},
	}
	cmd.Flags().Uint64Var(&f.seeds, "seeds", 1000, "how many seeds to run")
	cmd.Flags().Uint64Var(&f.first, "first", 1, "the first of them")
	cmd.Flags().IntVar(&f.workers, "workers", runtime.GOMAXPROCS(0), "how many to run at a time")
	cmd.Flags().BoolVar(&f.keepGoing, "keep-going", false, "list every seed that fails, rather than stop at the first")
	cmd.Flags().Uint64Var(&f.seed, "seed", 0, "run this one seed, and print its trace")
	cmd.Flags().BoolVar(&f.messages, "messages", false, "also trace every message and every sync")
	cmd.Flags().BoolVar(&f.anchored, "anchored", false, "give each host an anchor; a seed then replays only with this flag")
	cmd.MarkFlagsMutuallyExclusive("seed", "seeds")
	return cmd
}

func (f *simFlags) sweep(cmd *cobra.Command) error {
	debug.SetGCPercent(1600) // a run keeps little, and makes much garbage
	began, options, reached := time.Now(), sim.Options{Release: afloat.V2(), Anchored: f.anchored}, sim.Counts{}
	var passed, failed int
	var hashes uint64 // A sum does not depend on the order in which the workers finish.
	err := sim.Sweep(cmd.Context(), f.first, f.seeds, max(1, f.workers), options, func(r sim.Result) error {
		reached.Add(r.Reached)
		hashes += r.Hash
		switch {
		case r.Err == nil:
			passed++
		case f.keepGoing:
			failed++
			cmd.Println(r.Err)
		default:
			return r.Err
		}
		return nil
	})
	if failure, ok := errors.AsType[*sim.Failure](err); ok {
		var trace bytes.Buffer
		options.Trace, options.Messages = &trace, f.messages
		sim.Run(failure.Seed, options)
		printLastLines(cmd.OutOrStdout(), trace.Bytes(), simTraceLines)
		return fmt.Errorf("%w\nFor the whole trace, run: afloat-lab sim --seed %d --messages", failure, failure.Seed)
	}
	for _, situation := range slices.Sorted(maps.Keys(reached)) {
		cmd.Printf("%12d  %s\n", reached[situation], situation)
	}
	cmd.Printf("%d seeds passed in %v. The sum of their hashes is %016x.\n", passed, time.Since(began).Round(time.Second), hashes)
	if failed > 0 {
		return fmt.Errorf("%d seeds failed; see one with: afloat-lab sim --seed SEED", failed)
	}
	return err
}

func printLastLines(w io.Writer, text []byte, n int) {
	lines := bytes.SplitAfter(text, []byte("\n"))
	fmt.Fprintf(w, "%s", bytes.Join(lines[max(0, len(lines)-n):], nil))
}
