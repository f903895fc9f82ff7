package replica

// A gate bounds how many replicas of a shard do one kind of slow work at a time.
// Replicas pass in the order that they asked.
type gate struct {
	places, inside int
	waiting        []*replica
}

type gateID uint8

const (
	gateLoad     gateID = iota // reading the stored log for a follower
	gateCatchUp                // reading it within the disk's budget, for a follower that no write waits for
	gateRefill                 // waiting for the budget, as such a follower
	gateReplay                 // reading it to apply it
	gateRestore                // opening or restoring a state machine
	gateSnapshot               // taking a snapshot
	gatePull                   // pulling a snapshot from a leader
	gateCount
)

func newGates(cores int) [gateCount]gate {
	return [gateCount]gate{
		gateLoad: {places: 4 * cores}, gateCatchUp: {places: 2}, gateRefill: {places: 2},
		gateReplay: {places: 1}, gateRestore: {places: 4}, gateSnapshot: {places: snapshotPlaces(0)}, gatePull: {places: 2},
	}
}

// snapshotPlaces grows with the replicas. Among many, each keeps little log and takes many
// small snapshots, whose time goes to waiting for syncs. In pairs they would not keep up.
func snapshotPlaces(replicas int) int { return 2 + replicas/128 }

// replayPlaces does too. Nothing paces a replay, so a few long logs are read one at a time,
// or their reads would queue ahead of every sync. Many short ones are scattered, and must overlap.
func replayPlaces(replicas, cores int) int { return min(1+replicas/64, 4*max(1, cores)) }

func (g *gate) open() bool { return g.inside < g.places }
func (g *gate) busy() bool { return g.inside+len(g.waiting) > 0 }

// enter takes a place, or else queues the replica to be advanced when there is one.
func (r *replica) enter(id gateID) bool {
	g := &r.shard.gates[id]
	if g.open() && (len(g.waiting) == 0 || r.called[id]) {
		g.inside++
		r.called[id] = false
		return true
	}
	if !r.queued[id] {
		r.queued[id] = true
		g.waiting = append(g.waiting, r)
	}
	return false
}

func (r *replica) leave(id gateID) {
	r.shard.gates[id].inside--
	r.shard.touch(r)
}

// openGates calls the first in each queue that has room, and reports whether there was any.
func (s *Shard) openGates() bool {
	for id := range s.gates {
		if g := &s.gates[id]; g.open() && len(g.waiting) > 0 {
			r := g.waiting[0]
			g.waiting[0], g.waiting = nil, g.waiting[1:]
			r.queued[id], r.called[id] = false, true
			s.touch(r)
		}
	}
	return len(s.dirty) > 0
}

// background runs work off the shard, and then finish on it.
func (r *replica) background(run, finish func()) {
	r.running++
	r.shard.env.Background(closureJob{run, func() {
		finish()
		r.jobEnded()
	}})
}

type closureJob struct{ run, finish func() }

func (j closureJob) Run()    { j.run() }
func (j closureJob) Finish() { j.finish() }
