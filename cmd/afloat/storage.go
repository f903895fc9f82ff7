package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

func storageCommand() *cobra.Command {
	return family(&cobra.Command{
		Use:   "storage",
		Short: "Change, check or back up one host's storage while it serves",
		Long:  "These work on a running host. For a stopped one, see `afloat store`.",
		Example: `  afloat storage migrate --cluster cluster.json --host 3 --to pebble
  afloat storage migrate --cluster cluster.json --host 3 --to flat`,
	},
		migrateCommand(),
		onStorage("pause", "Stop work on the mirror, and keep what is copied", atOnce((*fleet.Client).PauseStorage)),
		onStorage("resume", "Go on with a paused migration", atOnce((*fleet.Client).ResumeStorage)),
		onStorage("abort", "Give up a migration that has not switched", atOnce((*fleet.Client).AbortStorage)),
		dropCommand(),
		upgradeStorageCommand(),
		onStorage("verify", "Read both backends back, and compare them", (*fleet.Client).VerifyStorage),
		backupCommand())
}

// storageWork is an operation on a host's store that reports its progress.
type storageWork func(c *fleet.Client, ctx context.Context, id afloat.HostID, progress func(afloat.StorageStatus)) error

func atOnce(call func(*fleet.Client, context.Context, afloat.HostID) error) storageWork {
	return func(c *fleet.Client, ctx context.Context, id afloat.HostID, _ func(afloat.StorageStatus)) error {
		return call(c, ctx, id)
	}
}

// onStorage makes a command that shows the work's progress, and then the state of the store.
func onStorage(name, short string, work storageWork) *cobra.Command {
	cmd := &cobra.Command{
		Use:     name + " --host N",
		Short:   short,
		Example: "  afloat storage " + name + " --cluster cluster.json --host 3",
	}
	asJSON := cmd.Flags().Bool("json", false, "print the store's state as JSON, a line at a time; the last line is the outcome")
	return operateOnHost(cmd, func(ctx context.Context, op operator, id afloat.HostID) error {
		bar := progress{out: op.out, asJSON: *asJSON}
		err := work(op.Client, ctx, id, bar.show)
		bar.end()
		if err != nil {
			return err
		}
		report, err := op.Report(ctx, id)
		if err != nil {
			return fmt.Errorf("that was done, but host %d has since stopped answering: %w", id, err)
		}
		s := report.Storage
		if *asJSON {
			return json.NewEncoder(op.out).Encode(s)
		}
		if name == "migrate" && s.Checksum != "" {
			fmt.Fprintf(op.out, "At the switch, both backends had the checksum %s.\n", s.Checksum)
		}
		if name == "upgrade" {
			return op.conclude(nil, "Host %d's store has format %d.", id, s.Format)
		}
		if s.Mirror == "" {
			return op.conclude(nil, "Host %d serves from %s, and has no mirror.", id, s.Authority)
		}
		return op.conclude(nil, "Host %d serves from %s. Its mirror on %s is %s.", id, s.Authority, s.Mirror, s.Stage)
	})
}

func migrateCommand() *cobra.Command {
	var cmd *cobra.Command
	var to, into string
	var yes bool
	cmd = onStorage("migrate", "Mirror a host's store onto another backend, verify it, and switch",
		func(c *fleet.Client, ctx context.Context, id afloat.HostID, progress func(afloat.StorageStatus)) error {
			report, err := c.Report(ctx, id)
			if err != nil {
				return err
			}
			// Ask only if the migration would delete the copy on the old backend that a rollback needs. Every release
			// has the flat backend, so a host on flat needs no such copy. A second backend that is the target of an
			// unfinished migration is not such a copy either.
			s := report.Storage
			wayBack := s.Authority != "flat" && (s.Mirror == "flat" || s.Mirror != "" && s.Mirror != s.Target)
			if wayBack && !yes && !slices.Contains([]string{s.Authority, s.Mirror, s.Target}, to) && slices.Contains(report.Backends, to) {
				if err := confirmDeletion(ctx, cmd, id, s.Mirror); err != nil {
					return err
				}
			}
			return c.Migrate(ctx, id, to, into, progress)
		})
	cmd.Long = `The former backend stays as the mirror, so migrating to it again is quick: that
is the way back. A store has one mirror, so a migration to a third backend, or
into another folder, deletes the present one first. It asks before a third
backend takes the place of the way back.

The host goes on by itself if this command is interrupted.`
	cmd.Use += " --to BACKEND"
	cmd.Example += " --to pebble"
	cmd.Flags().StringVar(&to, "to", "", "the `backend`: pebble, bolt or flat")
	cmd.Flags().StringVar(&into, "into", "", "put the new backend under this `folder` on the host, such as another disk (default: inside the store)")
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask")
	require(cmd, "to")
	suggest(cmd, "to", "pebble", "bolt", "flat")
	return cmd
}

