package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store"
	"github.com/afloat-raft/afloat/internal/transport"
	"github.com/afloat-raft/afloat/internal/wire"
)

// process is one run of a host's program, from its start to its end. It owns a shard as the event loop of package
// afloat does, but what goroutines do there is done here by scheduled events.
type process struct {
	*host
	release *release
	// lineage and folder identify the store that the process runs on, and boot is the boot id that it gives its shard.
	lineage *lineage
	folder  uint64
	boot    uint64
	store   *store.Store
	shard   *replica.Shard

	startedAt time.Duration
	// The process's clock starts at 0. It showed clockWas at the true time setAt, and runs at speed percent of the true
	// clock.
	clockWas, setAt, speed time.Duration
	roundAt                time.Duration
	// busyUntil is when its processor has done the work of the last round.
	busyUntil time.Duration
	flushing  bool
	exiting   bool // a planned restart is under way
	ending    bool // its status counts no more

	peers       []*peer
	peerByID    map[backend.HostID]*peer
	ticks       int               // of the watchdog
	neverServed []backend.GroupID // the groups for which Create has asked for that word
	creating    int               // calls of Create that are under way

	messages   []raft.Message // for the next round
	inbox      []func()
	outbox     []parcel
	postedAt   time.Duration
	jobs       []replica.Job // that have not run
	calls      []*call       // that have no answer
	jobTakes   time.Duration // how long the state machine says that the running job lasts
	leads      []lead
	captures   int // snapshots of state machines that are not written yet
	switches   uint64
	vouched    bool
	oldID      uint64 // the last id of its store that a peer has shown to be old
	inquiry    runs.Inquiry
	doubted    map[backend.GroupID]bool     // the groups whose replicas it has set aside on the word of a removal
	givenUp    []heldTicket                 // those that it has replaced on its disk
	syncsFiles bool                         // its kind has Sync
	found      replicas                     // in the store, at its start
	opened     map[backend.GroupID]*machine // the last state machine of each group
	votes      map[ballot]bool              // that it has granted
	stood      map[ballot]bool              // for election
	flows      map[follower]flow
}

// parcel has the messages that one round of the event loop sends to one host id.
type parcel struct {
	to       backend.HostID
	messages []raft.Message
}

// lead is a term of a group in which the process is the leader.
type lead struct {
	group *group
	term  uint64
}

// ballot identifies a term of a history. It stays valid when a bootstrap attempt is adopted as the group, which a
// *group would not.
type ballot struct {
	group       backend.GroupID
	incarnation backend.Incarnation
	term        uint64
}

func (g *group) ballot(term uint64) ballot { return ballot{g.id, g.incarnation, term} }

// call is a request that is owed exactly one answer.
type call struct {
	what   string
	answer func(replica.Result, error)
}

func (h *host) run(st *store.Store) {
	w := h.world
	p := &process{
		host: h, release: h.release, store: st, found: maps.Clone(h.stored), opened: map[backend.GroupID]*machine{},
		lineage: h.lineage, folder: h.folder, boot: raft.NewBoot(h.folder, w.random.Uint64()),
		startedAt: w.now, setAt: w.now, speed: pick[time.Duration](w, 80, 100, 100, 125), roundAt: never,
		doubted: map[backend.GroupID]bool{},
		votes:   map[ballot]bool{}, stood: map[ballot]bool{}, flows: map[follower]flow{}, peerByID: map[backend.HostID]*peer{},
	}
	if w.trueClocks {
		p.speed = 100
	}
	first := w.host(h.id)
	h.running, first.processes = p, append(first.processes, p)
	p.shard = replica.NewShard(p.config(), p, st)
	for _, stored := range st.Replicas() {
		p.shard.Restart(stored)
		if stored.Incarnation.Epoch() != 0 {
			p.awaitRecord(w.history(stored.Group, stored.Incarnation))
		}
	}
	for _, g := range first.proposes {
		if !g.isFounded() || (w.createAtEveryStart && g.mayCreateAgain(h)) {
			p.create(g, w.hosts)
		}
	}
	p.wake(0)
	p.work()
	p.watchPeers()
	p.keepNotes()
	p.askPeers()
	p.tellKeepers()
	p.awaitGreeting()
}

