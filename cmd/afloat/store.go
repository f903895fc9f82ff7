package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os/user"
	"slices"
	"strconv"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/status"
)

func storeCommand() *cobra.Command {
	return family(&cobra.Command{
		Use:   "store",
		Short: "Inspect, check, roll back, export or import a stopped store",
		Long: `These need no running host, and refuse a store that one has open. The store's
STORE record alone says which backend is the authority. Those that change a
store, when run as root, act as the user who owns its folder.`,
		Example: `  afloat store inspect --data /var/lib/afloat/store
  afloat store rollback --data /var/lib/afloat/store`,
	}, inspectCommand(), verifyCommand(), rollbackCommand(), exportCommand(), importCommand(), newClusterCommand(), discardCommand(), forgetCommand())
}

// offline gives cmd the flags that name a stopped store, and makes run its body.
func offline(cmd *cobra.Command, run func(afloat.Config) error) *cobra.Command {
	c := afloat.Config{Release: thisRelease(), Kinds: []afloat.Kind{kv.Kind(serviceLevel), fleet.DirectoryKind()}}
	cmd.Flags().StringVar(&c.Dir, "data", "", "the store's `folder`")
	cmd.Flags().StringVar(&c.RuntimeDir, "runtime-dir", "", "the host's runtime `folder` (default: the one that it last used)")
	require(cmd, "data")
	cobra.CheckErr(cmd.MarkFlagDirname("data"))
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
		return run(c)
	}
	return cmd
}

// actAsOwner makes a process that runs as root switch permanently to the user who owns a store. The host can then use
// the files that it creates, and that user's symbolic links cannot redirect root's writes.
func actAsOwner(dir string) error {
	uid, gid, other := disk.OtherOwner(dir)
	if !other {
		return nil
	}
	groups := []int{gid}
	if owner, err := user.LookupId(strconv.Itoa(uid)); err == nil {
		ids, _ := owner.GroupIds() // the folder's own group will do
		for _, id := range ids {
			if n, err := strconv.Atoi(id); err == nil {
				groups = append(groups, n)
			}
		}
	}
	err := syscall.Setgroups(groups)
	if err == nil {
		err = syscall.Setgid(gid)
	}
	if err == nil {
		err = syscall.Setuid(uid)
	}
	if err != nil {
		return fmt.Errorf("become user %d, who owns %s: %w; nothing was changed. Run this as that user", uid, dir, err)
	}
	return nil
}

func inspectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "inspect --data DIR",
		Short:   "Describe a store and its replicas",
		Example: "  afloat store inspect --data /var/lib/afloat/store --json",
	}
	asJSON := jsonFlag(cmd)
	return offline(cmd, func(c afloat.Config) error {
		r, err := afloat.InspectStore(c)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), r)
		}
		return printStore(cmd.OutOrStdout(), r)
	})
}

func printStore(out io.Writer, r afloat.StoreReport) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "host\t%d of cluster %s, last run by release %s\n", r.Host, r.Cluster, r.Release)
	if r.ClusterID != 0 {
		fmt.Fprintf(w, "cluster id\t%016x\n", r.ClusterID)
	}
	for _, path := range r.SetAside {
		fmt.Fprintf(w, "set aside\t%s\n", path)
	}
	fmt.Fprintf(w, "authority\t%s, %s\nmirror\t%s\n", r.Authority, bytesText(r.DiskBytes), cmp.Or(r.Mirror, "none"))
	for _, k := range r.Kept {
		fmt.Fprintf(w, "kept\tthe former authority in %s, because %s\n", k.Dir, k.Why)
	}
	if r.Target != "" {
		fmt.Fprintf(w, "switching to\t%s\n", r.Target)
	}
	if r.Mismatch != "" {
		fmt.Fprintf(w, "mismatch\t%s\n", r.Mismatch)
	}
	fmt.Fprintf(w, "format\t%d\n", r.Format)
	fmt.Fprintf(w, "protocol floor\t%d\n\n", r.ProtocolFloor)
	fmt.Fprintln(w, "GROUP\tKIND\tSTANDING\tTERM\tVOTE\tSNAPSHOT\tLAST ENTRY")
	for _, p := range r.Replicas {
		if p.Removed != 0 {
			fmt.Fprintf(w, "%d\t\tremoved\t\t\t\t\n", p.Group)
			continue
		}
		fmt.Fprintf(w, "%d\t%s\t%s\t%d\t%d\t%d\t%d\n", p.Group, p.Kind, p.Standing, p.Term, p.Vote, p.Snapshot.Index, p.Last)
	}
	return w.Flush()
}

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "verify --data DIR",
		Short:   "Read a whole store, check every checksum, and compare its mirror",
		Example: "  afloat store verify --data /var/lib/afloat/store",
	}
	asJSON := jsonFlag(cmd)
	return offline(cmd, func(c afloat.Config) error {
		v, err := afloat.VerifyStore(c)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), v)
		}
		cmd.Printf("Read %s of %d groups on %s, and found no damage.\n", bytesText(v.Bytes), v.Groups, v.Authority)
		cmd.Printf("Its checksum is %s.\n", v.Checksum)
		if v.Mirror != "" {
			cmd.Printf("The mirror on %s agrees. It has yet to catch up in %d groups.\n", v.Mirror, v.Behind)
		} else {
			cmd.Println("No mirror was compared: the store has none that this program can read.")
		}
		return nil
	})
}

func rollbackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollback --data DIR",
		Short: "Switch a store back, so that the old release can run on it",
		Long: `For a host on which the new release will not serve. Either release's program can do it.

If the flat files are provably complete, as after a clean stop, they are taken up as
they are. If not, the new release's program brings them up to date and verifies them.
If it cannot read the new backend, or this is the old release's program, the command
is refused. With --allow-stale they are then taken up as stale replicas, which catch up
from their peers before they vote or answer. So do that on a minority of each group, and
wait until the fleet is healthy. The new backend is kept as it was until they have caught
up, and --to with its name, with the new release's program, undoes the rollback.

Once a commit has deleted the mirror it is refused.`,
		Example: "  afloat store rollback --data /var/lib/afloat/store",
	}
	to := cmd.Flags().String("to", "flat", "the `backend` to go back to")
	// --allow-stale lets a host roll back onto its copy on the old backend although that lacks recent writes, and does
	// not affect speed. It is off by default because the host's replicas must then catch up before they vote, so using
	// it on every host at once leaves no voter. Use it on a minority of each group, if the new program cannot run. See
	// journal/design/stale-take-up.md.
	allowStale := cmd.Flags().Bool("allow-stale", false, "go back even if the replicas may then lack acknowledged writes")
	return offline(cmd, func(c afloat.Config) error {
		if err := actAsOwner(c.Dir); err != nil {
			return err
		}
		// If the store cannot be inspected, the rollback says why.
		if r, err := afloat.InspectStore(c); err == nil && r.ProtocolFloor > 1 && *to != r.Authority && *to != r.Mirror &&
			!slices.ContainsFunc(r.Kept, func(k status.Kept) bool { return k.Backend == *to }) {
			return fmt.Errorf("the store is committed to level %d and has no mirror on %s, so there is no way back; "+
				"nothing was changed. Start release %s, or a later one", r.ProtocolFloor, *to, r.Release)
		}
		var options []afloat.RollbackOption
		if *allowStale {
			options = append(options, afloat.AllowStale)
		}
		if err := afloat.RollbackStore(c, *to, options...); err != nil {
			return err
		}
		cmd.Printf("The store's authority is %s.\n", *to)
		r, _ := afloat.InspectStore(c) // only for show
		isStale := func(p backend.Replica) bool { return p.Removed == 0 && p.Standing == backend.Stale }
		if slices.ContainsFunc(r.Replicas, isStale) {
			cmd.Println("It has stale replicas. Start the host, and let it catch up before you do this on another.")
		}
		for _, k := range r.Kept {
			cmd.Printf("The former authority is kept in %s, because %s.\n", k.Dir, k.Why)
		}
		return nil
	})
}

func whichFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("which", "", "the former authority's `folder`, if the store keeps several")
}

func discardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "discard --data DIR --lose-writes",
		Short: "Delete the former authority that a stale rollback has kept",
		Long: `After a rollback with --allow-stale, the former authority is kept until a host that can
read it has seen all its replicas catch up. That never happens if a group was recovered by
force, if the backend is damaged, or if the host stays on the old release. This deletes it.

ACKNOWLEDGED WRITES THAT ONLY IT HOLDS ARE LOST FOR GOOD. It holds none if the fleet is
healthy and no group was recovered. To save it first, use "afloat store export --kept", and
if that fails, copy its folder. If the store keeps several, both commands need --which.`,
		Example: "  afloat store discard --data /var/lib/afloat/store --lose-writes",
	}
	// --lose-writes allows freeing the space of a former backend whose files were kept after a rollback; the gain was
	// not measured. It is off by default because that backend may hold the last copy of a write. Use it when the fleet
	// is healthy and no group was recovered, or after an export. See journal/design/stale-take-up.md.
	sure := cmd.Flags().Bool("lose-writes", false, "accept the loss of any write that only the former authority holds")
	which := whichFlag(cmd)
	return offline(cmd, func(c afloat.Config) error {
		if !*sure {
			return errors.New("the former authority may hold the last copy of acknowledged writes; nothing was changed. To delete it all the same, add --lose-writes")
		}
		if err := actAsOwner(c.Dir); err != nil {
			return err
		}
		if err := afloat.DiscardKept(c, *which); err != nil {
			return err
		}
		cmd.Println("The store no longer keeps that former authority. Any write that only it held is lost.")
		return nil
	})
}

func forgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget --data DIR",
		Short: "Delete a store's mark from the runtime folder, as a reboot would",
		Long: `The mark shows that the disk has lost nothing since the host last ran. Without it,
the store's replicas are unproven until their groups confirm them. This deletes
nothing in the store's folder.`,
		Example: "  afloat store forget --data /var/lib/afloat/store",
	}
	return offline(cmd, func(c afloat.Config) error {
		if err := actAsOwner(c.Dir); err != nil {
			return err
		}
		if err := afloat.ForgetMark(c); err != nil {
			return err
		}
		cmd.Printf("The runtime folder has no mark of the store at %s.\n", c.Dir)
		return nil
	})
}
