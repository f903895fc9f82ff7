package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// This file has the commands that back up and restore a whole fleet.

func fleetBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup --to DIR [--encrypt-to FILE]",
		Short: "Save the whole fleet, while it serves",
		Long: `Each run adds a backup to DIR, in a folder of its own. It has one copy of every
group, with every write that was acknowledged before the run began. Hosts may be
down, as long as each group has a quorum.

If anything cannot be saved, this exits with status 1 and adds nothing. It never
changes or deletes an earlier backup. ` + "`afloat restore`" + ` brings the fleet back.`,
		Example: "  afloat backup --cluster cluster.json --to /backups/pay\n  afloat backup check --from /backups/pay",
	}
	to := cmd.Flags().String("to", "", "the `folder` of this cluster's backups")
	// --traffic records commands for `afloat replay` to run. It is off by default because no restore needs them, and
	// the backup takes that much longer. See journal/design/rehearsal.md.
	traffic := cmd.Flags().Duration("traffic", 0, "also record the busiest groups' commands for this long, up to a minute, for afloat replay")
	sealer := encryptToFlag(cmd)
	require(cmd, "to")
	cmd.AddCommand(checkBackupCommand())
	return operate(cmd, func(ctx context.Context, op operator) error {
		if *to == "" {
			return errors.New("--to is empty; name the folder of this cluster's backups")
		}
		if strings.Contains(*to, "://") {
			return errors.New("a backup goes to a folder; `afloat archive` writes to a bucket")
		}
		encryptTo, err := sealer()
		if err != nil {
			return err
		}
		o := fleet.BackupOptions{Traffic: *traffic, EncryptTo: encryptTo, Progress: op.printCopying("saved"), OnUneven: func() {
			cmd.PrintErrln("This backup is not of one moment, since a host of version 0.1.0 leads some group, and no later one could take over. No message between groups is lost or doubled, " +
				"but it may have a client's later write without its earlier one. An archive's cuts are of one moment.")
		}}
		saved, err := op.BackupFleetWith(ctx, *to, o)
		if err != nil {
			return err
		}
		return op.conclude(nil, "Wrote %s.", describeBackup(saved))
	})
}

func checkBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "check --from DIR",
		Short:   "Read a backup, and hold every file against its manifest",
		Long:    "This needs no fleet and no key. It exits with status 1 if anything is missing or damaged.",
		Example: "  afloat backup check --from /backups/pay",
		Args:    cobra.NoArgs,
	}
	from, key := fromFlag(cmd, ""), keyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		saved, err := openBackup(*from, key)
		if errors.Is(err, archive.ErrNeedsKey) {
			saved, err = archive.Inspect(*from)
		}
		if err == nil {
			err = saved.Check(cmd.Context())
		}
		if err == nil && saved.Locked() {
			cmd.Printf("Checked %s, of cluster %q (%s). It is whole.\nIt is encrypted to %s. Pass --key to see that your key opens it.\n",
				saved.Path, saved.Cluster, saved.ClusterID, strings.Join(saved.Keys, ", "))
		} else if err == nil {
			cmd.Printf("Checked %s. It is whole.\n", describeBackup(saved))
		}
		return err
	}
	return cmd
}

func openBackup(path string, key func() (archive.Opener, error)) (*archive.Backup, error) {
	opener, err := key()
	if err != nil {
		return nil, err
	}
	saved, err := archive.Inspect(path)
	if err != nil {
		return nil, err
	}
	return saved, saved.Unlock(opener)
}

