package torture

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/lab/torture/faulty"
)

// A fault is injected, lasts for a while, and is then lifted.
type fault struct {
	name string
	// severe faults do more than take one replica down, so P5 does not bound their pauses.
	severe bool
	// Only one of these is set. strike is called once the round's change is under way. aim is for a fault that chooses
	// when the change begins, by calling beginChange.
	strike func(*round)
	aim    func(r *round, beginChange func())
}

var (
	switchFault   = fault{name: "crash-in-switch", aim: crashInSwitch}
	pinFault      = fault{name: "crash-in-pin", aim: crashInPin}
	amnesiaFault  = fault{name: "old-disk-with-laggards", strike: oldDiskWithLaggards, severe: true}
	blackoutFault = fault{name: "blackout", strike: blackout, severe: true}

	faults = []fault{
		{name: "kill", strike: func(r *round) { r.outage(false, r.victim) }},
		{name: "kill-two", strike: func(r *round) { r.outage(false, r.hosts[:2]...) }, severe: true},
		{name: "kill-all", strike: killAll, severe: true},
		{name: "power-loss", strike: func(r *round) { r.outage(true, r.victim) }},
		{name: "power-loss-of-two", strike: func(r *round) { r.outage(true, r.hosts[:2]...) }, severe: true},
		blackoutFault,
		{name: "pause", strike: pause},
		{name: "pause-and-isolation", strike: pauseAndIsolate},
		{name: "isolation", strike: func(r *round) { r.partition(r.hosts[:1], r.hosts[1:], true) }},
		{name: "split", strike: func(r *round) { r.partition(r.hosts[:2], r.hosts[2:], true) }, severe: true},
		{name: "one-way-partition", strike: oneWay, severe: true},
		{name: "shifting-partitions", strike: shiftingPartitions, severe: true},
		{name: "slow-disk", strike: slowDisk},
		{name: "full-disk", strike: func(r *round) { r.failingDisk(faulty.Orders{Full: true}) }},
		{name: "failed-sync", strike: func(r *round) { r.failingDisk(faulty.Orders{FailSync: true}) }},
		{name: "wiped-disk", strike: wipedDisk},
		{name: "two-wiped-disks", strike: twoWipedDisks, severe: true},
		{name: "restored-disk", strike: restoredDisk},
		amnesiaFault,
		{name: "missing-volumes", strike: mostVolumesMissing, severe: true},
		{name: "few-missing-volumes", strike: fewVolumesMissing, severe: true},
		{name: "flipped-bit", strike: flippedBit},
		{name: "flipped-bit-in-mirror", aim: flippedBitInMirror},
		{name: "return-to-old-release", aim: returnToOldRelease},
		switchFault,
		{name: "crash-in-copy", aim: crashInCopy},
		{name: "crash-in-snapshot-install", strike: crashInInstall},
		{name: "crash-in-recovery", strike: crashInRecovery},
	}
)

// Faults lists the names that [Options.Fault] takes.
func Faults() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func findFault(name string) (fault, bool) {
	if i := slices.Index(Faults(), name); i >= 0 {
		return faults[i], true
	}
	return fault{}, false
}

// outage kills hosts, with or without a loss of power.
func (r *round) outage(power bool, ids ...afloat.HostID) {
	r.crash(power, ids...)
	if len(ids) == 1 {
		r.endure()
	} else { // a group that is short of a replica may have lost its quorum
		r.linger(0, 3*electionTimeout)
	}
	r.start(ids...)
}

func (r *round) crash(power bool, ids ...afloat.HostID) {
	if power {
		r.rebooted.Store(true)
		r.dawdle(ids)
	}
	r.kill(ids...)
	for _, id := range ids {
		r.order(id, faulty.Orders{})
		if power {
			r.reboot(id, r.random)
		}
		r.verify(id)
	}
}

// dawdle slows the hosts' syncs for a moment, so that a power loss finds more unsynced writes.
func (r *round) dawdle(ids []afloat.HostID) {
	delays := map[afloat.HostID]time.Duration{}
	for _, id := range ids {
		delays[id] = r.between(0, 40*time.Millisecond)
	}
	each(ids, func(id afloat.HostID) { r.order(id, faulty.Orders{SlowSync: delays[id]}) })
	r.linger(10*time.Millisecond, 150*time.Millisecond)
}

func killAll(r *round)  { r.outage(false, r.hosts...) }
func blackout(r *round) { r.outage(true, r.hosts...) }

func pause(r *round) {
	// A host that is between two releases has no process for a moment.
	r.within(time.Second, func() bool { return r.cluster.Signal(r.victim, syscall.SIGSTOP) == nil })
	r.endure()
	r.signal(r.hosts[:1], syscall.SIGCONT)
}

// pauseAndIsolate wakes a frozen leader that has been replaced, and is cut off so that it cannot learn of that. This
// tests for stale reads. A leader that is only cut off steps down too soon to serve one.
func pauseAndIsolate(r *round) {
	r.cut(links(r.hosts[:1], r.hosts[1:], true))
	pause(r)
	r.linger(electionTimeout, 2*electionTimeout)
	r.cut(nil)
}

// link is one direction between two hosts.
type link struct{ from, to afloat.HostID }

func links(from, to []afloat.HostID, both bool) (all []link) {
	for _, a := range from {
		for _, b := range to {
			if all = append(all, link{a, b}); both {
				all = append(all, link{b, a})
			}
		}
	}
	return all
}

// cut lets nothing pass over the given links, and restores all others. Clients and operators still reach every host.
func (r *round) cut(all []link) { r.obstruct(all, faulty.Orders{}) }

