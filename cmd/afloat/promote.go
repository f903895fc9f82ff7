package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/fleet/archive/keys"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// This file has the command that puts a standby, which is a continuously restored copy of an archive, into service.
// Fencing the archive, so that the old fleet can add nothing to it, cannot be undone, so every check that may refuse
// the promotion comes first.

// archiveWait is the timeout for finding the archive's last restore point. It applies only if the standby's folder
// already has one that could be promoted instead.
const archiveWait = 15 * time.Second

func promoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote --from URL --dir DIR [--yes]",
		Short: "End an archive, and put its last cut into service on the standby's hosts",
		Long: `The cluster file is that of the standby's hosts, which were started empty. This
brings the standby's folder up to the archive's last cut, and checks the hosts and
the program. Only then does it fence the archive, so that the old fleet can never
add to it, and restore the cut. The result is a new cluster.

If the archive is damaged or out of reach, it names the cut that the folder has.
Take that with --cut, or with --no-fence.

The old fleet then stops serving, once this or its archiver reaches it. If this is
cut off, run it again. For a drill, use ` + "`afloat restore`" + `, which fences nothing.`,
		Example: "  afloat promote --cluster standby.json --from s3://archives/pay --key archive.key --dir /var/lib/afloat-standby",
	}
	var p promotion
	from, dir, open := archiveFlag(cmd), standbyDirFlag(cmd), readerFlags(cmd, keyFlag(cmd))
	cmd.Flags().BoolVarP(&p.yes, "yes", "y", false, "do not ask")
	cmd.Flags().Uint64Var(&p.number, "cut", 0, "take the cut with this `number`, and give up any later one")
	// --no-fence lets a standby serve when the archive was lost together with its region. It is off by default because
	// the old fleet can then go on archiving, and the archive may have later cuts. See
	// journal/design/continuous-archive.md.
	cmd.Flags().BoolVar(&p.noFence, "no-fence", false, "take the cut that the folder has, and neither read nor fence the archive")
	cmd.MarkFlagsMutuallyExclusive("cut", "no-fence")
	return operate(cmd, func(ctx context.Context, op operator) (err error) {
		if p.archiveReader, err = open(*from); err != nil {
			return err
		}
		p.operator = op
		if p.folder, err = op.takeFolder(ctx, *dir); err != nil {
			return err
		}
		defer p.folder.Close()
		p.local, p.removeScratch = p.folder, func() {}
		defer func() { p.removeScratch() }()
		return p.run(ctx)
	})
}

// promotion is one run of the command that puts a standby into service.
type promotion struct {
	operator
	archiveReader
	// folder is the standby's. local has the cut that is promoted: it is folder, unless that has a later cut, which is
	// then kept.
	folder, local *timeline.Copy
	removeScratch func()
	yes, noFence  bool
	// number is the number of the restore point (cut) to put into service, or 0 for the archive's last one.
	number uint64
}

// takeFolder opens the standby's folder. If a running standby has locked it, takeFolder asks the standby to release it,
// and waits.
func (op operator) takeFolder(ctx context.Context, dir string) (*timeline.Copy, error) {
	for said := time.Now(); ; sleepFor(ctx, standbyPoll/10) {
		local, err := timeline.OpenCopy(dir)
		if !errors.Is(err, disk.ErrLocked) || ctx.Err() != nil {
			return local, err
		}
		if time.Since(said) >= 5*time.Second {
			said = time.Now()
			op.cmd.PrintErrln(said.Format(time.TimeOnly), "waiting for the standby to let go:", err)
		}
		if err := timeline.AskForCopy(dir); err != nil {
			return nil, err
		}
	}
}

func (p *promotion) run(ctx context.Context) error {
	saved, err := p.prepare(ctx)
	if err != nil {
		return fmt.Errorf("%w\nThe archive was not fenced by this run, and no host was changed", err)
	}
	outcome := "The standby is promoted, as a new cluster, and every group serves. Point your clients at it, and archive it to a new place."
	if p.noFence {
		outcome += "\nThe archive is NOT fenced, so the old fleet can still add to it. Once the archive answers, run this without --no-fence: that only fences it.\n" + adviseFence(saved)
	} else if saved, err = p.fence(ctx); err != nil {
		return fmt.Errorf("%w\nNone of the standby's hosts was changed", err)
	}
	if err := p.folder.MarkPromoted(); err != nil {
		return err
	}
	fenced := make(chan error, 1)
	if !p.noFence {
		go func() { fenced <- p.fenceFleet(ctx, saved) }()
	}
	err = p.conclude(p.Restore(ctx, saved, p.printCopying("restored")), "%s", outcome)
	if !p.noFence {
		fmt.Fprintln(p.out, describeFence(saved, <-fenced))
	}
	return err
}

// fenceFleet fences the old fleet, in case its archiver no longer runs.
func (p *promotion) fenceFleet(ctx context.Context, saved *archive.Backup) error {
	fence, err := timeline.End(ctx, p.store, p.local.Cut)
	if err != nil {
		return err
	} else if !fence.StopsFleet {
		return fmt.Errorf("the fence of %s is of version 0.1.0, which stopped no fleet", p.store)
	}
	gap := fleet.DefaultCutEvery
	if earlier, err := timeline.ReadCut(ctx, p.store, max(p.local.Cut.Number, 4)-3); err == nil { // Some cuts come early, so this spans three.
		gap = min(max(gap, p.local.Cut.Time.Sub(earlier.Time)/3), time.Minute)
	}
	return p.FencePromoted(ctx, saved, fence.Time, gap)
}

