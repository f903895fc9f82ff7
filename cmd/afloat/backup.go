package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet"
)

// This file has the commands that write or read one store in the canonical form, which is the same for every backend:
// `storage backup` for a running host, and `store export` and `store import` for a stopped one.

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup --host N --out FILE",
		Short: "Save a running host's store in the canonical form",
		Long: "`afloat store import` restores it, onto any backend." + `

If it succeeds, the backup has every write that was acknowledged before it began,
in every group that the directory places on the host. Otherwise it saves what it
can, says what that may lack, and exits with status 1. Such a backup replaces no
file: if FILE exists it goes to FILE.incomplete, FILE.incomplete-2, and so on.
If FILE is not a backup of this cluster, or has a group that the host has lost,
it is kept as FILE.earlier. If that group is the application's own, the status is 1.`,
		Example: "  afloat storage backup --cluster cluster.json --host 3 --out host-3.backup",
	}
	out := outFlag(cmd)
	return operateOnHost(cmd, func(ctx context.Context, op operator, id afloat.HostID) error {
		err := writeWhole(cmd, *out, func(w io.Writer) error { return op.Backup(ctx, id, w) })
		lost, ok := errors.AsType[lostGroups](err)
		if !ok {
			return err
		}
		if dir, err := op.Directory(ctx); err == nil { // a complete backup lacks a listed group only if the group has moved to other hosts
			lost = slices.DeleteFunc(lost, func(g afloat.GroupID) bool { return g <= afloat.GroupID(len(dir.Groups)) || g == fleet.DirectoryGroup })
		}
		if len(lost) == 0 {
			return nil
		}
		return lost
	})
}

// lostGroups is the error for a backup that was written, but lacks these groups, which the previous backup had.
type lostGroups []afloat.GroupID

func (l lostGroups) Error() string {
	return fmt.Sprintf("the host has lost the groups %d, which only its earlier backup has. Keep that file, unless they have been dissolved or live on other hosts", []afloat.GroupID(l))
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export --data DIR --out FILE",
		Short:   "Write a store in the canonical form, which is the same for every backend",
		Example: "  afloat store export --data /var/lib/afloat/store --out host-3.backup",
	}
	out := outFlag(cmd)
	kept := cmd.Flags().Bool("kept", false, "export the former authority that a rollback with --allow-stale has kept")
	which := whichFlag(cmd)
	return offline(cmd, func(c afloat.Config) error {
		export, check := afloat.ExportStore, fleet.CheckExport
		if *kept || *which != "" {
			export = func(c afloat.Config, w io.Writer) error { return afloat.ExportKept(c, *which, w) }
			check = fleet.CheckKeptExport
		}
		return writeWhole(cmd, *out, func(w io.Writer) error {
			err := export(c, w)
			if err == nil || errors.Is(err, afloat.ErrPartialBackup) {
				err = errors.Join(err, check(c))
			}
			if err != nil {
				return err
			}
			return keepEarlier(cmd, *out)
		})
	})
}

// keepEarlier renames the file that a backup would replace. An export always calls it, since a stopped store cannot
// prove that it holds everything that the earlier file does.
func keepEarlier(cmd *cobra.Command, path string) error {
	if earlier, err := os.Stat(path); path == "-" || err != nil || !earlier.Mode().IsRegular() {
		return nil //nolint:nilerr // there is no such file
	}
	kept := unusedName(path, ".earlier")
	if err := os.Rename(path, kept); err != nil {
		return err
	}
	cmd.Printf("The earlier %s is kept as %s.\n", path, kept)
	return nil
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import --data DIR --host N --in FILE [--cluster-id ID]",
		Short: "Make a store in an empty folder from an export or a backup",
		Long: `The store belongs to a new cluster of its own, which the live cluster refuses, unless
--cluster-id names one. To put a host back into the live cluster, give the id that
` + "`afloat status --json`" + ` shows. To restore or rehearse with a whole fleet, give every
host the same new id, from ` + "`afloat store new-cluster`" + `.

A backup is old, so its replicas catch up with their groups before they vote or
answer. If no group is left to catch up with, see ` + "`afloat group recover`." + `
Once the host runs, accept its new store with ` + "`afloat host accept`.",
		Example: "  afloat store import --data /var/lib/afloat/store --cluster cluster.json --cluster-id 9f3c51e07ab2d846 --host 3 --in host-3.backup --to pebble",
	}
	named := cmd.Flags().String("cluster-id", "", "the `id` of the cluster that the store belongs to (default a new one)")
	id := hostFlag(cmd)
	file := cmd.Flags().String("cluster", "", "the cluster `file`, for its name (default $"+clusterEnv+")")
	in := inFlag(cmd)
	to := cmd.Flags().String("to", "flat", "the new store's `backend`")
	return offline(cmd, func(c afloat.Config) error {
		cluster, err := loadCluster(*file)
		if err != nil {
			return err
		}
		var into afloat.ClusterID
		if cmd.Flags().Changed("cluster-id") && (into.UnmarshalText([]byte(*named)) != nil || into == 0) {
			return fmt.Errorf("--cluster-id %q is not a cluster's id, which has 16 hexadecimal digits; `afloat status --json` shows the live one, and `afloat store new-cluster` draws a new one", *named)
		}
		r, err := openInput(cmd, *in)
		if err != nil {
			return err
		}
		defer r.Close()
		var header bytes.Buffer
		source, err := afloat.BackupCluster(io.TeeReader(r, &header))
		if err != nil {
			return fmt.Errorf("import: %w", err)
		}
		if err := actAsOwner(c.Dir); err != nil {
			return err
		}
		c.ID, c.Cluster, into = *id, cluster.Name, cmp.Or(into, source.Fork())
		if err := afloat.ImportStoreInto(into, c, *to, io.MultiReader(&header, r)); err != nil {
			return err
		}
		cmd.Printf("%s holds host %d's store, on %s, in cluster %s.\n", c.Dir, c.ID, *to, into)
		if *named == "" {
			cmd.Printf("That is a new cluster, and the live one refuses its hosts. Give --cluster-id %s to the other imports of this restore.\n"+
				"To put this host back into the live cluster instead, empty the folder, and import with --cluster-id %s.\n", into, source)
		}
		return nil
	})
}

func newClusterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "new-cluster --in FILE",
		Short: "Print the id of a new cluster, for the imports of one restore or rehearsal",
		Long: `FILE is any one of the backups. The id is drawn at random, and is good only for backups
of the same cluster as FILE. Give it to ` + "`afloat store import --cluster-id`" + ` on every host.
Draw another for the next restore or rehearsal, so that neither can disturb the other.`,
		Example: "  afloat store new-cluster --in host-3.backup",
		Args:    cobra.NoArgs,
	}
	in := inFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		r, err := openInput(cmd, *in)
		if err != nil {
			return err
		}
		defer r.Close()
		source, err := afloat.BackupCluster(r)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), source.Fork())
		}
		return err
	}
	return cmd
}

func inFlag(cmd *cobra.Command) *string {
	return cmd.Flags().StringP("in", "i", "-", "the `file` to read, or - for standard input")
}

func openInput(cmd *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(cmd.InOrStdin()), nil
	}
	return os.Open(path)
}

func outFlag(cmd *cobra.Command) *string {
	return cmd.Flags().StringP("out", "o", "-", "the `file` to write, or - for standard output")
}

// writeWhole writes a backup to path, and gives the file that name only once it is complete and synced, so a failed
// backup never replaces a good one. A partial backup is kept, but replaces no file at all, since an earlier partial one
// may be the last copy of a group that had lost its quorum.
func writeWhole(cmd *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "-" {
		if isTerminal(cmd.OutOrStdout()) {
			return errors.New("this writes binary data: name a file with --out, or redirect the output")
		}
		return write(cmd.OutOrStdout())
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() { // the rename would replace it, and not write to it
		return fmt.Errorf("%s is not a regular file, and nothing was written; name one, or use `--out -` and redirect the output", path)
	}
	draft, err := disk.NewDraft(filepath.Dir(path), ".unfinished-"+filepath.Base(path)+"-")
	if err != nil {
		return err
	}
	defer draft.Close()
	f, err := os.CreateTemp(draft.Path, "")
	if err != nil {
		return err
	}
	lacking := write(f)
	if lacking != nil && !errors.Is(lacking, afloat.ErrPartialBackup) {
		return errors.Join(lacking, f.Close())
	}
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		return err
	}
	var lost lostGroups
	if lacking != nil {
		path = unusedName(path, ".incomplete")
	} else if lost, err = lostSince(path, f.Name()); err != nil || len(lost) > 0 {
		if err := keepEarlier(cmd, path); err != nil {
			return err
		}
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	if err := disk.OS().SyncDir(filepath.Dir(path)); err != nil {
		return err
	}
	if lacking != nil {
		return fmt.Errorf("%w\nWhat the host has is in %s. Keep your earlier backups. Take those groups from another host, or mend them and run this again", lacking, path)
	}
	cmd.Printf("Wrote %s.\n", path)
	if len(lost) > 0 {
		return lost
	}
	return nil
}

// ofOneCluster reports whether two files are known to be backups of the same cluster.
func ofOneCluster(a, b string) bool {
	clusterOf := func(path string) (id afloat.ClusterID) {
		if f, err := os.Open(path); err == nil {
			defer f.Close()
			id, _ = afloat.BackupCluster(f)
		}
		return id
	}
	id := clusterOf(a)
	return id != 0 && id == clusterOf(b)
}

// lostSince returns the groups that have a replica in the earlier backup, and neither a replica nor a tombstone in the
// later one. It fails if the two cannot be compared. The fleet directory does not list the application's own groups, so
// the earlier backup may be the only evidence that one is lost.
func lostSince(earlier, later string) (lost lostGroups, err error) {
	if !ofOneCluster(earlier, later) { // a cluster that was bootstrapped again shares nothing with the old one
		return nil, errors.New("the backups are not of one cluster")
	}
	groupsOf := func(path string) (map[afloat.GroupID]bool, error) {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		return afloat.BackupGroups(f)
	}
	had, err := groupsOf(earlier)
	if err != nil {
		return nil, err
	}
	has, err := groupsOf(later)
	if err != nil {
		return nil, err
	}
	for group, held := range had {
		if _, known := has[group]; held && !known {
			lost = append(lost, group)
		}
	}
	slices.Sort(lost)
	return lost, nil
}

// unusedName returns path, or if a file has that name, path with a suffix and perhaps a number.
func unusedName(path, suffix string) string {
	for n, name := 1, path; ; n++ {
		if _, err := os.Lstat(name); err != nil {
			return name
		}
		if name = path + suffix; n > 1 {
			name = fmt.Sprintf("%s-%d", name, n)
		}
	}
}
