package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/fleet/archive/keys"
	"github.com/afloat-raft/afloat/fleet/archive/s3"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// This file has the commands that write and check a continuous archive.

func archiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive --to URL [--encrypt-to FILE]",
		Short: "Copy the fleet's snapshots and log to a folder or a bucket, until this is stopped",
		Long: `Every few seconds this stores a cut: all groups as they were at one instant.
` + "`afloat restore --at`" + ` brings any cut back, and ` + "`afloat standby`" + ` follows them.

Run one archiver, near the hosts. It keeps nothing itself, and goes on from the
archive's last cut. It waits out every fault, and the fleet serves meanwhile.

For s3://BUCKET/PREFIX, set AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY.`,
		Example: "  afloat archive --cluster cluster.json --to s3://archives/pay --encrypt-to archive.pub\n  afloat archive check --from s3://archives/pay",
	}
	var o fleet.ArchiveOptions
	f, sealer := cmd.Flags(), encryptToFlag(cmd)
	to := f.String("to", "", "a folder, or the `URL` s3://BUCKET/PREFIX")
	f.DurationVar(&o.Every, "every", fleet.DefaultCutEvery, "the time between two cuts, up to a minute")
	f.DurationVar(&o.Keep, "keep", fleet.DefaultArchiveKeep, "how far back the archive can be restored")
	inTheClear := f.Bool("unencrypted", false, "write to a bucket, or go on with an encrypted archive, without --encrypt-to")
	verbose := f.BoolP("verbose", "v", false, "print each cut")
	require(cmd, "to")
	cmd.MarkFlagsMutuallyExclusive("unencrypted", "encrypt-to")
	cmd.AddCommand(checkArchiveCommand(), forgetArchiveCommand())
	return operate(cmd, func(ctx context.Context, op operator) (err error) {
		if o.EncryptTo, err = sealer(); err != nil {
			return err
		}
		store, err := openForWriting(ctx, *to, o.EncryptTo != nil || *inTheClear)
		if err != nil {
			return err
		}
		diary := &archiveDiary{cmd: cmd, verbose: *verbose}
		o.OnCut, o.OnTrouble = diary.cut, diary.trouble
		if err := op.Archive(ctx, store, o); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

// openForWriting opens an archive's store, and creates its folder if necessary. Unless the operator has decided for or
// against encryption, it refuses to write unencrypted data to a bucket, or to an archive that is encrypted.
func openForWriting(ctx context.Context, location string, decided bool) (store timeline.Store, err error) {
	const remedy = "give --encrypt-to a file of public keys, or pass --unencrypted"
	if strings.HasPrefix(location, s3.Scheme) && !decided {
		return nil, errors.New("whoever can read the bucket could read all data; " + remedy)
	}
	if store, err = openStore(location); err != nil {
		return nil, err
	}
	if _, isFolder := store.(timeline.Folder); isFolder {
		if store, err = timeline.MakeFolder(location); err != nil {
			return nil, err
		}
	}
	if decided {
		return store, nil
	}
	last, err := timeline.Last(ctx, store)
	if err == nil && last != nil && len(last.Keys) > 0 {
		err = fmt.Errorf("the archive in %s is encrypted; %s", store, remedy)
	}
	return store, err
}

func openStore(location string) (timeline.Store, error) {
	switch {
	case strings.HasPrefix(location, s3.Scheme):
		return s3.FromEnvironment().Open(location)
	case location == "" || strings.Contains(location, "://"):
		return nil, fmt.Errorf("%q is neither a folder nor s3://BUCKET/PREFIX", location)
	}
	return timeline.Folder(location), nil
}

// isArchive reports whether location is a continuous archive, and not a backup.
func isArchive(location string) bool {
	return strings.Contains(location, "://") || location != "" && timeline.IsFolder(location)
}

// encryptToFlag adds --encrypt-to, and returns a function that reads its public keys. The function returns nil if the
// flag is not given.
func encryptToFlag(cmd *cobra.Command) func() (archive.Sealer, error) {
	file := cmd.Flags().String("encrypt-to", "", "a `file` of public age keys, any of whose private keys can then open the data")
	return func() (archive.Sealer, error) {
		if !cmd.Flags().Changed("encrypt-to") { // An empty value, as from an unset variable, must not turn encryption off.
			return nil, nil //nolint:nilnil // as documented
		}
		return keys.ReadPublic(*file)
	}
}

// keyFlag adds --key, and returns a function that reads its private keys. The function returns nil if the flag is not
// given.
func keyFlag(cmd *cobra.Command) func() (archive.Opener, error) {
	files := cmd.Flags().StringArray("key", nil, "a `file` of private age keys, if the data is encrypted; may be repeated")
	return func() (archive.Opener, error) {
		if len(*files) == 0 {
			return nil, nil //nolint:nilnil // as documented
		}
		return keys.ReadPrivate(*files...)
	}
}

// archiveDiary prints the archiver's progress when its state changes, and a repeated error at most every 30 seconds.
type archiveDiary struct {
	cmd     *cobra.Command
	verbose bool

	mu       sync.Mutex
	state    string
	troubled time.Time
}

func (d *archiveDiary) cut(c fleet.ArchivedCut) {
	d.mu.Lock()
	defer d.mu.Unlock()
	state := "can be restored"
	if len(c.Behind) > 0 {
		state = fmt.Sprintf("is of no one instant: it lacks the newest log of %d groups that have no quorum or have stopped, such as group %d", len(c.Behind), c.Behind[0])
	} else if !c.HasSnapshots() {
		state = "cannot be restored, since some snapshots are not finished"
	} else if !c.Restorable() {
		state = "cannot be restored, since the snapshots for the new build are not finished"
	} else if len(c.Snapshots) > 0 {
		state = "can be restored, and has new snapshots"
	}
	if state != d.state || d.verbose {
		d.cmd.Printf("%s %s %s (%d groups, paused for %v, stored in %v)\n",
			time.Now().Format(time.TimeOnly), c.Cut, state, len(c.Groups), c.Paused.Round(100*time.Microsecond), c.Took.Round(time.Millisecond))
	}
	d.state = state
}

func (d *archiveDiary) trouble(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.state != "" || d.verbose || time.Since(d.troubled) >= 30*time.Second {
		d.state, d.troubled = "", time.Now()
		d.cmd.PrintErrln(time.Now().Format(time.TimeOnly), err)
	}
}

func checkArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check --from URL [--key FILE]",
		Short: "Read a whole archive, and say which times it can restore",
		Long: `This needs no fleet and no key. It holds every object against the chain of cuts,
and exits with status 1 if one is missing or damaged. With the key, it also reads
the last cut as a restore would.`,
		Example: "  afloat archive check --from s3://archives/pay --key archive.key",
		Args:    cobra.NoArgs,
	}
	from, key := archiveFlag(cmd), keyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		store, storeErr := openStore(*from)
		opener, keyErr := key()
		if err := cmp.Or(storeErr, keyErr); err != nil {
			return err
		}
		s, err := timeline.Check(cmd.Context(), store, opener)
		if err != nil {
			return err
		}
		cmd.Printf("The archive of cluster %q (%s) in %s is whole: %s in %d objects.\n", s.Last.Cluster, s.Last.ClusterID, store, humanize.IBytes(uint64(s.Bytes)), s.Objects)
		cmd.Printf("It can restore %d cuts, at most %v apart, from %s to %s.\n", s.Cuts, s.LongestGap.Round(time.Millisecond), s.First, s.Last)
		if programs := s.Last.Restorers(); len(programs) > 0 {
			cmd.Printf("The last of those needs the program %s.\n", strings.Join(programs, " or "))
		}
		if c := s.Unserved; c != nil {
			cmd.Printf("Later cuts, up to %s, have log from before their build served. They need --cut and --any-program, and may then restore wrongly.\n", c)
		}
		if c := s.Uneven; c != nil {
			cmd.Printf("It has later log up to %s, except that of %d groups that had no quorum or had stopped, such as group %d. See `afloat restore --inconsistent`.\n", c, len(c.Behind), c.Behind[0])
		}
		for _, note := range []struct {
			holds bool
			text  string
		}{
			{len(s.Keys) > 0, "Its objects are encrypted to " + strings.Join(s.Keys, ", ") + "."},
			{s.Clear, "It has data in the clear."},
			{!s.Opened, "Nothing was decrypted. Pass --key to see that your key opens the last cut."},
			{s.Fenced, "A standby was promoted from it, so it takes no more cuts."},
		} {
			if note.holds {
				cmd.Println(note.text)
			}
		}
		return nil
	}
	return cmd
}

func archiveFlag(cmd *cobra.Command) *string {
	from := cmd.Flags().String("from", "", "the archive's folder, or its `URL` s3://BUCKET/PREFIX")
	require(cmd, "from")
	return from
}

func forgetArchiveCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:     "forget",
		Short:   "Have the hosts stop reporting the archive's lag, once you have ended the archiver for good",
		Example: "  afloat archive forget --cluster cluster.json",
	}, func(ctx context.Context, op operator) error {
		return op.conclude(op.ForgetArchive(ctx), "No host reports an archive. The archive itself is untouched.")
	})
}
