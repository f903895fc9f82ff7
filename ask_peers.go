package afloat

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/internal/runs"
)

// A starting host asks its peers whether they have seen a later state of its store, which would show the store to be an
// old copy. The hosts that know this may be in none of the store's logs, and may not know the host's current address,
// so it asks every host that it knows.
//
// It directly asks the members of its groups, and the peers to which it regularly reports its store's progress (its
// keepers). All other hosts answer through relays, which are a few hosts that ask on its behalf, unless the relays
// fail: see askTheRest.

const (
	// longestAskPause bounds the wait before a silent host is asked again.
	longestAskPause = time.Minute
	// asksPerTimeout bounds how many silent hosts are asked again in an election timeout.
	asksPerTimeout = 32
	// relayPatience is how many election timeouts a starting host waits for answers through the hosts that ask the
	// fleet on its behalf, before it asks directly.
	relayPatience = 3
)

// Answers counts the replies to a question that a starting host asks its peers: whether they have seen a later state
// of its store, which would show the store to be an old copy.
type Answers struct {
	// Answered is the number of hosts that have replied, out of Asked.
	Answered int `json:"answered"`
	Asked    int `json:"asked"`
	// KeepersAnswered is the number of keepers that have replied, out of Keepers. A host's keepers are the peers to
	// which it reports its store's progress every second.
	KeepersAnswered int `json:"keepers_answered"`
	Keepers         int `json:"keepers"`
}

// LargeFleet is the smallest number of hosts at which groups can resume after a reboot of all hosts although several
// hosts stay silent. See [EnoughWouldAnswer].
const LargeFleet = runs.LargeFleet

// EnoughWouldAnswer reports whether, after a reboot of the whole fleet, enough peers would tell host that its store is
// no old copy for it to resume. others are all the hosts that it knows, peers are the members of its groups, and silent
// are the hosts that would not reply. With two or more silent hosts, a true result holds only for groups at protocol
// level 3 whose silent learners, if any, are all on standby.
func EnoughWouldAnswer(host HostID, others, peers, silent []HostID) bool {
	return !raft.Unanswered(silent).TooMany() || runs.WouldMeetFences(host, others, peers, silent)
}

// inquiry tracks which hosts have answered whether this store is an old copy, since this host started.
type inquiry struct {
	sync.Mutex
	runs.Inquiry
	// earlierBuild is closed once a host has answered whose build is so old that it must be asked directly, and not
	// through another host.
	earlierBuild     chan struct{}
	meetEarlierBuild func()
}

func (q *inquiry) hasMetEarlierBuild() bool {
	select {
	case <-q.earlierBuild:
		return true
	default:
		return false
	}
}

func (q *inquiry) awaits(host HostID) bool {
	q.Lock()
	defer q.Unlock()
	return q.Awaits(host)
}

func (q *inquiry) silent() raft.Unanswered {
	q.Lock()
	defer q.Unlock()
	return q.Unanswered()
}

func (q *inquiry) counts() (a Answers) {
	q.Lock()
	defer q.Unlock()
	a.Answered, a.Asked = q.Heard()
	a.KeepersAnswered, a.Keepers = q.Keepers()
	return a
}

func (q *inquiry) isSettled() bool {
	q.Lock()
	defer q.Unlock()
	return !raft.Unanswered(q.Unanswered()).TooMany() || q.MeetsFences()
}

// askPeers asks every known host whether this store is an old copy, and returns the hosts that could not be reached. If
// a host shows that it is, every shard learns so before it runs any call that is made after askPeers returns.
func (h *Host) askPeers(ctx context.Context) ([]HostID, error) {
	peers := h.peersToAsk()
	var up sync.Map
	err := askEach(ctx, peers, func(peer HostID) {
		if h.transport.AskForNotes(peer) {
			up.Store(peer, true)
		}
	})
	return slices.DeleteFunc(slices.Clone(peers), func(peer HostID) bool { _, ok := up.Load(peer); return ok }), err
}

