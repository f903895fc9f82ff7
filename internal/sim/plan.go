package sim

import (
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/replica"
)

const (
	electionTimeout = time.Second
	requestTimeout  = 3 * time.Second
)

// plan is the shape of a run. Each seed draws its own, and leaves most faults
// out: a bug that needs three of them together hides in a mix of thirty.
type plan struct {
	hostCount, groupCount int
	// voters is how many a group is founded with, and the fewest that it ever has.
	voters int
	// oldShare of the hosts begin on the old release.
	oldShare float64

	stormTime, actionGap, requestGap time.Duration
	// actions has each as often as it is likely.
	actions []*action
	// ambushRate is the chance of a fault at each delicate moment.
	ambushRate float64

	latency, syncTime, roundGap          time.Duration
	lossRate, repeatRate, lateRate       float64
	lagRate                              float64
	keepLogBytes, segmentBytes           int64
	maxPendingBytes, snapshotPaddedBytes int
	trustDisk, createAtEveryStart        bool
}

func (w *world) drawPlan() plan {
	p := plan{
		voters: pick(w, 1, 3, 3, 3, 3, 5, 5), groupCount: pick(w, 1, 1, 1, 2, 2, 3, 5),
		oldShare:  pick(w, 0, 0, 0.3, 0.7, 1),
		stormTime: pick[time.Duration](w, 4, 8, 12, 20) * time.Second, actionGap: pick[time.Duration](w, 80, 200, 400, 900) * ms,
		requestGap: pick[time.Duration](w, 30, 80, 200) * ms, ambushRate: pick(w, 0, 0, 0.03, 0.1, 0.3),
		latency: pick(w, ms/5, 2*ms, 15*ms), syncTime: pick(w, ms/5, 3*ms, 25*ms), roundGap: pick(w, ms/20, ms, 5*ms),
		lossRate: pick(w, 0, 0, 0.01, 0.05, 0.2), repeatRate: pick(w, 0, 0, 0.02, 0.2),
		lateRate: pick(w, 0, 0, 0.01, 0.1), lagRate: pick(w, 0, 0, 0.005, 0.05),
		keepLogBytes: pick[int64](w, 1, 100, 600, 4000, 1<<20), segmentBytes: pick[int64](w, 512, 4<<10, 32<<10),
		maxPendingBytes: pick(w, 1<<10, 1<<20, 1<<20, 1<<20),
		trustDisk:       w.chance(0.1), createAtEveryStart: w.chance(0.5),
	}
	p.hostCount = p.voters + w.random.IntN(3)
	if w.chance(0.005) { // so that a snapshot has several chunks; they are too dear for every seed
		p.snapshotPaddedBytes, p.groupCount = backend.ChunkBytes*pick(w, 1, 2), 1
	}
	share := pick(w, 0.15, 0.3, 0.6, 1)
	for len(p.actions) == 0 {
		for i := range actions {
			if w.chance(share) {
				for range actions[i].weight * pick(w, 1, 1, 3) {
					p.actions = append(p.actions, &actions[i])
				}
			}
		}
	}
	return p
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

// The backends. The second is the first under another name, since Pebble has
// goroutines and a clock of its own. The store cannot tell.
const (
	oldBackend = "flat"
	newBackend = "twin"
)

// assembleReleases makes the old release, the new one held to the old dialect, and the new one.
func (w *world) assembleReleases() {
	driver := flat.Driver(flat.SegmentBytes(w.segmentBytes))
	old, newest := newRelease(afloat.V1(driver)), newRelease(w.Release)
	newest.Name, newest.Backends = "new", []backend.Driver{driver, {Name: newBackend, Open: driver.Open}}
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
		w.newGroup(pick(w, kinds...), w.someHosts(p.voters))
	}
}

// someHosts returns n different hosts.
func (w *world) someHosts(n int) (hosts []backend.HostID) {
	for _, i := range w.random.Perm(len(w.hosts))[:n] {
		hosts = append(hosts, w.hosts[i].id)
	}
	return hosts
}

// config is what a host gives its shard.
func (p *process) config() replica.Config {
	w := p.world
	return replica.Config{
		Host: p.id, Boot: w.random.Uint64()>>1 + 1, Protocol: p.release.Level, Kinds: p.kinds(),
		ElectionTimeout: electionTimeout, RequestTimeout: requestTimeout,
		MaxPendingBytes: w.maxPendingBytes, KeepLogBytes: w.keepLogBytes,
		Logger: p.logger, OnLeader: p.onLeader,
	}
}
