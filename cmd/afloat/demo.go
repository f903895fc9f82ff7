package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/load"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/rehearsal"
)

// demo runs a rollout, a rollback and a commit under load, on real processes, and narrates them.
type demo struct {
	rate float64
	// beat is the pause between waves. The work itself would be too quick to watch.
	beat time.Duration
	// faulty, unless it is "", is a program with a planted fault, which the demo tries to roll out first.
	faulty string

	cluster *local.Cluster
	client  *kv.Client
	view    *demoView
}

func demoCommand() *cobra.Command {
	var d demo
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch ten hosts be rebuilt under load, in about two minutes",
		Long: `Starts ten hosts of the old release, and puts a payment load on them. It rolls
them forward, and kills one on the way; rolls them back; rolls them forward again;
commits; and uses a feature of the new level. Every answer is checked. It needs
afloat and afloat-v1 side by side, as make build leaves them.`,
		Example: "  afloat demo\n  afloat demo --rate 5000 --beat 0",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Keep catching signals, so that the demo cleans up however often it is interrupted, and even if its
			// terminal is gone.
			ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
			defer stop()
			// A write to the killed host's socket raises SIGPIPE too. So that signal is caught and ignored, and a
			// failed write shows instead that the output is gone.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
			ctx, interrupt := context.WithCancel(ctx)
			defer interrupt()
			d.view = newDemoView(cmd.OutOrStdout())
			d.view.out = watchedWriter{d.view.out, interrupt}
			err := d.run(ctx)
			if ctx.Err() != nil {
				return errors.New("interrupted; the hosts are stopped, and their files removed")
			}
			return err
		},
	}
	cmd.Flags().Float64Var(&d.rate, "rate", float64(min(2000, 250*runtime.NumCPU())), "requests a second")
	cmd.Flags().DurationVar(&d.beat, "beat", 2*time.Second, "pause between waves, for the eye")
	cmd.Flags().StringVar(&d.faulty, "faulty", "", "first try to roll out this `program`, which has a planted fault; make demo builds one")
	return cmd
}

// watchedWriter calls failed after each write that fails.
type watchedWriter struct {
	io.Writer
	failed func()
}

func (w watchedWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	if err != nil {
		w.failed()
	}
	return n, err
}

func (d *demo) run(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp("", "afloat-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil && d.cluster != nil {
			err = fmt.Errorf("%w\nThe hosts' logs are kept in %s", err, dir)
		} else {
			err = errors.Join(err, os.RemoveAll(dir)) // even after a failure
		}
	}()
	releases, err := d.releases(dir)
	if err != nil {
		return err
	}
	d.view.say("Starting ten v1 hosts in five zones, with 64 groups of five replicas.")
	d.cluster, err = local.Up(ctx, local.Options{Dir: dir, Hosts: 10, Groups: 64, Releases: releases, Release: local.Old, Tied: true})
	if err != nil {
		return err
	}
	defer d.cluster.Close()
	defer func() { err = errors.Join(err, d.cluster.Down(context.WithoutCancel(ctx))) }() // even after a failure
	// Each host has a console too, but this one is not restarted along with them.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	go serveConsole(ctx, listener, d.cluster.Fleet()) //nolint:errcheck // the demo does not depend on it
	d.view.say("Console: http://%s/", listener.Addr())
	d.view.say("Cluster file: %s", d.cluster.File())
	if d.client, err = dialService(ctx, d.cluster.Spec(), ""); err != nil {
		return err
	}
	defer d.client.Close()
	return d.underLoad(ctx)
}

// releases returns the programs for the demo's hosts. It lists the faulty program twice, under two file names, since
// the end of the file's name selects its fault.
func (d *demo) releases(dir string) ([]supervise.Release, error) {
	if d.faulty == "" {
		return local.FindReleases(thisRelease().Name)
	}
	second := filepath.Join(dir, "afloat-"+faultyAtLevel)
	first, err := filepath.Abs(d.faulty)
	if err == nil {
		err = os.Symlink(first, second)
	}
	if err != nil {
		return nil, err
	}
	return local.FindReleases(thisRelease().Name, supervise.Release{Name: faultyProgram, Path: first}, supervise.Release{Name: faultyAtLevel, Path: second})
}

func (d *demo) underLoad(ctx context.Context) error {
	watch := newFleetWatch(d.cluster.Fleet())
	payments, err := load.Start(ctx, d.client, load.Options{
		Rate: d.rate, Zipf: 0.99, Preload: true, Sizes: []load.Size{{Bytes: 1024, Weight: 1}}, OnSecond: d.view.second,
		Watch: func(ctx context.Context) (load.Situation, error) {
			seen, err := watch.look(ctx)
			return d.view.situation(seen.Elections), err
		},
	})
	if err != nil {
		return err
	}
	d.view.say("%.0f requests a second are running, and every answer is checked.", d.rate)
	stopDrawing := d.view.draw(ctx, d.cluster.Fleet())
	err = d.story(ctx)
	stopDrawing()
	if err != nil {
		// Close the client, or the requests in flight would wait for their timeout.
		_ = d.client.Close()
	}
	report := payments.Stop(ctx)
	if err != nil {
		return err
	}
	return d.view.verdict(report)
}