func (p *process) alive() bool { return p.running == p }

// after schedules do in this process. It is dropped if the process has ended by then, and delayed while the process is
// paused.
func (p *process) after(delay time.Duration, do func()) {
	p.world.after(delay, func() {
		switch wait := p.pausedUntil - p.world.now; {
		case !p.alive():
		case wait > 0:
			p.after(wait, do)
		default:
			do()
		}
	})
}

// onDisk is like after, for work that does I/O. The work also waits while the disk is stalled, and the process may end
// in the middle of it.
func (p *process) onDisk(delay time.Duration, do func()) {
	p.after(delay, func() {
		if wait := p.stalledUntil - p.world.now; wait > 0 {
			p.onDisk(wait, do)
			return
		}
		do()
		p.checkIO()
	})
}

// checkIO ends the process if its last I/O was chosen to crash it, or has stopped the store.
func (p *process) checkIO() {
	switch err := p.store.Err(); {
	case p.dying:
		p.crashInCall()
	case err == nil:
	case p.hadError || p.flipped:
		p.note("store stops on an I/O error", "%v", err)
		p.stop()
	default:
		p.world.fail("the store of host %d stopped on a sound disk: %v", p.id, err)
	}
}

// awaitGreeting stands in for Host.Init, which repeats its handshake with each known host until that host has joined
// the cluster.
func (p *process) awaitGreeting() {
	if p.greeted || p.volume != p.own {
		return
	}
	p.onDisk(p.world.around(ms), func() {
		err := transport.CheckIdentity(p.store, &wire.Hello{ClusterID: ourCluster, Founding: true})
		p.lineage.accepted = true
		p.greeted = err == nil || errors.Is(err, transport.ErrStranger)
		p.after(50*ms, p.awaitGreeting)
	})
}

// enqueue has f called in the next round of the event loop.
func (p *process) enqueue(f func()) {
	p.inbox = append(p.inbox, f)
	p.wake(p.world.around(p.world.roundGap))
}

// wake schedules a round of the event loop within the given time, unless one is due sooner.
func (p *process) wake(within time.Duration) {
	within = max(within, p.busyUntil-p.world.now)
	if at := p.world.now + within; at < p.roundAt {
		p.roundAt = at
		p.after(within, func() {
			if p.roundAt == at {
				p.round()
			}
		})
	}
}

func (p *process) clock() time.Duration { return p.clockWas + (p.world.now-p.setAt)*p.speed/100 }

// setSpeed changes how fast the process's clock runs from now on.
func (p *process) setSpeed(percent time.Duration) {
	p.clockWas = p.clock()
	p.setAt = p.world.now
	p.speed = percent
}

func (p *process) round() {
	w := p.world
	clock := p.clock()
	p.shard.Advance(clock)
	p.emptyInbox()
	advances := p.shard.Advances()
	wakeAt := p.shard.Flush()
	p.spend(0, p.shard.Advances()-advances)
	p.busyUntil += p.delay(p.roundDelay)
	p.waited += p.delay(p.roundDelay)
	p.roundAt = never
	p.wake((wakeAt-clock)*100/p.speed + 2) // rounded up
	if len(p.inbox)+len(p.messages) > 0 {
		p.wake(w.around(w.roundGap))
	}
	p.watchCommits()
	for _, out := range p.outbox {
		for i := range out.messages {
			p.checkMessage(&out.messages[i])
			p.maybeEcho(&out.messages[i])
		}
		p.peer(out.to).send(out.messages)
	}
	p.outbox = p.outbox[:0]
	if !p.flushing && p.shard.Usage().Writes > 0 {
		p.flushing = true
		// Part of a sync's time passes before it is durable, and part before the shard hears of it.
		p.onDisk(w.lag(w.syncTime/2)+p.delay(p.diskDelay), func() {
			p.postedAt = max(p.postedAt, w.now+w.lag(w.syncTime/2))
			p.flush()
		})
	}
}

func (p *process) emptyInbox() {
	taken := p.takeMessages()
	p.spend(taken, 0)
	for i := range taken {
		p.shard.Receive(&p.messages[i])
	}
	inbox := p.inbox
	p.messages, p.inbox = slices.Delete(p.messages, 0, taken), nil
	for _, f := range inbox {
		f()
	}
}