func (h *Host) peersToAsk() []HostID {
	if h.startedEmpty { // otherwise bootstrapping a cluster would make every host dial every other
		return nil
	}
	return h.transport.Known()
}

// askEach calls ask for all peers concurrently, and waits for the calls. If ctx ends first, they go on in the
// background.
func askEach(ctx context.Context, peers []HostID, ask func(HostID)) error {
	asked := make(chan struct{}, len(peers))
	for _, peer := range peers {
		go func() {
			ask(peer)
			asked <- struct{}{}
		}()
	}
	for range peers {
		select {
		case <-asked:
		case <-ctx.Done():
			return fmt.Errorf("afloat: ask the other hosts whether this store is an old copy: %w", ctx.Err())
		}
	}
	return nil
}

// askPeersAtStart starts asking the known hosts whether this store is an old copy, unless no replica could come to
// serve from an old disk. It waits for the first answers only if a replica could serve at once. A replica whose disk is
// not known to be current needs no such wait, because it withholds its vote until enough hosts have answered: see
// [raft.Unanswered].
func (h *Host) askPeersAtStart() {
	servesAtOnce, unproven := h.store.TakenOnTrust(), false
	for _, l := range h.loops {
		servesAtOnce, unproven = servesAtOnce || l.shard.HasSoleVoter(), unproven || l.shard.HasUnproven()
	}
	if !servesAtOnce && !unproven {
		return
	}
	members := map[HostID]bool{}
	for _, l := range h.loops {
		l.shard.AnnounceAddresses()
		l.shard.AddMembers(members)
	}
	peers := h.peersToAsk()
	h.inquiry.Inquiry = runs.NewInquiry(runs.Start{
		Host: h.ID(), Store: h.store.ID(),
		Known: slices.Clone(peers), Roster: h.rosters.current().Last(), Peers: members, Retired: h.transport.Banned(),
	})
	for _, l := range h.loops {
		l.shard.SetAnswers(replica.AnswersTo(&h.inquiry.Inquiry))
	}
	h.inquiry.earlierBuild = make(chan struct{})
	h.inquiry.meetEarlierBuild = sync.OnceFunc(func() { close(h.inquiry.earlierBuild) })
	asksAside := func(HostID) bool { return false }
	if relays := runs.Relays(h.ID(), peers); relays != nil {
		keepers := runs.Keepers(h.ID(), peers)
		isNear := func(peer HostID) bool { return members[peer] || slices.Contains(keepers, peer) }
		go h.askTheRest(relays, isNear)
		asksAside = func(peer HostID) bool { return !members[peer] }
		peers = slices.DeleteFunc(peers, func(peer HostID) bool { return !isNear(peer) })
	}
	var patience time.Duration
	if servesAtOnce {
		patience = 2 * h.config.ElectionTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_ = askEach(ctx, peers, func(peer HostID) { // a host that is down must not keep this one from serving
		tried := make(chan struct{})
		go h.keepAsking(peer, asksAside(peer), sync.OnceFunc(func() { close(tried) }))
		<-tried
	})
}

// keepAsking asks a host until it has answered, and calls tried after each attempt. No attempt waits for an earlier one, whose packets may have been lost.
func (h *Host) keepAsking(peer HostID, aside bool, tried func()) {
	for pause := h.config.ElectionTimeout; h.inquiry.awaits(peer); pause = min(2*pause, longestAskPause) {
		go func() {
			defer tried()
			h.askOnce(peer, aside)
		}()
		if silent := h.inquiry.silent(); silent.TooMany() { // a group may be waiting, so the pause does not grow
			pause = min(pause, h.config.ElectionTimeout*time.Duration(1+len(silent)/asksPerTimeout))
		}
		select {
		case <-h.stopped:
			return
		case <-time.After(pause):
		}
	}
	tried()
}

// askOnce puts the question to a host. aside means that the two are in a large fleet, and share no group.
func (h *Host) askOnce(peer HostID, aside bool) {
	ask := h.transport.AskForNotesPatiently
	if aside {
		ask = h.transport.AskAside
	}
	if h.transport.Address(peer) == "" { // a banned host has no address
		h.amendInquiry(func(q *runs.Inquiry) { q.Drop(peer) })
	} else if answer, ok := ask(peer); ok {
		h.takeAnswers([]runs.HostAnswer{{Host: peer, Answer: answer}})
	}
}

func (h *Host) takeAnswers(answers []runs.HostAnswer) {
	if slices.ContainsFunc(answers, func(a runs.HostAnswer) bool { return a.Hosts == 0 }) {
		h.inquiry.meetEarlierBuild()
	}
	h.amendInquiry(func(q *runs.Inquiry) { q.Take(answers...) })
}

// askTheRest asks the hosts for which isNear is false whether this store is an old copy. It asks through the relays, a
// few hosts that put the question on its behalf. While the relays bring no answers and a replica is waiting for some,
// it also asks a few hosts directly in each election timeout, or far fewer while handshakes are slow. Once no replica waits, it stops using the relays, and
// asks the remaining silent hosts only rarely.
func (h *Host) askTheRest(relays []HostID, isNear func(HostID) bool) {
	ctx, leaveRelays := context.WithCancel(context.Background())
	defer leaveRelays()
	timeout := h.config.ElectionTimeout
	var idle atomic.Int32 // counts the pauses since a relay last brought an answer that was awaited
	take := func(answers []runs.HostAnswer) {
		if slices.ContainsFunc(answers, func(a runs.HostAnswer) bool { return h.inquiry.awaits(a.Host) }) {
			idle.Store(0)
			h.takeAnswers(answers)
		}
	}
	for _, relay := range relays {
		go func() {
			for more := true; more; more = receive(ctx, time.After(timeout)) {
				h.transport.AskThrough(ctx, relay, take)
			}
		}()
	}
	var asked HostID
	for pause := timeout; ; {
		select {
		case <-h.stopped:
			return
		case <-h.inquiry.earlierBuild:
		case <-time.After(pause):
		}
		left := slices.DeleteFunc(slices.Clone(h.inquiry.silent()), isNear)
		switch {
		case len(left) == 0 || h.inquiry.hasMetEarlierBuild():
			for _, peer := range left {
				go h.keepAsking(peer, true, func() {})
			}
			return
		case idle.Add(1) < relayPatience:
			continue
		case h.awaitsAnswers(context.Background()):
			pause = timeout
		case pause == timeout:
			leaveRelays()
			pause = longestAskPause / 4
			continue
		default:
			pause = longestAskPause
		}
		next, _ := slices.BinarySearch(left, asked+1)
		asks := min(len(left), asksPerTimeout)
		if h.transport.Congested() { // The relays are probably just as slow, and more handshakes would slow them further.
			asks = 1
			idle.Store(0)
		}
		for i := range asks {
			asked = left[(next+i)%len(left)]
			go h.askOnce(asked, true)
		}
	}
}

// awaitsAnswers reports whether some replica withholds its vote until more hosts have said whether this store is an old
// copy.
func (h *Host) awaitsAnswers(ctx context.Context) bool {
	return slices.ContainsFunc(h.loops, func(l *loop) bool {
		awaits, err := ask(ctx, l, func(s *replica.Shard) (bool, error) { return s.AwaitsAnswers(), nil })
		return awaits || err != nil
	})
}

// amendInquiry updates the record of which hosts have said whether this store is an old copy, and passes it to every
// shard. If an answer has shown the store to be old, the shards have already been told so.
func (h *Host) amendInquiry(amend func(*runs.Inquiry)) {
	h.inquiry.Lock()
	defer h.inquiry.Unlock()
	amend(&h.inquiry.Inquiry)
	h.rosters.wake()
	answers := replica.AnswersTo(&h.inquiry.Inquiry)
	for _, l := range h.loops {
		l.post(func() { l.shard.SetAnswers(answers) })
	}
}
