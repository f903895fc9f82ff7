package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/replay"
)

func replayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replay --in BACKUP --old PROGRAM --new PROGRAM",
		Short: "Run a backup's log through two builds, and name the first command on which they differ",
		Long: `Needs no cluster. Each program restores every group's snapshot, and applies the log after
it. The command fails if their states or results differ, or if the backup has too few
commands to tell. It works for any application whose program calls replay.Main.

A host's backup has the log since each group's last snapshot, which is next to none if
the state is on disk. ` + "`afloat backup --traffic 10s`" + ` has commands for any application.
So has a continuous archive, with the real log from its snapshots up to some cut.`,
		Example: "  afloat replay --in /backups/pay --old /opt/afloat/afloat --new /opt/afloat/afloat-next",
		Args:    cobra.NoArgs,
	}
	f, asJSON := cmd.Flags(), jsonFlag(cmd)
	backup := f.StringP("in", "i", "", "the `path` of a fleet's backup or of a host's, or an archive's folder or URL")
	prepare := replayFlags(cmd)
	least := f.Uint("min-commands", 100, "fail unless at least this `many` commands were replayed")
	oldProgram, newProgram := f.String("old", "", "the `program` that is trusted"), f.String("new", "", "the `program` to try")
	require(cmd, "in", "old", "new")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		path, remove, err := prepare(cmd.Context(), *backup)
		defer remove()
		if err != nil {
			return err
		}
		groups, err := replay.Compare(cmd.Context(), path, *oldProgram, *newProgram, cmd.ErrOrStderr())
		if err == nil && *asJSON {
			err = printJSON(cmd.OutOrStdout(), groups)
		} else if err == nil {
			printReplay(cmd.OutOrStdout(), groups)
		}
		if err == nil && slices.ContainsFunc(groups, func(g replay.Group) bool { return g.Difference != "" }) {
			return errors.New("the builds differ")
		}
		if ran, _ := countRuns(groups); err == nil && uint(ran) < *least {
			return fmt.Errorf("the backup has too little to replay: %d commands, where --min-commands is %d; make one under load with `afloat backup --traffic 10s`", ran, *least)
		}
		return err
	}
	return cmd
}

// replayedBytes is how much of each group's log in an archive is replayed. The programs hold all of that in memory.
const replayedBytes = 4 << 20

// replayFlags adds the flags for decryption keys and restore points, and returns a function that gives the path of an
// unencrypted backup. For an archive's restore point or an encrypted backup, the function writes one to a temporary
// folder. The caller must call remove, which is never nil.
func replayFlags(cmd *cobra.Command) func(ctx context.Context, location string) (path string, remove func(), err error) {
	key, findCut := keyFlag(cmd), cutFlags(cmd)
	return func(ctx context.Context, location string) (string, func(), error) {
		if !isArchive(location) {
			path, remove, err := decryptBackup(location, key)
			return path, remove, cmp.Or(refuseCutFlags(cmd, location), err)
		}
		store, storeErr := openStore(location)
		opener, keyErr := key()
		if err := cmp.Or(storeErr, keyErr); err != nil {
			return "", func() {}, err
		}
		cut, err := findCut(ctx, store)
		if err != nil {
			return "", func() {}, err
		}
		local, scratch, remove, err := archiveReader{store: store, opener: opener}.copyOf(ctx, cut)
		if err != nil {
			return "", remove, err
		}
		path := filepath.Join(scratch, "backup")
		return path, remove, local.Export(path, replayedBytes)
	}
}

// decryptBackup decrypts a fleet's encrypted backup into a temporary folder, and returns that folder. It returns any
// other path unchanged.
func decryptBackup(path string, key func() (archive.Opener, error)) (_ string, remove func(), _ error) {
	if _, err := archive.Open(path); !errors.Is(err, archive.ErrNeedsKey) {
		return path, func() {}, nil
	}
	saved, err := openBackup(path, key)
	if err != nil {
		return "", func() {}, err
	}
	draft, err := disk.NewDraft(os.TempDir(), scratchPrefix)
	if err != nil {
		return "", func() {}, err
	}
	return draft.Path, draft.Close, saved.Decrypt(draft.Path)
}

// countRuns returns the total number of runs of all rules, and the declared rules that never ran.
func countRuns(groups []replay.Group) (ran int, unseen []string) {
	runs := map[string]int{}
	for _, g := range groups {
		for rule, n := range g.Runs {
			runs[rule], ran = runs[rule]+n, ran+n
		}
	}
	return ran, slices.DeleteFunc(slices.Sorted(maps.Keys(runs)), func(rule string) bool { return runs[rule] > 0 })
}

func printReplay(out io.Writer, groups []replay.Group) {
	agreeing := 0
	for _, g := range groups {
		switch {
		case g.Difference != "" && g.Index == g.Snapshot:
			fmt.Fprintf(out, "Group %d, in its snapshot at entry %d: %s.\n", g.Group, g.Index, g.Difference)
		case g.Difference != "":
			fmt.Fprintf(out, "Group %d, at entry %d, the command %.200q: %s.\n", g.Group, g.Index, g.Command, g.Difference)
			for _, step := range g.Steps {
				fmt.Fprintf(out, "  It ran %s\n", step)
			}
		case g.Uncompared != "":
			fmt.Fprintf(out, "Group %d was compared only in part: %s.\n", g.Group, g.Uncompared)
		default:
			agreeing++
		}
	}
	ran, unseen := countRuns(groups)
	fmt.Fprintf(out, "The builds agree on %d of %d groups. The backup has %d commands.\n", agreeing, len(groups), ran)
	if len(unseen) > 0 && ran > 0 {
		fmt.Fprintf(out, "Not seen, and so not tried: %s.\n", strings.Join(unseen, ", "))
	}
}

func serveReplayCommand() *cobra.Command {
	return &cobra.Command{
		Use: replay.Argument, Short: "Run this build's state machine for afloat replay, or for a rehearsal", Example: "  afloat " + replay.Argument, Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return replay.Serve([]afloat.Kind{kv.Kind(serviceLevel)}, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