// prepare builds a backup from the chosen restore point, checks that the hosts would accept it, and asks the operator
// to confirm.
func (p *promotion) prepare(ctx context.Context) (*archive.Backup, error) {
	if p.local.Cut != nil && p.number == 0 && p.hostsHaveBegun(ctx) {
		p.number = p.local.Cut.Number
	}
	tellOfDamage(p.cmd, p.local.ForgetIfDamaged())
	if p.noFence && p.local.Cut == nil {
		return nil, errors.New("the standby's folder has no whole cut, so a promotion needs the archive")
	}
	if err := p.catchUp(ctx); err != nil {
		return nil, err
	}
	if err := p.checkKey(); err != nil {
		return nil, err
	}
	if err := p.local.TryApplier(ctx, p.apply); err != nil { // This cut may have no log to apply, but one added before the fence may.
		return nil, err
	}
	saved, err := p.local.Backup(ctx, p.apply)
	if err != nil {
		return nil, err
	}
	plan, err := p.PlanRestore(ctx, saved)
	if err != nil {
		return nil, err
	}
	cut, question := p.local.Cut, "End the archive for good, stop the old fleet from serving, and promote the standby?"
	fmt.Fprintf(p.out, "The standby of cluster %q (%s) has %s. It goes into these folders.\n", cut.Cluster, cut.ClusterID, withAge(cut))
	if !p.noFence && p.number == 0 {
		p.noteLaterCuts(p.cmd, cut)
	}
	if p.printStores(plan.Hosts); p.yes {
		return saved, nil
	}
	if p.noFence {
		question = "The archive may have later cuts, and the old fleet can go on adding to it. Promote the standby even so?"
	}
	return saved, p.confirm(ctx, question)
}

// checkKey fails if the promotion may have to read cuts that are added before the fence, and could not decrypt them. A
// folder that is current has needed no key so far.
func (p *promotion) checkKey() error {
	cut := p.local.Cut
	if p.noFence || p.number != 0 || len(cut.Keys) == 0 {
		return nil
	}
	private, given := p.opener.(*keys.Private)
	if !given {
		return fmt.Errorf("%s: %w", p.store, archive.ErrNeedsKey)
	}
	if !slices.ContainsFunc(private.Keys(), func(key string) bool { return slices.Contains(cut.Keys, key) }) {
		return fmt.Errorf("none of the private keys opens %s; it needs that of one of %q", cut, cut.Keys)
	}
	return nil
}

// hostsHaveBegun reports whether an earlier run has already bootstrapped the cluster from the restore point in the
// standby's folder. Only that restore point can then be promoted.
func (p *promotion) hostsHaveBegun(ctx context.Context) bool {
	outline, err := p.local.Outline()
	if err != nil {
		return false
	}
	plan, err := p.PlanRestore(ctx, outline)
	return err == nil && plan.Begun
}

// catchUp updates the standby's folder to the restore point that is to be promoted. If reading the archive fails, the
// error says how to promote the restore point that the folder already has.
func (p *promotion) catchUp(ctx context.Context) error {
	had := p.local.Cut
	if p.noFence || had != nil && had.Number == p.number {
		return nil
	}
	cut, err := p.wantedCut(ctx)
	// Hosts that this run cannot reach may hold the cut of a promoted folder, and a rerun for them needs that very cut.
	keeps := err == nil && p.local.Promoted && had != nil && had.Hash != cut.Hash
	if err == nil && !keeps {
		err = p.local.Update(ctx, p.store, p.opener, cut)
	}
	if keeps && had.ClusterID != cut.ClusterID {
		return fmt.Errorf("the standby's folder is of cluster %s, and %s is the archive of cluster %s; %w", had.ClusterID, p.store, cut.ClusterID, timeline.ErrOtherCluster)
	} else if keeps || errors.Is(err, timeline.ErrOlderCut) && p.local == p.folder {
		p.local, _, p.removeScratch, err = p.copyOf(ctx, cut)
	}
	if err == nil || had == nil || ctx.Err() != nil || errors.Is(err, archive.ErrNeedsKey) || errors.Is(err, timeline.ErrOtherCluster) {
		return err
	}
	return fmt.Errorf("%w\nThe standby's folder has %s. To take that and give up any later writes, pass --cut %d, or --no-fence if the archive is out of reach", err, withAge(had), had.Number)
}

func (p *promotion) wantedCut(ctx context.Context) (*timeline.Cut, error) {
	if p.number != 0 {
		return timeline.ReadCut(ctx, p.store, p.number)
	}
	if p.local.Cut != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, archiveWait)
		defer cancel()
	}
	return timeline.Newest(ctx, p.store, p.local.Cut)
}

// fence keeps the old fleet from adding to the archive. It then builds the backup again, since that fleet may have
// added restore points after prepare.
func (p *promotion) fence(ctx context.Context) (*archive.Backup, error) {
	if err := timeline.Fence(ctx, p.store, p.local.Cut); err != nil {
		return nil, fmt.Errorf("fence the archive: %w\nRun this again, or pass --no-fence to promote %s without a fence", err, withAge(p.local.Cut))
	}
	if err := p.catchUp(ctx); err != nil {
		return nil, fmt.Errorf("the archive is fenced, but: %w", err)
	}
	if p.number == 0 {
		fmt.Fprintf(p.out, "The archive is fenced, and ends with %s.\n", p.local.Cut)
	} else {
		fmt.Fprintf(p.out, "The archive is fenced. Any cut after %s is given up.\n", p.local.Cut)
	}
	return p.local.Backup(ctx, p.apply)
}

func withAge(cut *timeline.Cut) string {
	return fmt.Sprintf("%s, which is %v old", cut, time.Since(cut.Time).Round(time.Second))
}
