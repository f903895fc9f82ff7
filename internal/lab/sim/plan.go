package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/internal/runs"
)

// plan has the parameters of a run. Each seed draws its own, and leaves most kinds of fault out: a bug that needs three
// faults together is seldom hit by a mix of thirty.
type plan struct {
	hostCount, groupCount int
	// voters is how many voters a group is bootstrapped with, and the fewest that it ever has. The exception is a
	// founderCount other than 0: the first groups are then bootstrapped with only that many voters, and grow.
	voters, founderCount int
	// oldShare of the hosts begin on the old release.
	oldShare float64
	// lateShare of the hosts are not known when the cluster is bootstrapped. They join by a handshake, and their stores
	// are not accepted.
	lateShare float64

	stormTime, faultGap, choreGap, requestGap time.Duration
	// longestOutage bounds how long one fault lasts.
	longestOutage time.Duration
	// The storm picks from these lists at random, so an action is repeated in them in proportion to its probability.
	// Chores are the operator's actions.
	faults, chores []action
	// ambushRate is the chance of a fault at each delicate moment (see world.ambush).
	ambushRate float64
	// misuseRate is the chance that a write breaks the rules for request ids.
	misuseRate float64
	// casualty ends the storm with a host that stays down until the others have shown that they serve.
	casualty bool
	// foundsInStorm begins the storm before the groups are bootstrapped. A bootstrap needs every initial member, so it
	// may then take most of the storm.
	foundsInStorm bool
	// foundsAtTop bootstraps every group at the highest level, at which an idle group sleeps.
	foundsAtTop bool
	// hasOrdeal puts the healed cluster through an ordeal.
	hasOrdeal bool
	// trueClocks makes every process's clock keep time.
	trueClocks bool

	electionTimeout, requestTimeout time.Duration
	// entryByteTime is how long one byte of entries takes to cross a connection. The sweep leaves it at 0.
	entryByteTime time.Duration

	latency, syncTime, roundGap          time.Duration
	lossRate, repeatRate, lateRate       float64
	lagRate, echoRate                    float64
	keepLogBytes, segmentBytes           int64
	maxPendingBytes, snapshotPaddedBytes int
	trustDisk, createAtEveryStart        bool
	// keepsNotes makes hosts note how far their peers' stores have come. It is off in a third of the seeds, as among
	// builds without that feature, so that old disks often go unnoticed.
	keepsNotes bool
	// chunkTime is how long a full snapshot chunk occupies its link. The sweep leaves it at 0.
	chunkTime time.Duration
	// sharesBlobs makes the two backends link their snapshots, and not copy them.
	sharesBlobs bool
	// limits are the same on every host. storeStepBytes is store.Options.StepBytes.
	limits         raft.Limits
	storeStepBytes int
	processor
}

