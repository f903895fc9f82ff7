package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/replay"
)

// This file has the code shared by the commands that read a continuous archive.

// archiveReader is an archive's store, with the keys to decrypt it and the program that applies its log.
type archiveReader struct {
	store  timeline.Store
	opener archive.Opener
	apply  timeline.Applier
}

// readerFlags adds --program and --any-program, and returns a function that opens an archive with them and with key.
func readerFlags(cmd *cobra.Command, key func() (archive.Opener, error)) func(location string) (archiveReader, error) {
	program := cmd.Flags().String("program", "", "the `program` that the fleet's hosts run, which applies an archive's log (default: this one)")
	// --any-program helps if the fleet's build is lost, or has a bug that a later build fixes. It is off by default
	// because the restored state is whatever the program computes. See journal/design/continuous-archive.md.
	anyProgram := cmd.Flags().Bool("any-program", false, "let --program be a build that did not serve for all of the log that it applies")
	return func(location string) (archiveReader, error) {
		store, storeErr := openStore(location)
		opener, keyErr := key()
		self, selfErr := os.Executable()
		apply := replay.Program(cmp.Or(*program, self), cmd.ErrOrStderr())
		if *anyProgram {
			apply = apply.WithAnyProgram()
		}
		return archiveReader{store, opener, apply}, cmp.Or(storeErr, keyErr, selfErr)
	}
}

// moment is a flag for a time. It requires a time zone, since a restore that is an hour off would go unnoticed.
type moment struct{ time.Time }

func (m *moment) Type() string { return "time" }

func (m *moment) String() string {
	if m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339Nano)
}

func (m *moment) Set(text string) (err error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02 15:04:05Z07:00", "2006-01-02 15:04Z07:00"} {
		if m.Time, err = time.Parse(layout, text); err == nil && !m.IsZero() {
			return nil
		}
	}
	return errors.New("give a date, a time and a zone, such as 2027-01-08T14:03:00Z or 2027-01-08T15:03:00+01:00")
}

// cutFlags adds --at and --cut, and returns a function that finds the archive's restore point (cut) which they name, or
// else the last one.
func cutFlags(cmd *cobra.Command) func(context.Context, timeline.Store) (*timeline.Cut, error) {
	var at moment
	cmd.Flags().Var(&at, "at", "take an archive's last cut before this `time`, such as 2027-01-08T14:03:00Z (default: its last)")
	number := cmd.Flags().Uint64("cut", 0, "take the archive's cut with this `number`, which needs no later object")
	// --inconsistent recovers what the other groups wrote while one group had no quorum. It is off by default because a
	// payment between two groups may then be restored in only one of them. See journal/design/continuous-archive.md.
	inconsistent := cmd.Flags().Bool("inconsistent", false, "let --cut be one in which groups without a quorum are behind the others, which can make or lose money")
	cmd.MarkFlagsMutuallyExclusive("at", "cut")
	return func(ctx context.Context, store timeline.Store) (*timeline.Cut, error) {
		if *inconsistent && !cmd.Flags().Changed("cut") {
			return nil, errors.New("--inconsistent needs --cut; `afloat archive check` names the last")
		} else if !cmd.Flags().Changed("cut") {
			return timeline.Before(ctx, store, at.Time)
		}
		cut, err := timeline.ReadCut(ctx, store, *number)
		if err == nil && *inconsistent && len(cut.Behind) > 0 {
			cmd.Printf("The groups %v are behind the others, by up to the time since cut %d. What went between them meanwhile may be there at only one end.\n", cut.Behind, cut.LastInStep)
			cmd.Println("They are restored as after a forced recovery, so `afloat status` may then ask for `afloat group reopen`.")
			cut.AcceptBehind()
		}
		return cut, err
	}
}

// refuseCutFlags refuses --at and --cut for a plain backup, so that it is not mistaken for the state at the requested
// time.
func refuseCutFlags(cmd *cobra.Command, location string) error {
	if cmd.Flags().Changed("at") || cmd.Flags().Changed("cut") {
		return fmt.Errorf("--at and --cut need a continuous archive, and %s is none", location)
	}
	return nil
}

// noteLaterCuts tells the operator if the last cut that can be restored is not the archive's last.
func (r archiveReader) noteLaterCuts(cmd *cobra.Command, cut *timeline.Cut) {
	if end, err := timeline.End(cmd.Context(), r.store, cut); err == nil && end.Number > cut.Number && !end.Fence && !end.Restorable() {
		cmd.Printf("The archive goes on to %s, but those cuts cannot be restored as they are; see `afloat archive check`.\n", end)
	}
}

// scratchPrefix names the temporary copies of an archive. Dead ones are deleted by that prefix and a number, so it is
// none that a user would give to an archive.
const scratchPrefix = "afloat-unfinished-copy-"

// copyOf downloads an archive's restore point into a new temporary folder. The caller must call remove, which is never
// nil.
func (r archiveReader) copyOf(ctx context.Context, cut *timeline.Cut) (local *timeline.Copy, scratch string, remove func(), err error) {
	draft, err := disk.NewDraft(os.TempDir(), scratchPrefix)
	if err != nil {
		return nil, "", func() {}, err
	}
	if local, err = timeline.OpenScratchCopy(filepath.Join(draft.Path, "copy")); err != nil {
		return nil, "", draft.Close, err
	}
	return local, draft.Path, func() { _ = local.Close(); draft.Close() }, local.Update(ctx, r.store, r.opener, cut)
}