// flush does one step of the store's writer.
func (p *process) flush() {
	p.flushing, p.writingTo = false, p.store.Status().Authority
	wrote := p.store.Flush()
	p.writingTo = ""
	if wrote && p.store.Err() == nil {
		p.acknowledged()
	}
}

// work schedules the next step of the store's upkeep and of its mirror.
func (p *process) work() {
	w := p.world
	p.onDisk(w.around(200*ms), p.workStep)
}

func (p *process) workStep() {
	p.mirroring = true
	more := p.store.Work()
	if p.mirroring = false; !more {
		p.work()
		return
	}
	p.watchMigration()
	p.onDisk(p.world.lag(p.world.syncTime+2*ms), p.workStep)
}

// stop is a clean exit, which must answer every request.
func (p *process) stop() {
	p.emptyInbox()
	p.shard.Stop()
	p.flush()
	p.noteWayBack()
	p.closeStore()
	for _, job := range p.jobs {
		job.Run()
	}
	p.shard.Close(func(closing func()) { closing() })
	if len(p.calls) > 0 {
		p.world.fail("host %d stopped without answering %s", p.id, p.calls[0].what)
	}
	if p.dying {
		p.crashInCall()
	} else {
		p.note("clean stop", "")
		p.end(killed)
	}
}

// closeStore closes the store, and watches the writer's last step: Close tries once more to store the writes that have
// found no room. An empty write is queued behind them, and its callback shows whether they were stored.
func (p *process) closeStore() {
	p.writingTo = p.store.Status().Authority
	p.store.Submit(store.Write{Done: func(err error) {
		if p.writingTo = ""; err == nil {
			p.acknowledged()
		}
	}})
	_ = p.store.Close() // whatever it leaves is checked at the next start
}

// expect returns the callback for a request. If the process dies first, answer is given errDied.
func (p *process) expect(what string, answer func(replica.Result, error)) func(replica.Result, error) {
	c := &call{what, answer}
	p.calls = append(p.calls, c)
	return func(result replica.Result, err error) {
		i := slices.Index(p.calls, c)
		if i < 0 {
			p.world.fail("host %d answered %s twice", p.id, what)
		}
		p.calls = slices.Delete(p.calls, i, i+1)
		answer(result, err)
	}
}

var errDied = fmt.Errorf("the host died: %w", replica.ErrUnknown)

func (p *process) abandonCalls() {
	for _, c := range p.calls {
		c.answer(replica.Result{}, errDied)
	}
}

// Send implements replica.Env.
func (p *process) Send(to backend.HostID, messages []raft.Message) {
	p.spend(len(messages), 0)
	p.outbox = append(p.outbox, parcel{to, slices.Clone(messages)})
}

// Post implements replica.Env. Posts keep their order, as they do in production.
func (p *process) Post(f func()) {
	w := p.world
	p.postedAt = max(p.postedAt, w.now+w.lag(ms/20))
	w.after(p.postedAt-w.now, func() { p.enqueue(f) })
}

// PostAndRun implements replica.Env.
func (p *process) PostAndRun(f func()) { p.Post(f) }

// Apply implements replica.Env.
func (p *process) Apply(jobs []replica.Job) {
	for _, job := range jobs {
		p.after(p.world.lag(ms/10)+p.delay(p.applyDelay), p.starter(job))
	}
}

// Yield implements replica.Env. Simulated work takes no processor.
func (p *process) Yield() {}

// Background implements replica.Env.
func (p *process) Background(job replica.Job) {
	p.onDisk(p.world.lag(2*p.world.syncTime)+p.delay(p.diskDelay), p.starter(job))
}

func (p *process) starter(job replica.Job) func() {
	tracked := &trackedJob{job}
	p.jobs = append(p.jobs, tracked)
	return func() {
		p.jobs = slices.DeleteFunc(p.jobs, func(j replica.Job) bool { return j == tracked })
		p.jobTakes = 0
		job.Run()
		p.after(p.world.lag(ms/20)+p.jobTakes, func() { p.enqueue(job.Finish) })
	}
}

// trackedJob wraps a job, so that the job can be found by its pointer.
type trackedJob struct{ replica.Job }
