package replica

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/store"
)

// The election timeout of a strained group, and a time that no test reaches.
const timeout, forever = time.Second, 24 * time.Hour

// strained is group 1 on three hosts whose disks, processors, state machines and links can be slow.
// Host 1 leads at first. Time passes only when the test says, so every figure is exact.
type strained struct {
	t     testing.TB
	now   time.Duration
	hosts []*slowHost
	// lose, unless nil, picks messages that never arrive. It is asked of keepalives too: see path_test.go.
	lose func(*raft.Message) bool
	// swallow, unless nil, picks messages that vanish though all behind them arrive, as at a full queue. The test reports the loss.
	swallow func(*raft.Message) bool
	// slowGroup, unless 0, has state machines that take much of an election timeout for each batch.
	slowGroup backend.GroupID
	// slowGroupTime, unless 0, is what they take instead.
	slowGroupTime time.Duration
	// byteTime is what a byte of entries takes on each link.
	byteTime time.Duration
	// latency is what every message takes besides. None arrives before stalledUntil, and none is lost for that.
	latency, stalledUntil time.Duration
	onWire                []timed[raft.Message]
	paths                 [6][6]path // by sender and receiver

	// done counts the writes that succeeded, and failed holds the errors of the rest.
	done         int
	failed       []error
	lastDoneAt   time.Duration
	longestPause time.Duration
}

type timed[T any] struct {
	at    time.Duration
	value T
}

type slowHost struct {
	distant
	group *strained
	fs    *disk.Sim
	// trustsDisk takes effect at the next start.
	trustsDisk bool
	// These are what a sync, the applying of one entry, and a job in the background take.
	syncTime, applyTime, backgroundTime time.Duration
	// jobTime is what a state machine takes for each batch, besides its entries.
	jobTime  time.Duration
	syncedAt time.Duration
	jobs     []timed[Job]
	// diskByteTime is what the disk takes for a byte. It reports its syncs when it is free again.
	diskByteTime, diskFreeAt time.Duration
	syncs                    []timed[func()]
	// sendByteTime is what the processor takes to send a byte of entries. Until it is free again the host
	// has no round, and messages wait in its inbox.
	sendByteTime, freeAt, roundAt time.Duration
	inbox                         []raft.Message
	// throttled means that the processor is slow, and not starved.
	throttled bool
	// sendEntryTime is what it takes to send an entry, besides its bytes.
	sendEntryTime time.Duration
	// linkByteTime is what a byte takes on this host's links, if that is more than on the rest.
	linkByteTime time.Duration
}

func newStrained(t testing.TB) *strained { return newStrainedAmong(t, 3) }

// newStrainedAmong starts up to five hosts. Group 1 is on the first three.
func newStrainedAmong(t testing.TB, hosts int) *strained {
	g := &strained{t: t, hosts: make([]*slowHost, hosts)}
	for i := range g.hosts {
		g.hosts[i] = &slowHost{group: g, fs: disk.NewSim(1)}
		g.hosts[i].start(backend.HostID(i + 1))
		must(t, g.hosts[i].shard.store.Accept())
	}
	create(g.hosts[0].shard, 1, 1, 2, 3)
	t.Cleanup(func() {
		for _, h := range g.hosts {
			h.shard.store.Close()
		}
		*g = strained{} // a subtest holds on to its cleanups until its parent ends, and the disks are large
	})
	g.pass(2 * timeout)
	g.wantLeader(1, 1)
	return g
}

// start starts the host, or restarts it on what it has synced.
func (h *slowHost) start(id backend.HostID) {
	if h.shard != nil {
		h.shard.store.Close()
	}
	st, err := store.Open(store.Options{Dir: "/data", Host: id, FS: h.fs, TrustDisk: h.trustsDisk, Drivers: []backend.Driver{flat.Driver()}})
	if err != nil {
		h.group.t.Fatal(err)
	}
	h.distant, h.jobs, h.syncs = distant{}, nil, nil
	h.shard = NewShard(Config{
		Host: id, Boot: uint64(id)<<56 + uint64(h.group.now), Protocol: 2, Kinds: []Kind{blankKind}, Logger: slog.New(slog.DiscardHandler),
		ElectionTimeout: timeout, RequestTimeout: 20 * timeout, MaxPendingBytes: 64 << 20, KeepLogBytes: 1 << 30, Processor: h,
	}, h, st)
	for _, stored := range st.Replicas() {
		h.shard.Restart(stored)
	}
}

