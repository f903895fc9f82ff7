package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/lab/torture/faulty"
)

const (
	// impairedLimit is the longest that a group may pause while one of its replicas is impaired.
	impairedLimit = 2 * electionTimeout
	// impairedTime is how long an impairment lasts.
	impairedTime = 8 * electionTimeout
	// idleTime is a little more than it takes for an unused connection to fall silent.
	idleTime = 4500 * time.Millisecond
	// connectTime is how long each new connection takes during an impairment. So a group that has to wait for a new
	// connection exceeds impairedLimit.
	connectTime = impairedLimit
	// probeBytes is the size of the writes that measure the pauses. It is more than one packet.
	probeBytes = 4 << 10
	// AllImpairments, as [Options.Impairment], has a run go through each in turn.
	AllImpairments = "all"
)

// An impairment is a lasting fault of one host, and so of one replica of each group.
type impairment struct {
	name string
	// hosts is how many hosts it affects.
	hosts int
	// undergo does the harm, keeps it up for impairedTime, and leaves the hosts running.
	undergo func(*round)
}

var impairments = []impairment{
	{"dead", 1, func(r *round) { r.kill(r.victim); r.sleep(impairedTime); r.start(r.victim) }},
	{"frozen", 1, func(r *round) { r.freeze(r.hosts[:1], impairedTime) }},
	{"flapping-process", 1, func(r *round) { r.flap(func(d time.Duration) { r.freeze(r.hosts[:1], d) }) }},
	{"flapping-link", 1, func(r *round) { r.flap(func(d time.Duration) { r.cutFor(links(r.hosts[:1], r.hosts[1:], true), d) }) }},
	{"cannot-send", 1, func(r *round) { r.cutFor(links(r.hosts[:1], r.hosts[1:], false), impairedTime) }},
	{"cannot-receive", 1, func(r *round) { r.cutFor(links(r.hosts[1:], r.hosts[:1], false), impairedTime) }},
	{"cannot-send-large-packets", 1, func(r *round) { r.narrow(links(r.hosts[:1], r.hosts[1:], false)); r.sleep(impairedTime) }},
	{"cannot-receive-large-packets", 1, func(r *round) { r.narrow(links(r.hosts[1:], r.hosts[:1], false)); r.sleep(impairedTime) }},
	{"slow-disk", 1, func(r *round) { r.suffer(faulty.Orders{SlowSync: r.between(electionTimeout/20, 4*electionTimeout)}) }},
	{"stalled-disk", 1, func(r *round) { r.suffer(faulty.Orders{SlowSync: time.Hour}) }},
	{"slow-state-machine", 1, func(r *round) { r.suffer(faulty.Orders{SlowApply: r.between(electionTimeout/20, 4*electionTimeout)}) }},
	{"hung-state-machine", 1, func(r *round) { r.suffer(faulty.Orders{SlowApply: time.Hour}) }},
	{"restoring", 1, restoring},
	{"waiting-for-a-snapshot", 1, waitingForSnapshot},
	{"two-of-five-silent", 2, func(r *round) { r.freeze(r.hosts[:2], impairedTime) }},
}

// Impairments lists the names that [Options.Impairment] takes.
func Impairments() (names []string) {
	for _, i := range impairments {
		names = append(names, i.name)
	}
	return append(names, AllImpairments)
}

func (r *round) freeze(ids []afloat.HostID, d time.Duration) {
	r.signal(ids, syscall.SIGSTOP)
	r.sleep(d)
	r.signal(ids, syscall.SIGCONT)
}

// flap applies a fault for one random length of time, lifts it for another, and repeats that for impairedTime.
func (r *round) flap(strike func(time.Duration)) {
	on, off := r.between(electionTimeout/10, 3*electionTimeout), r.between(tick, electionTimeout)
	r.tell("  host %d flaps: %v impaired, %v sound", r.victim, on.Round(tick), off.Round(tick))
	for end := r.now() + impairedTime; r.now() < end && r.ctx.Err() == nil; r.sleep(off) {
		strike(on)
	}
}

func (r *round) cutFor(all []link, d time.Duration) {
	r.cut(all)
	r.sleep(d)
	r.cut(nil)
}

// narrow lets only small packets pass over some links.
func (r *round) narrow(all []link) { r.obstruct(all, faulty.Orders{OnlyLarge: true}) }

func (r *round) suffer(o faulty.Orders) {
	r.order(r.victim, o)
	r.sleep(impairedTime)
}

