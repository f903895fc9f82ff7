package torture

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/lab/torture/faulty"
)

// This file has the faults that kill a host at a chosen moment of its work on the disk.

// recordSteps is how many disk operations it takes to replace STORE: write, sync, rename, and sync of the folder.
const recordSteps = 4

func (r *round) arm(t faulty.Trap) {
	r.must(r.panel(r.victim).Rearm())
	r.order(r.victim, faulty.Orders{Trap: &t})
}

// caught waits until the trap has killed the victim, or kills it when the limit has passed. Two times in three, the
// victim loses power too.
func (r *round) caught(moment string, limit time.Duration) {
	panel := r.panel(r.victim)
	r.within(limit, func() bool { return panel.Sprung() != "" || !r.cluster.Running(r.victim) })
	r.kill(r.victim)
	r.order(r.victim, faulty.Orders{})
	if before := panel.Sprung(); before != "" {
		r.tell("  host %d died before: %s", r.victim, strings.ReplaceAll(before, r.dir+"/", ""))
		r.reach("killed: in "+moment, 1)
	} else {
		r.reach("killed: by a timer, since the moment did not come", 1)
	}
	if r.random.IntN(3) > 0 {
		r.reboot(r.victim, r.random)
	}
}

// otherBackend restarts the victim on the new release, and returns a backend that it could switch to.
func (r *round) otherBackend() string {
	if err := r.tryStart(r.victim, local.New); err != nil {
		r.broke(Heals, "%v", err)
	}
	report, err := r.cluster.Fleet().Report(r.ctx, r.victim)
	r.must(err)
	switch {
	case report.Storage.Authority != "pebble":
		return "pebble"
	case r.committing.Load():
		return "bolt"
	}
	return "flat"
}

// migrateVictim moves the victim's store. The function that it returns waits for that.
func (r *round) migrateVictim(to string) (wait func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		r.command(Heals, fmt.Sprintf("migration of host %d to %s", r.victim, to), func(ctx context.Context, f *fleet.Client) error {
			return f.Migrate(ctx, r.victim, to, "", nil)
		})
	}()
	return func() { <-done }
}

// crashInMigration kills the victim at a chosen step of a migration. The round's change begins only once the migration
// is over, since each would cancel the other.
func (r *round) crashInMigration(moment string, trap func(to string) faulty.Trap, beginChange func()) {
	to := r.otherBackend()
	r.arm(trap(to))
	wait := r.migrateVictim(to)
	r.caught(moment, patience/4)
	r.verify(r.victim)
	r.endure()
	r.start(r.victim)
	wait()
	beginChange()
}

func crashInSwitch(r *round, beginChange func()) {
	r.crashInMigration("the switch", func(to string) faulty.Trap {
		return faulty.Trap{Path: "/STORE", Authority: to, Spare: r.random.IntN(recordSteps + 1)}
	}, beginChange)
}

func crashInCopy(r *round, beginChange func()) {
	r.crashInMigration("a write to the mirror", func(to string) faulty.Trap {
		return faulty.Trap{Path: "/" + to + "-", Spare: r.random.IntN(30)}
	}, beginChange)
}

// crashInPin kills a voter while it pins the new level in STORE. If the pin did not reach its disk, the voter has not
// acknowledged it, and no group may use the level while that voter is down.
func crashInPin(r *round, beginCommit func()) {
	r.arm(faulty.Trap{Path: "/STORE", Spare: r.random.IntN(recordSteps + 2)})
	beginCommit()
	r.caught("the pin", patience/4)
	r.verify(r.victim)
	r.endure()
	if r.inspect(r.victim).Floor < 2 && r.ctx.Err() == nil {
		r.sleep(2 * electionTimeout)
		r.reach("hosts: levels held back by a dead voter", 1)
		for _, l := range r.clients.ledgers {
			r.expect(Gated, !l.active.Load(), "group %d applied an MSET, though voter %d has not pinned its level", l.group, r.victim)
		}
		if r.coin() {
			r.tell("  host %d slips back to the old release", r.victim)
			r.rollBack(r.victim)
			if err := r.tryStart(r.victim, local.Old); err != nil {
				r.broke(Reversible, "%v", err)
			}
			r.reach("hosts: slipped back during the commit", 1)
		}
	}
	r.start(r.victim)
}

// crashInInstall kills the victim while it installs a snapshot. It empties the disk first, so that the first snapshots
// written there come from peers.
func crashInInstall(r *round) {
	r.kill(r.victim)
	r.wipe()
	r.arm(faulty.Trap{Path: "/blobs/", Spare: r.random.IntN(24)})
	_ = r.tryStart(r.victim, "") // the trap may come first
	r.caught("a snapshot install", patience/12)
	r.start(r.victim)
}

func crashInRecovery(r *round) {
	r.dawdle(r.hosts[:1])
	r.kill(r.victim)
	r.reboot(r.victim, r.random)
	for range 3 {
		r.arm(faulty.Trap{Spare: r.random.IntN(20)})
		if r.tryStart(r.victim, "") == nil {
			r.caught("the first work after a recovery", time.Second)
		} else {
			r.caught("recovery", time.Second)
		}
		r.verify(r.victim)
	}
	r.clients.flow()
	r.start(r.victim)
}