// restoreFlags adds the flags that name the source of a restore. It returns a function that opens that backup, or
// builds a backup from an archive's restore point. The caller must call remove, which is never nil.
func restoreFlags(cmd *cobra.Command) func(context.Context) (saved *archive.Backup, remove func(), err error) {
	from, key, findCut := fromFlag(cmd, ", or an archive's folder or URL"), keyFlag(cmd), cutFlags(cmd)
	open := readerFlags(cmd, key)
	return func(ctx context.Context) (*archive.Backup, func(), error) {
		if !isArchive(*from) {
			saved, err := openBackup(*from, key)
			return saved, func() {}, cmp.Or(refuseCutFlags(cmd, *from), err)
		}
		r, err := open(*from)
		if err != nil {
			return nil, func() {}, err
		}
		cut, err := findCut(ctx, r.store)
		if err != nil {
			return nil, func() {}, err
		}
		cmd.Printf("Reading %s. To take the same again, pass --cut %d.\n", cut, cut.Number)
		if !cmd.Flags().Changed("at") && !cmd.Flags().Changed("cut") {
			r.noteLaterCuts(cmd, cut)
		}
		local, _, remove, err := r.copyOf(ctx, cut)
		if err != nil {
			return nil, remove, err
		}
		saved, err := local.Backup(ctx, r.apply)
		return saved, remove, err
	}
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --from DIR|URL [--at TIME] [--yes]",
		Short: "Bring a fleet back from a backup or an archive, on hosts that were started empty",
		Long: `Start every host of the cluster file on an empty folder, and run this in place of
` + "`afloat init`" + `. The hosts may have any addresses, and there may be more or fewer than
before. The backup gives the groups, the backend and the levels. A host that
cannot run those is restarted on the release that the fleet was committed to.

The result is a new cluster, which the live one refuses, so a drill does no harm.
No client is served until every group is whole. Hosts that hold data are refused.
If this is cut off, run it again. Unless it is a drill, pass --fence-old.

An archive's cut is first brought into the folder for temporary files, where
--program applies its log. That takes room for all data, in the clear.`,
		Example: "  afloat restore --cluster new-cluster.json --from /backups/pay\n" +
			"  afloat restore --cluster new-cluster.json --from s3://archives/pay --key archive.key --at 2027-01-08T14:03:00Z",
	}
	open := restoreFlags(cmd)
	yes := cmd.Flags().BoolP("yes", "y", false, "do not ask")
	dryRun := cmd.Flags().Bool("dry-run", false, "show the backup and the hosts' folders, and change nothing")
	// --fence-old keeps the old hosts from acknowledging writes that the new cluster never gets. It is off by default
	// because a drill is the same command, and must never stop the live fleet. See journal/design/fencing-a-fleet.md.
	fenceOld := cmd.Flags().Bool("fence-old", false, "this is no drill: stop the fleet that the backup is of from serving, if its hosts answer")
	return operate(cmd, func(ctx context.Context, op operator) error {
		saved, remove, err := open(ctx)
		defer remove()
		if err != nil {
			return err
		}
		plan, err := op.PlanRestore(ctx, saved)
		if err == nil && plan.Done && *fenceOld && !*dryRun {
			fmt.Fprintln(op.out, describeFence(saved, op.FenceFormer(ctx, saved)))
		}
		if err != nil || plan.Done {
			return op.conclude(err, "This cluster was restored from %s already. Nothing was changed, and its later writes stand.", saved.Path)
		}
		fmt.Fprintf(op.out, "The backup is %s. Later writes are not in it.\n", describeBackup(saved))
		fmt.Fprintf(op.out, "It goes into these folders, with %d replicas of each group. If the cluster's own volumes are only missing, mount those instead.\n", plan.Directory.Replicas)
		op.printStores(plan.Hosts)
		if len(plan.Restarts) > 0 {
			program, _ := plan.Directory.Commit.Goal.Program()
			fmt.Fprintf(op.out, "The fleet was committed to %s, so %d of these hosts will first restart on that.\n", program, len(plan.Restarts))
		}
		if *fenceOld {
			fmt.Fprintf(op.out, "Cluster %s will be fenced, and then serves no client.\n", saved.ClusterID)
		}
		if *dryRun {
			return nil
		}
		if !*yes {
			if err := op.confirm(ctx, "Restore it there?"); err != nil {
				return err
			}
		}
		if err := op.Restore(ctx, saved, op.printCopying("restored")); err != nil {
			return err
		}
		if *fenceOld {
			fmt.Fprintln(op.out, describeFence(saved, op.FenceFormer(ctx, saved)))
		} else {
			fmt.Fprintln(op.out, "The old fleet was left alone, as for a drill.", adviseFence(saved))
		}
		return op.conclude(nil, "The fleet is restored, as a new cluster, and every group serves.")
	})
}

func fromFlag(cmd *cobra.Command, alternatives string) *string {
	from := cmd.Flags().String("from", "", "a `folder` of backups, for the last of them, or the folder of one"+alternatives)
	require(cmd, "from")
	return from
}

func describeBackup(b *archive.Backup) string {
	return fmt.Sprintf("%s: %d groups and %s of cluster %q (%s), as of %s",
		b.Path, len(b.Groups), humanize.IBytes(uint64(b.Bytes())), b.Cluster, b.ClusterID, b.Began.Format(time.RFC3339))
}

// printCopying returns a function that prints progress every few seconds.
func (op operator) printCopying(verb string) func(fleet.CopyProgress) {
	printed := time.Now()
	return func(p fleet.CopyProgress) {
		if time.Since(printed) >= 5*time.Second {
			printed = time.Now()
			fmt.Fprintf(op.out, "%s %s %d of %d groups, %s\n", printed.Format(time.TimeOnly), verb, p.Groups, p.TotalGroups, humanize.IBytes(uint64(p.Bytes)))
		}
	}
}