// Starvation takes a processor that needs more than a nanosecond for a byte to be starved by as much, unless it is throttled.
func (h *slowHost) Starvation() float64 {
	if h.throttled {
		return 1
	}
	return float64(max(h.sendByteTime, 1))
}

// Used and Delays tell nothing, so no host counts as losing time.
func (*slowHost) Used() time.Duration { return 0 }

func (*slowHost) Delays() (waited, stolen time.Duration, known bool) { return 0, 0, false }

// Pace is what a throttled processor takes for a thousand bytes.
func (h *slowHost) Pace() time.Duration {
	if h.throttled {
		return 1000 * h.sendByteTime
	}
	return time.Microsecond
}

func (h *slowHost) Background(job Job) {
	h.jobs = append(h.jobs, timed[Job]{h.group.now + h.backgroundTime, job})
}

func (h *slowHost) Apply(jobs []Job) {
	for _, job := range jobs {
		if job.(*applyJob).replica.group == h.group.slowGroup {
			h.jobs = append(h.jobs, timed[Job]{h.group.now + cmp.Or(h.group.slowGroupTime, timeout*4/5), job})
			continue
		}
		h.jobs = append(h.jobs, timed[Job]{h.group.now + h.jobTime + h.applyTime*time.Duration(len(job.(*applyJob).entries)), job})
	}
}

// takeDue removes what is due from a list, and passes it on in order.
func takeDue[T any](list *[]timed[T], now time.Duration, use func(T)) {
	*list = slices.DeleteFunc(*list, func(item timed[T]) bool {
		if item.at <= now {
			use(item.value)
		}
		return item.at <= now
	})
}

func (h *slowHost) step() {
	s, now := h.shard, h.group.now
	if now < h.freeAt {
		return
	}
	for i := range h.inbox {
		s.Receive(&h.inbox[i])
	}
	takeDue(&h.syncs, now, h.Post)
	takeDue(&h.jobs, now, h.inline.Background)
	s.Advance(s.clock + now - h.roundAt)
	h.inbox, h.roundAt = nil, now
	posted := h.posted
	h.posted = nil
	for _, f := range posted {
		f()
	}
	if s.Flush(); len(s.syncing) == 0 || now >= h.syncedAt+h.syncTime {
		h.sync()
	}
}

func (h *slowHost) sync() {
	now, earlier := h.group.now, len(h.posted)
	if now < h.diskFreeAt {
		return
	}
	h.syncedAt, h.diskFreeAt = now, now+h.diskByteTime*time.Duration(h.shard.unsyncedBytes)
	if h.shard.store.Flush(); h.diskFreeAt > now {
		for _, report := range h.posted[earlier:] {
			h.syncs = append(h.syncs, timed[func()]{h.diskFreeAt, report})
		}
		h.posted = h.posted[:earlier]
	}
}

func (h *slowHost) receive(m raft.Message) {
	if h.group.now < h.freeAt || len(h.inbox) > 0 {
		h.inbox = append(h.inbox, m)
	} else {
		h.shard.Receive(&m)
	}
}

// pass lets time go by. Each of every is called once a millisecond.
func (g *strained) pass(d time.Duration, every ...func()) {
	for range d / time.Millisecond {
		g.now += time.Millisecond
		for _, f := range every {
			f()
		}
		for _, h := range g.hosts {
			h.step()
			for _, m := range h.sent {
				h.freeAt = max(h.freeAt, g.now) + h.sendByteTime*time.Duration(raft.SizeOf(m.Entries)) + h.sendEntryTime*time.Duration(len(m.Entries))
				g.transmit(m)
			}
			h.sent = nil
		}
		if g.now >= g.stalledUntil {
			takeDue(&g.onWire, g.now, g.arrive)
		}
		if g.now%pace.Beat() == 0 {
			g.watchPaths()
		}
	}
}

