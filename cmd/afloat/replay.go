package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/replay"
)

func replayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replay --in BACKUP --old PROGRAM --new PROGRAM",
		Short: "Run a backup's log through two builds, and name the first command on which they differ",
		Long: `Needs no cluster. Each program restores every group's snapshot, and applies the log after
it. The command fails if their states or results differ. It works for any application
whose program calls replay.Serve.`,
		Example: "  afloat replay --in host-3.backup --old /opt/afloat/afloat --new /opt/afloat/afloat-next",
		Args:    cobra.NoArgs,
	}
	f, asJSON := cmd.Flags(), jsonFlag(cmd)
	backup := f.StringP("in", "i", "", "the backup `file`")
	oldProgram, newProgram := f.String("old", "", "the `program` that is trusted"), f.String("new", "", "the `program` to try")
	require(cmd, "in", "old", "new")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		groups, err := replay.Compare(cmd.Context(), *backup, *oldProgram, *newProgram, cmd.ErrOrStderr())
		if err == nil && *asJSON {
			err = printJSON(cmd.OutOrStdout(), groups)
		} else if err == nil {
			printReplay(cmd.OutOrStdout(), groups)
		}
		if err == nil && slices.ContainsFunc(groups, func(g replay.Group) bool { return g.Difference != "" }) {
			return errors.New("the builds differ")
		}
		return err
	}
	return cmd
}

func printReplay(out io.Writer, groups []replay.Group) {
	agreeing, entries := 0, uint64(0)
	for _, g := range groups {
		switch {
		case g.Difference != "" && g.Index == g.Snapshot:
			fmt.Fprintf(out, "Group %d, in its snapshot at entry %d: %s.\n", g.Group, g.Index, g.Difference)
		case g.Difference != "":
			fmt.Fprintf(out, "Group %d, at entry %d, the command %.200q: %s.\n", g.Group, g.Index, g.Command, g.Difference)
		case g.Uncompared != "":
			fmt.Fprintf(out, "Group %d was compared only in part: %s.\n", g.Group, g.Uncompared)
		default:
			agreeing, entries = agreeing+1, entries+g.Last-g.Snapshot
		}
	}
	fmt.Fprintf(out, "The builds agree on %d of %d groups, with %d entries.\n", agreeing, len(groups), entries)
}

func serveReplayCommand() *cobra.Command {
	return &cobra.Command{
		Use: replay.Argument, Short: "Run this build's state machine for afloat replay, or for a rehearsal", Example: "  afloat " + replay.Argument, Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return replay.Serve([]afloat.Kind{kv.Kind(serviceLevel)}, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
