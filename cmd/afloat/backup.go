package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

// This file has the three commands that write or read the canonical form:
// `storage backup` for a running host, `store export` and `store import` for a stopped one.

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup --host N --out FILE",
		Short: "Save a running host's store in the canonical form",
		Long: "`afloat store import` restores it, onto any backend." + `

If some groups' state cannot be had, it saves the others, names those, and exits
with status 1. Such a backup does not replace a file: it goes to FILE.incomplete.`,
		Example: "  afloat storage backup --cluster cluster.json --host 3 --out host-3.backup",
	}
	out := outFlag(cmd)
	return operateOnHost(cmd, func(ctx context.Context, op operator, id afloat.HostID) error {
		return writeWhole(cmd, *out, func(w io.Writer) error { return op.Backup(ctx, id, w) })
	})
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export --data DIR --out FILE",
		Short:   "Write a store in the canonical form, which is the same for every backend",
		Example: "  afloat store export --data /var/lib/afloat/store --out host-3.backup",
	}
	out := outFlag(cmd)
	kept := cmd.Flags().Bool("kept", false, "export the former authority that a rollback with --allow-stale has kept")
	return offline(cmd, func(c afloat.Config) error {
		export := afloat.ExportStore
		if *kept {
			export = afloat.ExportKept
		}
		return writeWhole(cmd, *out, func(w io.Writer) error { return export(c, w) })
	})
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import --data DIR --host N --in FILE",
		Short: "Make a store in an empty folder from an export or a backup",
		Long: `A backup is old, so its replicas catch up with their groups before they vote or
answer. If no group is left to catch up with, see ` + "`afloat group recover`." + `
Once the host runs, accept its new store with ` + "`afloat host accept`.",
		Example: "  afloat store import --data /var/lib/afloat/store --cluster cluster.json --host 3 --in host-3.backup --to pebble",
	}
	id := hostFlag(cmd)
	file := cmd.Flags().String("cluster", "", "the cluster `file`, for its name (default $"+clusterEnv+")")
	in := cmd.Flags().StringP("in", "i", "-", "the `file` to read, or - for standard input")
	to := cmd.Flags().String("to", "flat", "the new store's `backend`")
	return offline(cmd, func(c afloat.Config) error {
		cluster, err := loadCluster(*file)
		if err != nil {
			return err
		}
		r := cmd.InOrStdin()
		if *in != "-" {
			f, err := os.Open(*in)
			if err != nil {
				return err
			}
			defer f.Close()
			r = f
		}
		if err := actAsOwner(c.Dir); err != nil {
			return err
		}
		c.ID, c.Cluster = *id, cluster.Name
		if err := afloat.ImportStore(c, *to, r); err != nil {
			return err
		}
		cmd.Printf("%s holds host %d's store, on %s.\n", c.Dir, c.ID, *to)
		return nil
	})
}

func outFlag(cmd *cobra.Command) *string {
	return cmd.Flags().StringP("out", "o", "-", "the `file` to write, or - for standard output")
}

// writeWhole gives the file its name only once it is complete and synced, so a
// backup that fails never replaces a good one. Nor does one that lacks some groups, though that is kept.
func writeWhole(cmd *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "-" {
		if isTerminal(cmd.OutOrStdout()) {
			return errors.New("this writes binary data: name a file with --out, or redirect the output")
		}
		return write(cmd.OutOrStdout())
	}
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	lacking := write(f)
	if lacking != nil && !errors.Is(lacking, afloat.ErrPartialBackup) {
		return errors.Join(lacking, f.Close())
	}
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		return err
	}
	if _, err := os.Stat(path); lacking != nil && err == nil {
		path += ".incomplete"
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	if err := disk.OS().SyncDir(filepath.Dir(path)); err != nil {
		return err
	}
	if lacking != nil {
		return fmt.Errorf("%w\nThe other groups are in %s, which can be imported. Take those from another host, or mend them and run this again", lacking, path)
	}
	cmd.Printf("Wrote %s.\n", path)
	return nil
}