func (w *world) drawPlan() plan {
	p := plan{
		voters: pick(w, 1, 3, 3, 3, 3, 5, 5), groupCount: pick(w, 1, 1, 1, 2, 2, 3, 5),
		oldShare:  pick(w, 0, 0, 0.3, 0.7, 1),
		stormTime: pick[time.Duration](w, 4, 8, 12, 20) * time.Second, faultGap: pick(w, 100*ms, 300*ms, 700*ms, 2000*ms),
		choreGap: pick(w, 200*ms, 700*ms, 3000*ms), longestOutage: pick(w, 400*ms, 2000*ms, 5000*ms),
		requestGap: pick[time.Duration](w, 30, 80, 200) * ms, ambushRate: pick(w, 0, 0, 0.03, 0.1, 0.3),
		latency:  pick(w, ms/5, ms/5, 2*ms, 2*ms, 15*ms, 15*ms, 80*ms),
		syncTime: pick(w, ms/5, ms/5, 3*ms, 3*ms, 25*ms, 25*ms, 150*ms), roundGap: pick(w, ms/20, ms, 5*ms),
		lossRate: pick(w, 0, 0, 0.01, 0.05, 0.2), repeatRate: pick(w, 0, 0, 0.02, 0.2),
		lateRate: pick(w, 0, 0, 0.01, 0.1), lagRate: pick(w, 0, 0, 0.005, 0.05),
		keepLogBytes: pick[int64](w, 0, 1, 100, 600, 4000, 1<<20), segmentBytes: pick[int64](w, 512, 4<<10, 32<<10),
		maxPendingBytes: pick(w, 1<<10, 1<<20, 1<<20, 1<<20, 1<<20, 1<<20),
		misuseRate:      pick(w, 0, 0, 0.05, 0.3),
		lateShare:       pick(w, 0, 0, 0.3), echoRate: pick(w, 0, 0, 0.1, 0.5),
		foundsInStorm: w.chance(0.3),
		sharesBlobs:   w.seed%2 == 0,
		keepsNotes:    w.seed%3 != 0,
		trustDisk:     w.chance(0.1), createAtEveryStart: w.chance(0.5),
	}
	p.hostCount, p.casualty = p.voters+w.random.IntN(3), p.voters >= 3 && w.chance(0.5)
	// A budget for only two writes would be a second impairment, since the ordeal's own clients overload it.
	p.hasOrdeal = p.maxPendingBytes == 1<<20 && w.chance(0.4)
	w.drawLimits(&p)
	w.drawTimeouts(&p)
	p.faults, p.chores = w.drawActions(faults), w.drawActions(chores)
	if w.chance(0.25) { // while many hosts are away no disk may be lost, so most seeds go without
		p.faults = append(p.faults, w.drawActions(absences)...)
	}
	if focus := pick(w, focuses...); focus != nil {
		focus(w, &p)
	}
	if p.foundsAtTop = w.chance(0.25); p.foundsAtTop { // Most of these seeds have so few requests that faults find the groups asleep.
		p.oldShare, p.requestGap = 0, p.requestGap*pick[time.Duration](w, 1, 10, 10, 50)
	}
	if w.seed%50 == 49 { // Its leaders fence, and its starts may do without two answers.
		p.hostCount, p.foundsAtTop, p.oldShare = runs.LargeFleet, true, 0
	}
	return p
}

// drawActions returns a random subset of the actions, in which each is repeated in proportion to its probability.
func (w *world) drawActions(all []action) (drawn []action) {
	for share := pick(w, 0.1, 0.25, 0.5, 1); len(drawn) == 0; {
		for _, a := range all {
			if w.chance(share) {
				drawn = append(drawn, slices.Repeat([]action{a}, a.weight*pick(w, 1, 1, 3))...)
			}
		}
	}
	return drawn
}

// focuses bias the plans of some seeds towards scenarios that take many steps to go wrong. A nil leaves the plan as it
// is.
var focuses = []func(*world, *plan){
	nil, nil, nil,
	func(w *world, p *plan) { // membership, mostly at the level that has joint consensus
		p.hostCount, p.oldShare, p.choreGap = p.voters+pick(w, 1, 2, 3), pick(w, 0, 0, 0, 0.3), 150*ms
		p.chores = favour(favour(p.chores, chores, "raise level"), chores, "change members")
	},
	func(w *world, p *plan) { // old disks
		p.voters, p.trustDisk = pick(w, 3, 3, 5), false
		p.hostCount, p.groupCount = p.voters+pick(w, 0, 0, 1), 1
		p.faults = favour(favour(p.faults, faults, "isolate"), faults, pick(w, "restore", "restore", "wipe"))
	},
	func(w *world, p *plan) { // hosts that run on other stores than their own
		p.voters = pick(w, 3, 3, 5)
		p.hostCount, p.groupCount, p.faultGap = p.voters+pick(w, 0, 0, 1), 1, max(p.faultGap, 700*ms)
		p.faults = favour(favour(p.faults, faults, "isolate"), absences, pick(w, absences...).name)
	},
	func(w *world, p *plan) { // groups that grow from one or two voters, and then lose disks
		p.voters, p.founderCount, p.trustDisk = 3, pick(w, 1, 1, 2), false
		p.hostCount, p.groupCount = pick(w, 3, 3, 4), pick(w, 1, 1, 2)
		p.faults = favour(p.faults, faults, pick(w, "restore", "restore", "wipe"))
	},
	func(w *world, p *plan) { // groups that outgrow two founders, and then lose both
		p.voters, p.founderCount, p.hostCount, p.groupCount, p.createAtEveryStart = 5, 2, 5, 1, true
		p.faults = favour(p.faults, faults, "wipe the founders")
	},
	func(w *world, p *plan) { // foundings that are cut off
		p.foundsInStorm, p.ambushRate, p.stormTime = true, pick(w, 0.3, 0.6), 4*time.Second
		p.faults = favour(p.faults, slices.Concat(faults, absences), pick(w, "restore", "wipe", "missing volume", "second machine"))
		p.chores = favour(p.chores, chores, "found or dissolve")
	},
	func(w *world, p *plan) { // upgrades
		p.choreGap = 200 * ms
		p.chores = favour(favour(p.chores, chores, "change release"), chores, pick(w, "migrate", "raise level"))
	},
	func(w *world, p *plan) { // leaders that come and go, with long logs that differ
		p.ambushRate, p.keepLogBytes, p.groupCount = pick(w, 0.2, 0.5), 1<<20, 1
		p.faults = favour(favour(p.faults, faults, "false hint"), faults, "isolate")
	},
}