// obstruct gives every host the common orders, and has each host block its own end of the given links.
func (r *round) obstruct(all []link, common faulty.Orders) {
	each(r.hosts, func(id afloat.HostID) {
		o := common
		for _, l := range all {
			if l.from == id {
				o.Mute = append(o.Mute, r.host(l.to).Raft)
			} else if l.to == id {
				o.Deaf = append(o.Deaf, r.host(l.from).Raft)
			}
		}
		r.order(id, o)
	})
}

func (r *round) partition(from, to []afloat.HostID, both bool) {
	r.cut(links(from, to, both))
	if min(len(from), len(to)) == 1 {
		r.endure()
	} else {
		r.linger(2*electionTimeout, 4*electionTimeout)
	}
	r.cut(nil)
}

func oneWay(r *round) {
	if r.coin() {
		r.partition(r.hosts[:1], r.hosts[1:], false)
	} else {
		r.partition(r.hosts[1:], r.hosts[:1], false)
	}
}

// shiftingPartitions cuts random links, and others before the elections are over.
func shiftingPartitions(r *round) {
	for range 4 {
		all := shuffled(r.random, links(r.hosts, r.hosts, false))
		r.cut(all[:len(all)/(2+r.random.IntN(4))])
		r.linger(electionTimeout/2, 2*electionTimeout)
	}
	r.cut(nil)
}

func slowDisk(r *round) {
	r.order(r.victim, faulty.Orders{SlowSync: pick(r.random, []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, time.Hour})})
	r.endure()
	r.order(r.victim, faulty.Orders{})
}

// failingDisk makes the whole disk fail, or one backend's part of it. The host may stop, or carry on.
func (r *round) failingDisk(o faulty.Orders) {
	o.Only = pick(r.random, []string{"", "", "/flat-", "/pebble-", "/blobs"})
	r.order(r.victim, o)
	r.endure()
	r.linger(0, time.Second)
	r.order(r.victim, faulty.Orders{})
	// A host whose store has failed takes a moment to stop.
	r.within(electionTimeout, func() bool { return !r.cluster.Running(r.victim) })
	if report, err := r.cluster.Fleet().Report(r.ctx, r.victim); err == nil && report.Storage.Error == "" {
		return
	}
	r.kill(r.victim)
	if r.coin() {
		r.reboot(r.victim, r.random)
	}
	r.verify(r.victim)
	r.start(r.victim)
}

// aftershock injects a second fault before the fleet has healed. It never leaves a group with too few sound disks for a
// quorum. So it adds no second old disk, and no reboot while there is an old disk and a group may lack a voter.
func (r *round) aftershock() {
	r.linger(0, pick(r.random, []time.Duration{tick, 10 * tick, electionTimeout}))
	r.hosts = shuffled(r.random, r.hosts)
	some := r.hosts[:1+r.random.IntN(len(r.hosts))]
	r.victim = some[0]
	var name string
	switch n := r.random.IntN(6); {
	case n == 0:
		name = "shifting partitions"
		r.tell("  aftershock: %s", name)
		shiftingPartitions(r)
	case n == 1:
		name = "pauses"
		r.tell("  aftershock: %s of hosts %v", name, some)
		r.signal(some, syscall.SIGSTOP)
		r.linger(0, 3*electionTimeout)
		r.signal(some, syscall.SIGCONT)
	case n == 2 && !r.rewound && !r.short:
		name = "an old disk"
		r.tell("  aftershock: %s on host %d", name, r.victim)
		r.kill(r.victim)
		if _, err := os.Stat(r.oldCopy()); err == nil {
			r.restore()
		} else {
			r.wipe()
		}
		r.start(r.victim)
		if r.rebooted.Load() {
			r.sleep(2 * electionTimeout) // by then a leader that needed this host has stepped down
			r.vouchIfAsked()
		}
	default:
		power := n > 3 && !(r.rewound && r.short)
		if name = "kills"; power {
			name = "power losses"
		}
		r.tell("  aftershock: %s of hosts %v", name, some)
		r.crash(power, some...)
		r.start(some...)
		if power && r.rewound {
			r.vouchIfAsked()
		}
	}
	r.reach("aftershock: "+name, 1)
}

// vouchIfAsked waits until every group has a leader, after a round with both reboots and a lost disk, and vouches if
// status asks for that. Unproven voters count only in a quorum of every voter, so the groups may need it. The host with
// the old disk is not vouched for.
func (r *round) vouchIfAsked() {
	r.insist(Heals, "a leader for every group, after reboots beside a lost disk", func(ctx context.Context) error {
		status, err := r.cluster.Fleet().Status(ctx)
		if err != nil || (status.DirectoryLeader != 0 && status.Groups.Leaderless == 0) {
			return err
		}
		asked := slices.ContainsFunc(status.Problems, func(p string) bool { return strings.Contains(p, "afloat host vouch") })
		report, err := r.cluster.Fleet().Report(ctx, r.old)
		// A host that was emptied before any group had a leader again has no replica to be stale.
		nobodyLeads := status.DirectoryLeader == 0 && status.Groups.Leaderless == status.Groups.Total
		if asked && err == nil && (nobodyLeads && report.Replicas.Total == 0 || slices.ContainsFunc(report.Adrift, func(g fleet.Replica) bool { return g.Standing == "stale" })) {
			r.reach("operator: vouching beside a lost disk", 1)
			each(without(r.members, r.old), func(id afloat.HostID) { _ = r.cluster.Fleet().Vouch(ctx, id) }) // status will ask again
		}
		return fmt.Errorf("status says %q", status.Problems)
	})
}
