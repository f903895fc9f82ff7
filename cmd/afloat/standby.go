package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// This file has the commands of a standby.

// standbyPoll is how often a standby looks for the next cut, and a promotion for the standby's end.
const standbyPoll = 500 * time.Millisecond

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
host, and ends when ` + "`afloat promote`" + ` has fenced the archive.`,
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
		for ctx := cmd.Context(); ; sleepFor(ctx, 10*standbyPoll) {
			switch err := s.follow(ctx); {
			case ctx.Err() != nil:
				return nil
			case errors.Is(err, timeline.ErrFenced):
				cmd.Println("The archive is fenced, so the standby ends.")
				return nil
			case s.printed.IsZero() && !errors.Is(err, timeline.ErrEmpty): // It has never worked, so a flag may be wrong.
				return err
			default:
				cmd.PrintErrln(time.Now().Format(time.TimeOnly), "the standby is held up:", err)
			}
		}
	}
	return cmd
}

type standby struct {
	archiveReader
	cmd     *cobra.Command
	dir     string
	printed time.Time
}

// follow returns at the first error.
func (s *standby) follow(ctx context.Context) error {
	local, err := timeline.OpenCopy(s.dir)
	if err != nil {
		return err
	}
	defer local.Close()
	cut, err := timeline.Before(ctx, s.store, time.Time{})
	if err == nil && s.printed.IsZero() {
		err = local.ClearIfDamaged()
	}
	for ; err == nil; cut, err = s.next(ctx, cut) {
		if err := local.Update(ctx, s.store, s.opener, cut); err != nil {
			return err
		}
		if s.printed.IsZero() { // This also shows that the program can do its part.
			_, err = local.Backup(ctx, s.apply)
		} else {
			err = local.Shorten(ctx, s.apply)
		}
		if err != nil {
			return err
		}
		if time.Since(s.printed) >= time.Minute {
			s.printed = time.Now()
			s.cmd.Printf("%s the standby has %s, which is %v old\n", s.printed.Format(time.TimeOnly), cut, time.Since(cut.Time).Round(time.Second))
		}
	}
	return err
}

// next waits for later cuts, and returns the last that can be restored.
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

func promoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote --from URL --dir DIR [--yes]",
		Short: "End an archive, and put its last cut into service on the standby's hosts",
		Long: `The cluster file is that of the standby's hosts, which were started empty. This
fences the archive, so that the old fleet can never add to it, and restores its
last cut from the standby's folder. The result is a new cluster.

It does not stop the old fleet: keep your clients away from that. If this is cut
off, run it again. For a drill, use ` + "`afloat restore`" + `, which fences nothing.`,
		Example: "  afloat promote --cluster standby.json --from s3://archives/pay --key archive.key --dir /var/lib/afloat-standby",
	}
	from, dir, open := archiveFlag(cmd), standbyDirFlag(cmd), readerFlags(cmd, keyFlag(cmd))
	yes := cmd.Flags().BoolP("yes", "y", false, "do not ask")
	return operate(cmd, func(ctx context.Context, op operator) error {
		r, err := open(*from)
		if err != nil {
			return err
		}
		if err := op.checkPromotion(ctx, r, *yes); err != nil {
			return err
		}
		cut, err := timeline.Fence(ctx, r.store)
		if err != nil {
			return err
		}
		fmt.Fprintf(op.out, "The archive is fenced, and ends with %s.\n", cut)
		local, saved, err := op.takeOverStandby(ctx, r, *dir, cut)
		if err != nil {
			return fmt.Errorf("%w\nNo host was changed. Run this again", err)
		}
		defer local.Close()
		return op.conclude(op.Restore(ctx, saved, op.printCopying("restored")),
			"The standby is promoted, as a new cluster, and every group serves. Point your clients at it, and archive it to a new place.")
	})
}

// checkPromotion refuses hosts that are not empty and a wrong key, and asks. Once the archive is fenced, it only asks.
func (op operator) checkPromotion(ctx context.Context, r archiveReader, yes bool) error {
	if last, err := timeline.Last(ctx, r.store); err != nil {
		return err
	} else if fenced := last != nil && last.Fence; fenced && yes {
		return nil
	} else if fenced {
		return op.confirm(ctx, "A promotion has fenced this archive already. Go on with it, on these hosts?")
	}
	cut, err := timeline.Before(ctx, r.store, time.Time{})
	if err != nil {
		return err
	}
	hosts, err := op.EmptyHosts(ctx)
	if err = errors.Join(err, cut.CheckKey(ctx, r.store, r.opener)); err != nil {
		return fmt.Errorf("the archive was not fenced: %w", err)
	}
	fmt.Fprintf(op.out, "The archive of cluster %q (%s) has %s, which is %v old. It goes into these folders.\n", cut.Cluster, cut.ClusterID, cut, time.Since(cut.Time).Round(time.Second))
	if op.printStores(hosts); yes {
		return nil
	}
	return op.confirm(ctx, "End the archive for good, and promote the standby?")
}

// takeOverStandby waits until the standby has seen the fence, and brings its folder up to the last cut.
func (op operator) takeOverStandby(ctx context.Context, r archiveReader, dir string, cut *timeline.Cut) (*timeline.Copy, *archive.Backup, error) {
	local, err := timeline.OpenCopy(dir)
	for began := time.Now(); errors.Is(err, disk.ErrLocked) && ctx.Err() == nil; local, err = timeline.OpenCopy(dir) {
		if sleepFor(ctx, standbyPoll/5); time.Since(began) >= 5*time.Second {
			began = time.Now()
			op.cmd.PrintErrln(began.Format(time.TimeOnly), "waiting for the standby to end:", err)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	var saved *archive.Backup
	if err = local.ClearIfDamaged(); err == nil {
		err = local.Update(ctx, r.store, r.opener, cut)
	}
	if err == nil {
		saved, err = local.Backup(ctx, r.apply)
	}
	if err != nil {
		return nil, nil, errors.Join(err, local.Close())
	}
	return local, saved, nil
}