// restoring restarts a host whose state machines never get through their snapshots, or else their logs.
func restoring(r *round) {
	r.kill(r.victim)
	r.order(r.victim, faulty.Orders{SlowRestore: time.Hour, SlowApply: time.Hour})
	r.start(r.victim)
	r.sleep(impairedTime)
}

// waitingForSnapshot keeps a host down while the others compact their logs, and then lets no snapshot chunk reach it.
func waitingForSnapshot(r *round) {
	r.kill(r.victim)
	r.sleep(impairedTime / 2)
	r.narrow(links(r.hosts[1:], r.hosts[:1], false))
	r.start(r.victim)
	r.sleep(impairedTime)
}

// impair is the last phase of a run. It draws one impairment, and another for each minute of the run's length.
func (r *run) impair() {
	random := rand.New(rand.NewPCG(r.Seed, 4<<32))
	deck := shuffled(random, impairments)
	switch r.Impairment {
	case AllImpairments:
	case "":
		deck = deck[:min(len(deck), 1+int(r.For/time.Minute))]
	default:
		deck = slices.DeleteFunc(deck, func(i impairment) bool { return i.name != r.Impairment })
	}
	for _, i := range deck {
		if r.ctx.Err() == nil {
			r.newRound(random).judge(i)
		}
	}
}

// judge puts the victim in the lead of every group, impairs it, and measures the pauses through the other hosts.
func (r *round) judge(i impairment) {
	r.tell("a lasting impairment: %s (hosts %v)", i.name, r.hosts)
	r.idleLinks()
	if i.hosts > 1 {
		r.clients.excused.Add(1)
		defer r.clients.excused.Add(-1)
	}
	r.connectTime.Store(int64(connectTime))
	r.cut(nil)
	stop := r.probe(r.hosts[i.hosts:], i.name)
	i.undergo(r)
	r.tell("  the longest pause was %v", stop())
	r.connectTime.Store(0)
	r.cut(nil)
	if r.ctx.Err() == nil {
		r.reach("impairment: "+i.name, 1)
	}
	r.heal()
	r.readLogs(0, false)
}

// idleLinks makes the connections among the other hosts idle. It drains those hosts, so that the victim leads every
// group. It then drops their connections, as a firewall might, and waits until any new ones have fallen silent.
func (r *round) idleLinks() {
	others, client := r.hosts[1:], r.cluster.Fleet()
	for _, id := range others {
		r.insist(Heals, fmt.Sprint("the drain of host ", id), func(ctx context.Context) error { return client.Drain(ctx, id) })
	}
	var addrs []string
	for _, id := range others {
		addrs = append(addrs, r.host(id).Raft)
	}
	each(others, func(id afloat.HostID) { r.order(id, faulty.Orders{HangUp: addrs}) })
	r.sleep(electionTimeout + idleTime)
	each(others, func(id afloat.HostID) {
		r.insist(Heals, fmt.Sprint("the undrain of host ", id), func(ctx context.Context) error { return client.Undrain(ctx, id) })
	})
}

// probe writes to every group through each of some hosts, and fails the run if a group completes
// none of those writes for too long. The function that it returns ends that, and gives the longest pause.
func (r *round) probe(through []afloat.HostID, impairment string) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(r.ctx)
	var probes sync.WaitGroup
	var writes [groupCount]atomic.Int64
	for i, l := range r.clients.ledgers {
		for _, id := range through {
			probes.Go(func() { r.writeThrough(ctx, id, l.key("probe"), &writes[i]) })
		}
	}
	var longest time.Duration
	probes.Go(func() {
		var watch stopwatch
		for ; ctx.Err() == nil; time.Sleep(tick) {
			for i := range writes {
				pause := watch.tick(i, writes[i].Load())
				if longest = max(longest, pause); pause > impairedLimit {
					r.broke(Available, "with host %d impaired (%s), group %d completed no write for %v", r.victim, impairment, i+1, pause)
				}
			}
		}
	})
	return func() time.Duration {
		cancel()
		probes.Wait()
		r.checked(Available, groupCount)
		r.pausedImpaired(longest)
		return longest
	}
}

func (r *round) writeThrough(ctx context.Context, id afloat.HostID, key string, writes *atomic.Int64) {
	client, value := r.plain(id), make([]byte, probeBytes)
	defer client.close()
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // it never fails
	for ; ctx.Err() == nil; time.Sleep(electionTimeout / 10) {
		if how, _ := outcomeOf(client.forwarded(writeTime, "SET", key, string(value))); how == answered {
			writes.Add(1)
		}
	}
}