// favour returns drawn with the named action added, so that it is as likely as all the drawn actions together.
func favour(drawn, all []action, name string) []action {
	i := slices.IndexFunc(all, func(a action) bool { return a.name == name })
	return append(drawn, slices.Repeat(all[i:i+1], len(drawn))...)
}

// release is a build of the simulated application.
type release struct {
	afloat.Release
	appLevel  uint16
	appLevels map[string]uint16 // appLevel for each kind, as a handshake has it
}

func newRelease(r afloat.Release) *release {
	return &release{r, r.Level, map[string]uint16{memoryKind: r.Level, diskKind: r.Level}}
}

func (r *release) supports() backend.Level { return backend.Level{Protocol: r.Level, App: r.appLevel} }

// The names of the two backends. The second is flat under another name, because Pebble has goroutines and a clock of
// its own. The store cannot tell the difference.
const (
	oldBackend = "flat"
	newBackend = "twin"
)

// assembleReleases makes the three releases: the old one, the new one limited to the old dialect, and the new one.
func (w *world) assembleReleases() {
	driver := flat.Driver(flat.SegmentBytes(w.segmentBytes))
	driver.Previews = w.seed%7 > 1 // In an upgraded store the way back's witness is then the flag in STORE, and otherwise the file with its notes.
	old, newest := newRelease(afloat.V1(driver)), newRelease(w.Release)
	newest.Name, newest.Backends = "new", []backend.Driver{driver, {Name: newBackend, Open: driver.Open, Salvage: driver.Salvage, SharesBlobs: w.sharesBlobs}}
	held := *newest
	old.Name, held.Name, held.Dialects = "old", "new, in the old dialect", old.Dialects
	w.releases = []*release{old, &held, newest}
}

func (w *world) oldest() *release { return w.releases[0] }
func (w *world) newest() *release { return w.releases[len(w.releases)-1] }

// populate makes the hosts and the groups, and has each host start soon.
func (w *world) populate(p plan) {
	w.plan = p
	w.tracePlan()
	w.assembleReleases()
	for range p.hostCount {
		h := w.newHost()
		if w.chance(p.oldShare) {
			h.release = w.oldest()
		}
		h.startAfter(w.between(ms, 200*ms))
	}
	for range p.groupCount {
		w.foundAny(w.someHosts(cmp.Or(p.founderCount, p.voters)))
	}
}

// someHosts returns n different hosts.
func (w *world) someHosts(n int) (hosts []backend.HostID) {
	for _, i := range w.random.Perm(len(w.hosts))[:n] {
		hosts = append(hosts, w.hosts[i].id)
	}
	return hosts
}

// config returns the configuration of the process's shard.
func (p *process) config() replica.Config {
	w := p.world
	limits := w.limits
	if p.unpaced {
		limits.Permits, limits.SweepReplicas = 1<<20, 1<<20
	}
	return replica.Config{
		Host: p.id, Boot: p.boot, Protocol: p.release.Level, Kinds: p.kinds(), AwaitsRecord: w.keepsRecord(),
		ElectionTimeout: w.electionTimeout, RequestTimeout: w.requestTimeout,
		MaxPendingBytes: w.maxPendingBytes, KeepLogBytes: w.keepLogBytes, SharedLogBytes: 2000, Limits: limits,
		Logger: p.logger, OnLeader: p.onLeader, OnPeers: p.keepConnected, Processor: p.host, BeginFence: p.beginFence,
	}
}