// addGroups founds the groups from 2 to last, with their leaders spread over so many hosts.
func (g *strained) addGroups(last backend.GroupID, leaders backend.HostID) {
	var foundings []*call
	for group := backend.GroupID(2); group <= last; group++ {
		first := backend.HostID(group) % leaders
		foundings = append(foundings, create(g.hosts[first].shard, group, first+1, (first+1)%3+1, (first+2)%3+1))
	}
	g.pass(2 * timeout)
	for _, founding := range foundings {
		founding.want(g.t, nil)
	}
}

func (g *strained) write(through, bytes int) { g.writeTo(1, through, bytes) }

func (g *strained) writeTo(group backend.GroupID, through, bytes int) {
	p, _ := NewProposal(group, Request{Command: make([]byte, bytes)}, func(_ Result, err error) {
		if err != nil {
			g.failed = append(g.failed, err)
			return
		}
		g.done++
		g.longestPause = max(g.longestPause, g.now-g.lastDoneAt)
		g.lastDoneAt = g.now
	})
	g.hosts[through-1].shard.Propose(p)
}

// stream writes through a host ten times in each election timeout, and returns the longest time in which none succeeded.
func (g *strained) stream(through int, length time.Duration) time.Duration {
	g.lastDoneAt, g.longestPause = g.now, 0
	for range length / (timeout / 10) {
		g.write(through, 1000)
		g.pass(timeout / 10)
	}
	return max(g.longestPause, g.now-g.lastDoneAt)
}

func (g *strained) node(host int) *raft.Node { return g.hosts[host-1].shard.replicas[1].node }

// wantLeader fails unless a host leads, or with 0 any but host 1, and no replica has gone beyond a term.
func (g *strained) wantLeader(host int, term uint64) {
	g.t.Helper()
	leader := int(g.node(2).Leader())
	highest := max(g.node(1).Term(), g.node(2).Term(), g.node(3).Term())
	if highest != term || (host != 0 && leader != host) || (host == 0 && leader <= 1) {
		g.t.Fatalf("host %d leads in term %d; want host %d in term %d", leader, highest, host, term)
	}
}

// termAfterBlackout is the one that a host stands for in the first election after a blackout in term 1.
func (g *strained) termAfterBlackout(host int) uint64 {
	return 1 + raft.TermLeap + g.hosts[host-1].shard.config.Boot%raft.TermLeap
}

func (g *strained) elections(cause raft.Cause) (n uint64) {
	for _, h := range g.hosts {
		n += h.shard.host.Elections[cause]
	}
	return n
}

// allElections counts the campaigns of all groups, whatever their cause.
func (g *strained) allElections() (n uint64) {
	for cause := range g.hosts[0].shard.host.Elections {
		n += g.elections(raft.Cause(cause))
	}
	return n
}

// notRefused counts the failed writes that ended with anything but a plain ErrBusy.
func (g *strained) notRefused() (n int) {
	for _, err := range g.failed {
		if !errors.Is(err, ErrBusy) || errors.Is(err, ErrUnknown) {
			n++
		}
	}
	return n
}

// load is writes of one size at a fixed rate. They go through all hosts, and are spread evenly
// over the groups from 1 on, which are led by so many hosts.
type load struct{ groups, leaders, bytes, perSecond int }

// newLoaded founds a load's groups, and gives requests production's five election timeouts.
func newLoaded(t *testing.T, l load) *strained {
	g := newStrained(t)
	g.addGroups(backend.GroupID(l.groups), backend.HostID(l.leaders))
	for _, h := range g.hosts {
		h.shard.config.RequestTimeout = 5 * timeout
	}
	return g
}

// offer returns a function for pass, which sends the writes that have come due since now.
func (g *strained) offer(l load) func() {
	began, sent := g.now, 0
	return func() {
		for ; sent < int((g.now-began)*time.Duration(l.perSecond)/time.Second); sent++ {
			g.writeTo(backend.GroupID(sent%l.groups+1), sent/l.groups%3+1, l.bytes)
		}
	}
}

// read asks a host to read group 1, and returns where the outcome will be.
func (g *strained) read(through int) *error {
	outcome := errors.New("it is not answered")
	g.hosts[through-1].shard.Read(Read{Group: 1, Done: func(_ Result, err error) { outcome = err }})
	return &outcome
}