func dropCommand() *cobra.Command {
	var cmd *cobra.Command
	var yes bool
	cmd = onStorage("drop", "Delete the mirror; going back then takes a whole new copy",
		func(c *fleet.Client, ctx context.Context, id afloat.HostID, _ func(afloat.StorageStatus)) error {
			report, err := c.Report(ctx, id)
			if err != nil {
				return err
			}
			if mirror := report.Storage.Mirror; mirror != "" && !yes {
				if err := confirmDeletion(ctx, cmd, id, mirror); err != nil {
					return err
				}
			}
			return c.DropMirror(ctx, id)
		})
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask")
	return cmd
}

func upgradeStorageCommand() *cobra.Command {
	var cmd *cobra.Command
	var yes bool
	cmd = onStorage("upgrade", "Let a write wait for one sync, and give up the way back to version 0.0.6",
		func(c *fleet.Client, ctx context.Context, id afloat.HostID, _ func(afloat.StorageStatus)) error {
			report, err := c.Report(ctx, id)
			switch {
			case err != nil || report.Storage.Format > 1:
				return err
			case report.Storage.Format == 0:
				return fmt.Errorf("host %d runs version 0.0.6, which has only format 1; roll it to this version first", id)
			case !yes:
				question := fmt.Sprintf("Version 0.0.6 will refuse host %d's store for good. Upgrade it?", id)
				if err := (operator{cmd: cmd, out: cmd.ErrOrStderr()}).confirm(ctx, question); err != nil {
					return err
				}
			}
			return c.UpgradeStorage(ctx, id)
		})
	cmd.Long = `A store that version 0.0.6 may take over has format 1, in which a write waits for
two syncs in a row. This gives it format 2, which both releases of later
versions read. "afloat rollout commit" does the same for every host.`
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask")
	return cmd
}

// printFormats adds a line with the stores' formats to the summary of status.
func printFormats(w io.Writer, hosts []fleet.HostStatus) {
	var first, second int
	for i := range hosts {
		if h := &hosts[i]; h.Storage.Format > 1 {
			second++
		} else if h.Up {
			first++
		}
	}
	var parts []string
	if second > 0 {
		parts = append(parts, fmt.Sprintf("%d in format 2: one sync a write", second))
	}
	if first > 0 {
		parts = append(parts, fmt.Sprintf("%d in format 1, for version 0.0.6: two syncs a write, until a commit or `afloat storage upgrade`", first))
	}
	if len(parts) > 0 {
		fmt.Fprintf(w, "Stores\t%s\n", strings.Join(parts, "; "))
	}
}

// confirmDeletion asks whether to delete the second backend that gets a copy of a host's writes (the mirror). It asks
// on standard error, so that --json prints only JSON.
func confirmDeletion(ctx context.Context, cmd *cobra.Command, id afloat.HostID, mirror string) error {
	return operator{cmd: cmd, out: cmd.ErrOrStderr()}.confirm(ctx, fmt.Sprintf(
		"Without its mirror, host %d's way back to %s is a whole new copy of its store. Delete the mirror?", id, mirror))
}