func (d *demo) story(ctx context.Context) error {
	operator := d.cluster.Fleet()
	rollout := fleet.Rollout{To: d.cluster.Spec().FirstRollout.To, Soak: d.beat, OnEvent: d.view.event}
	for _, act := range []struct {
		phase, title string
		play         func() error
	}{
		{load.Rest, "At rest, on the old release and its flat log files.", func() error { return d.pause(ctx, 2) }},
		{faultyProgram, "A build that takes a cent from every payment is rolled out by mistake.", func() error { return d.catchFaultyBuild(ctx, rollout) }},
		{"rehearsal", "Another build has a mistake in a rule that is off until the commit.", func() error { return d.catchFaultyLevel(ctx, rollout) }},
		{"forward", "Rolling forward: restart on v2, mirror to Pebble, verify, switch.", func() error { return d.forwardWithAKill(ctx, rollout) }},
		{"on v2", "Every host runs v2, but nothing new is on until the commit.", func() error { return d.tryMSet(ctx, false) }},
		{"back", "Second thoughts. Rolling back, onto the same flat files.", func() error { return operator.Back(ctx, rollout) }},
		{"forward again", "Rolling forward again.", func() error { return operator.Forward(ctx, rollout) }},
		{"commit", "Committing: the highest level is rehearsed, the groups go there, and the flat files are deleted.", func() error { return operator.Commit(ctx, rollout) }},
		{"committed", "The way back is closed, and the new features are on.", func() error { return d.tryMSet(ctx, true) }},
	} {
		if (act.phase == faultyProgram || act.phase == "rehearsal") && d.faulty == "" {
			continue
		}
		d.view.begin(act.phase, act.title)
		if err := act.play(); err != nil {
			return fmt.Errorf("%s: %w", act.phase, err)
		}
	}
	return nil
}

// These are the supervisors' names for the programs with planted faults.
const faultyProgram, faultyAtLevel = "faulty", "faulty-level"

// catchFaultyBuild rolls out a build that must halt at the first upgraded host (the canary), and rolls it back.
func (d *demo) catchFaultyBuild(ctx context.Context, r fleet.Rollout) error {
	r.To = fleet.Goal{Release: faultyProgram}
	err := d.cluster.Fleet().Forward(ctx, r)
	if !errors.Is(err, fleet.ErrDiffers) {
		return errors.Join(errors.New("the faulty build was not caught"), err)
	}
	d.view.say("Halted at the canary, which has answered no client. %v.", err)
	if err := d.pause(ctx, 1); err != nil {
		return err
	}
	if err := d.cluster.Fleet().Back(ctx, r); err != nil {
		return err
	}
	d.view.say("The canary is back on v1, and its replicas are refilled from the others.")
	return nil
}

// catchFaultyLevel rolls out a build whose bug is only active at the next feature level. The first upgraded host
// passes, a trial of that level on copies of live groups catches the bug, and the build is rolled back.
func (d *demo) catchFaultyLevel(ctx context.Context, r fleet.Rollout) error {
	operator := d.cluster.Fleet()
	r.To, r.Soak = fleet.Goal{Release: faultyAtLevel}, 0
	canary := r
	canary.Hosts = []afloat.HostID{1}
	if err := operator.Forward(ctx, canary); err != nil {
		return err
	}
	d.view.say("The canary has passed. Its forks now run the live payments at the next level.")
	_, err := operator.Rehearse(ctx, rehearsal.Options{})
	if !errors.Is(err, rehearsal.ErrFailed) {
		return errors.Join(errors.New("the mistake was not caught"), err)
	}
	d.view.say("Caught, and no client has seen it: %v. Going back.", err)
	return operator.Back(ctx, r)
}

// forwardWithAKill runs a rollout, and kills the canary halfway through. The controller then stops no other replica of
// that host's groups, and continues once the host is back.
func (d *demo) forwardWithAKill(ctx context.Context, r fleet.Rollout) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var victim afloat.HostID
	var killer sync.WaitGroup
	r.OnEvent = func(e fleet.Event) {
		d.view.event(e)
		if e.Phase == fleet.PhaseDone && victim == 0 {
			victim = e.Host
		}
		if e.Phase == fleet.PhaseWave && e.Wave == 4 {
			killer.Go(func() {
				if err := d.killAndRevive(ctx, victim); err != nil {
					fail(err)
				}
			})
		}
	}
	err := d.cluster.Fleet().Forward(ctx, r)
	killer.Wait()
	return cmp.Or(context.Cause(ctx), err)
}

func (d *demo) killAndRevive(ctx context.Context, id afloat.HostID) error {
	d.view.say("kill -9 on host %d. Its groups go on, and the rollout waits for it.", id)
	d.view.mark(id, phaseKilled)
	defer d.view.mark(id, fleet.PhaseDone)
	if err := errors.Join(d.cluster.Kill(ctx, id), d.pause(ctx, 2)); err != nil {
		return err
	}
	d.view.say("Starting host %d again.", id)
	if err := d.cluster.Start(ctx, id, ""); err != nil {
		return err
	}
	return d.cluster.AwaitCaughtUp(ctx, id)
}

// tryMSet moves money between two accounts in one step, which needs feature level 2.
func (d *demo) tryMSet(ctx context.Context, committed bool) error {
	const from, to = "{demo}alice", "{demo}bob"
	err := d.client.MSet(ctx, map[string][]byte{from: []byte("70"), to: []byte("30")})
	if committed && err != nil || !committed && !errors.Is(err, afloat.ErrLevel) {
		return fmt.Errorf("MSET should work after the commit and only then, but returned: %v", err)
	}
	for _, key := range []string{from, to} {
		if _, found, err := d.client.Get(ctx, key); err != nil || found != committed {
			return errors.Join(fmt.Errorf("MSET was not all or nothing for %s", key), err)
		}
	}
	if committed {
		d.view.say("MSET %s 70 %s 30: OK, both at once.", from, to)
	} else {
		d.view.say("MSET %s 70 %s 30: refused whole, with FEATURE.", from, to)
	}
	return d.pause(ctx, 1)
}

func (d *demo) pause(ctx context.Context, beats int) error {
	select {
	case <-time.After(time.Duration(beats) * d.beat):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
