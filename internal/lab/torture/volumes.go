package torture

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

// acceptDisks accepts the stores that status lists as not accepted, which are those of new hosts and of replaced or
// restored disks. A careful operator checks the mounts first, so nothing is accepted while a volume is missing.
func (r *run) acceptDisks(ctx context.Context, status *fleet.Status) error {
	hosts := without(status.Unaccepted, r.leaving)
	if len(hosts) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*electionTimeout) // the seats follow by themselves
	defer cancel()
	return r.cluster.Fleet().AcceptOld(ctx, hosts, func([]fleet.Report) error {
		if r.unmounted.Load() {
			return errors.New("volumes are missing")
		}
		r.tell("  the stores of hosts %v are accepted", hosts)
		r.reach("operator: stores accepted", len(hosts))
		return nil
	})
}

// The two faults below have names of their own, since only a majority reaches the limit on stores that are not accepted.
func mostVolumesMissing(r *round) { r.missVolumes(r.hosts[:len(r.hosts)-r.random.IntN(hostCount/2+1)]) }
func fewVolumesMissing(r *round)  { r.missVolumes(r.hosts[:1+r.random.IntN(hostCount/2)]) }

// missVolumes reboots some hosts in turn, each on the empty folder beneath its volume, while clients write. Then the
// volumes are mounted again, and all hosts reboot together. Every write that was acknowledged meanwhile must be on a
// volume.
func (r *round) missVolumes(missing []afloat.HostID) {
	// The volumes come back old, and until they have caught up no group has a voter to spare.
	r.rewound, r.short = true, true
	move := func(id afloat.HostID, from, to string) {
		if data := r.host(id).Data; r.ctx.Err() == nil {
			r.must(errors.Join(r.panel(id).Flush(), os.RemoveAll(data+to), os.Rename(data+from, data+to)))
		}
	}
	r.unmounted.Store(true)
	for _, id := range missing {
		r.tell("  host %d reboots without its volume", id)
		r.crash(true, id)
		move(id, "", ".volume")
		r.start(id)
		r.within(4*electionTimeout, func() bool { return r.settled(id) }) // it cannot once too few are left to lead
		r.linger(0, electionTimeout)
	}
	r.crash(true, r.hosts...)
	for _, id := range missing {
		move(id, ".volume", "")
	}
	r.unmounted.Store(false)
	r.start(r.hosts...)
	r.vouchUntilLed()
}

// settled reports whether each of a host's replicas is refilled, or waits for stores to be accepted.
func (r *run) settled(id afloat.HostID) bool {
	report, err := r.cluster.Fleet().Report(r.ctx, id)
	if err != nil || report.Directory == 0 || slices.ContainsFunc(report.Adrift, func(g fleet.Replica) bool { return len(g.AwaitsAcceptance) == 0 }) {
		return false
	}
	r.reach("hosts: replicas that waited for acceptance", len(report.Adrift))
	return true
}

// vouchUntilLed vouches for every host until each group has a leader. That includes the hosts whose volumes have missed
// writes, so only the loss of their seats keeps those from counting in a quorum.
func (r *run) vouchUntilLed() {
	r.insist(Heals, "a leader for every group, with the volumes back", func(ctx context.Context) error {
		status, err := r.cluster.Fleet().Status(ctx)
		if err != nil || (status.DirectoryLeader != 0 && status.Groups.Leaderless == 0) {
			return err
		}
		each(r.members, func(id afloat.HostID) { _ = r.cluster.Fleet().Vouch(ctx, id) }) // it reports stale replicas as an error
		return fmt.Errorf("status says %q", status.Problems)
	})
}
