package torture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// A change is something that an operator does. It is prepared while the fleet is healthy, and its work then runs
// concurrently with a fault. Every command is safe to run again after a failure, so the operator repeats it until it
// succeeds.
type change struct {
	name    string
	prepare func(*round) (work func())
	// lasts is about how long it takes, so that the fault can come at any point of it.
	lasts time.Duration
	// roll is set for a rollout.
	roll func(*fleet.Client, context.Context, fleet.Rollout) error
}

var (
	forward     = rollout("rollout forward", Heals, (*fleet.Client).Forward)
	back        = rollout("rollout back", Reversible, (*fleet.Client).Back)
	commit      = change{name: "commit", prepare: prepareCommit, lasts: 100 * time.Millisecond}
	migrate     = change{name: "migration of one store", prepare: prepareMigration, lasts: 500 * time.Millisecond}
	moveReplica = change{name: "a replica removed and added", prepare: prepareMove, lasts: 100 * time.Millisecond}
	replaceHost = change{name: "a host replaced", prepare: prepareReplacement, lasts: 200 * time.Millisecond}

	reversibleChanges = []change{forward, forward, back, back, partly(forward), partly(back), migrate, moveReplica, replaceHost}
	committedChanges  = []change{commit, migrate, migrate, moveReplica, moveReplica, replaceHost}
)

func rollout(name string, p Promise, roll func(*fleet.Client, context.Context, fleet.Rollout) error) change {
	return change{name: name, roll: roll, lasts: 3 * time.Second, prepare: func(r *round) func() {
		return func() {
			r.checked(p, 1)
			r.command(p, name, func(ctx context.Context, f *fleet.Client) error { return roll(f, ctx, fleet.Rollout{}) })
		}
	}}
}

// partly returns a rollout whose controller is stopped at a random step, which leaves a mixed fleet.
func partly(whole change) change {
	return change{name: whole.name + ", cut short", lasts: time.Second, prepare: func(r *round) func() {
		steps := 3 + r.random.IntN(25)
		return func() {
			ctx, cancel := context.WithTimeout(r.ctx, 8*electionTimeout)
			defer cancel()
			_ = whole.roll(r.cluster.Fleet(), ctx, fleet.Rollout{OnEvent: func(fleet.Event) {
				if steps--; steps == 0 {
					cancel()
				}
			}})
		}
	}}
}

// command runs an operator's command until it succeeds. It accepts new disks only if the command asks for that.
func (r *run) command(p Promise, name string, do func(context.Context, *fleet.Client) error) {
	// A short timeout makes the controller give up soon, so that running it again is tested often.
	client, err := fleet.NewClient(r.cluster.Spec(), fleet.ClientOptions{Patience: 4 * electionTimeout})
	if r.must(err); err != nil {
		return
	}
	defer client.Close()
	var last string
	r.insist(p, name, func(ctx context.Context) error {
		err := do(ctx, client)
		if err != nil && ctx.Err() == nil && err.Error() != last {
			last = err.Error()
			r.reach("operator: commands run again", 1)
			r.tell("  %s is run again after: %.300v", name, err)
		}
		if err != nil && strings.Contains(err.Error(), "afloat host accept") {
			if status, err := client.Status(ctx); err == nil {
				_ = r.acceptDisks(ctx, &status) // the command asks again if this fails
			}
		}
		return err
	})
}

func prepareCommit(r *round) func() {
	// A wiped or restored host is no longer where the last rollout left it.
	r.command(Heals, forward.name, func(ctx context.Context, f *fleet.Client) error { return f.Forward(ctx, fleet.Rollout{}) })
	return func() {
		r.committing.Store(true)
		r.command(Heals, "commit", func(ctx context.Context, f *fleet.Client) error {
			err := f.Commit(ctx, fleet.Rollout{})
			if errors.Is(err, fleet.ErrRefused) {
				return errors.Join(err, f.Forward(ctx, fleet.Rollout{}))
			}
			return err
		})
		for _, l := range r.clients.ledgers {
			if !r.within(patience, l.active.Load) {
				r.broke(Gated, "group %d applies no MSET after the commit", l.group)
			}
		}
	}
}

// prepareMigration takes a store that runs the new release to the third backend and back.
func prepareMigration(r *round) func() {
	id, home := pick(r.random, r.hosts[:2]), "flat"
	if r.committing.Load() {
		home = "pebble"
	}
	if err := r.tryStart(id, local.New); err != nil {
		r.broke(Heals, "%v", err)
	}
	return func() {
		for _, to := range []string{home, "bolt", home} {
			r.command(Heals, fmt.Sprintf("migration of host %d to %s", id, to), func(ctx context.Context, f *fleet.Client) error {
				if r.cluster.Release(id) == local.Old { // a fault has taken it back
					return nil
				}
				return f.Migrate(ctx, id, to, "", nil)
			})
		}
	}
}

func prepareMove(r *round) func() {
	id, group := pick(r.random, r.hosts[:2]), pick(r.random, r.clients.ledgers).group
	r.short = true
	return func() {
		r.command(Heals, fmt.Sprintf("removal of host %d from group %d", id, group), func(ctx context.Context, f *fleet.Client) error {
			return f.RemoveReplica(ctx, group, id)
		})
		r.command(Heals, fmt.Sprintf("return of host %d to group %d", id, group), func(ctx context.Context, f *fleet.Client) error {
			return f.AddReplica(ctx, group, id)
		})
	}
}

// prepareReplacement starts a new host that is to replace a member. Hosts 1 and 2 are never replaced, since a host with
// an empty disk knows only the initial hosts.
func prepareReplacement(r *round) func() {
	if len(r.cluster.Hosts()) >= mostHosts {
		return prepareMove(r)
	}
	old := r.hosts[slices.IndexFunc(r.hosts, func(id afloat.HostID) bool { return id > 2 })]
	release := pick(r.random, []string{local.Old, local.New})
	if r.committing.Load() {
		release = local.New
	}
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	id, err := r.cluster.Add(ctx, r.host(old).Zone, release)
	if err != nil {
		r.must(err)
		return func() {}
	}
	r.tell("  host %d, on %s, replaces host %d", id, release, old)
	r.members, r.hosts, r.leaving = append(r.members, id), append(r.hosts, id), old
	r.clients.visit(id)
	return func() {
		r.command(Heals, "the replacement", func(ctx context.Context, f *fleet.Client) error {
			if dir, err := f.Directory(ctx); err == nil && len(dir.HeldBy(old))+len(dir.HeldBy(id)) == 0 { // moves have left it nothing to hand over
				return f.RemoveHost(ctx, old, nil)
			}
			return f.ReplaceHost(ctx, old, fleet.Host{ID: id}, nil)
		})
	}
}

// dismiss waits for a replaced host to stop by itself, as a retired one must.
func (r *run) dismiss() {
	if r.leaving == 0 {
		return
	}
	r.insist(Heals, fmt.Sprintf("the end of retired host %d", r.leaving), func(context.Context) error {
		if r.cluster.Running(r.leaving) {
			return errors.New("it runs on")
		}
		return nil
	})
	r.members, r.leaving = r.staying(), 0
}
