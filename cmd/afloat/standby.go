package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// This file has the command that keeps a standby's folder up to date.

// standbyPoll is how often a standby looks for the archive's next restore point.
const standbyPoll = 500 * time.Millisecond

// standbyScrub is the time in which a standby reads its whole folder once.
const standbyScrub = time.Hour

func standbyDirFlag(cmd *cobra.Command) *string {
	dir := cmd.Flags().String("dir", "", "the standby's `folder`, which holds all data in the clear")
	require(cmd, "dir")
	return dir
}

func standbyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "standby --from URL --dir DIR",
		Short: "Follow an archive into a local folder, so that a promotion has little left to do",
		Long: `Run this beside hosts that were started empty. It downloads, checks and applies
each cut as it comes, and prints the time up to which it has come. It touches no
host, and ends when ` + "`afloat promote`" + ` has fenced the archive or taken the folder.`,
		Example: "  afloat standby --from s3://archives/pay --key archive.key --dir /var/lib/afloat-standby",
		Args:    cobra.NoArgs,
	}
	from, dir, open := archiveFlag(cmd), standbyDirFlag(cmd), readerFlags(cmd, keyFlag(cmd))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		r, err := open(*from)
		if err != nil {
			return err
		}
		s := standby{archiveReader: r, cmd: cmd, dir: *dir}
		for ctx := cmd.Context(); ; {
			switch err := s.follow(ctx); {
			case ctx.Err() != nil:
				return nil
			case errors.Is(err, timeline.ErrFenced):
				cmd.Println("The archive is fenced, so the standby ends.")
				return nil
			case errors.Is(err, errPromoted):
				cmd.Printf("A promotion has taken %s, so the standby ends. To follow another archive, name an empty folder.\n", s.dir)
				return nil
			case errors.Is(err, errAskedFor), errors.Is(err, disk.ErrLocked) && s.opened: // If the promotion is refused, the standby goes on.
				sleepFor(ctx, standbyPoll)
			case errors.Is(err, timeline.ErrOtherCluster), s.printed.IsZero() && !errors.Is(err, timeline.ErrEmpty) && !errors.Is(err, errTooEarly) && !errors.Is(err, errNotYet): // A flag may be wrong.
				return err
			default:
				cmd.PrintErrln(time.Now().Format(time.TimeOnly), "the standby is held up:", err)
				sleepFor(ctx, 10*standbyPoll)
			}
		}
	}
	return cmd
}

var errPromoted, errAskedFor = errors.New("the folder was promoted"), errors.New("a promotion has asked for the folder")

type standby struct {
	archiveReader
	cmd *cobra.Command
	dir string
	// opened means that the standby has opened the folder at least once. printed is when it last printed its progress.
	opened  bool
	printed time.Time
}

// follow opens the folder and keeps it up to date, until an error occurs or a promotion asks for the folder.
func (s *standby) follow(ctx context.Context) error {
	local, err := timeline.OpenCopy(s.dir)
	if err != nil {
		return err
	}
	defer local.Close()
	if s.opened = true; local.Promoted {
		return errPromoted
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ; ctx.Err() == nil; sleepFor(ctx, standbyPoll/5) {
			if local.IsAskedFor() {
				cancel(errAskedFor)
			}
		}
	}()
	err = s.update(ctx, local)
	return cmp.Or(context.Cause(ctx), err)
}

func (s *standby) update(ctx context.Context, local *timeline.Copy) error {
	cut, err := timeline.Newest(ctx, s.store, local.Cut)
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, timeline.ErrDamaged) || err != nil && local.Cut != nil {
		return fmt.Errorf("%w: %w", errNotYet, err)
	} else if err == nil && s.printed.IsZero() {
		tellOfDamage(s.cmd, local.ForgetIfDamaged())
	}
	for scrubbed := time.Now(); err == nil; cut, err = s.next(ctx, cut) {
		share := float64(time.Since(scrubbed)) / float64(standbyScrub)
		scrubbed = time.Now()
		tellOfDamage(s.cmd, local.Scrub(share))
		if err := local.Update(ctx, s.store, s.opener, cut); err != nil {
			return err
		}
		if s.printed.IsZero() { // At the start, test that the program can apply the log.
			err = s.tryProgram(ctx, local)
		}
		if err == nil {
			err = local.Shorten(ctx, s.apply)
		}
		if err != nil {
			return err
		}
		if time.Since(s.printed) >= time.Minute {
			s.printed = time.Now()
			s.cmd.Printf("%s the standby has %s\n", s.printed.Format(time.TimeOnly), withAge(cut))
		}
	}
	return err
}

// errNotYet is no reason to end: the archiver may not have begun, or the standby has worked with these flags before.
var errNotYet = errors.New("the archive cannot be read yet")

var errTooEarly = errors.New("the archive does not yet have the snapshots that follow the last rollout")

func (s *standby) tryProgram(ctx context.Context, local *timeline.Copy) error {
	err := local.TryApplier(ctx, s.apply)
	if err == nil {
		return nil
	}
	if head, _ := timeline.Head(ctx, s.store, local.Cut); head != nil && !head.Fence && (head.AwaitsSnapshots() || head.ProgramsSince > local.Cut.Number || local.Cut.AwaitsSnapshots()) {
		return fmt.Errorf("%w: %w", errTooEarly, err)
	}
	return err
}

func tellOfDamage(cmd *cobra.Command, err error) {
	if err != nil {
		cmd.PrintErrln("The standby's folder is damaged, and is kept until the archive has replaced it:", err)
	}
}

// next waits for the archive's restore points later than after, and returns the last of them that can be restored.
func (s *standby) next(ctx context.Context, after *timeline.Cut) (found *timeline.Cut, _ error) {
	for number, waited := after.Number+1, time.Now(); ; {
		switch cut, err := timeline.ReadCut(ctx, s.store, number); {
		case errors.Is(err, fs.ErrNotExist) && found != nil:
			return found, nil
		case errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil && time.Since(waited) < 2*time.Minute:
			sleepFor(ctx, standbyPoll)
		case errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("the archive has nothing to restore after %s", after)
		case err != nil:
			return nil, err
		case cut.Fence:
			return nil, timeline.ErrFenced
		default:
			if number++; cut.Restorable() {
				found = cut
			}
		}
	}
}

func sleepFor(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
