// Package clock provides a time that hosts agree on, and that neither one wrong clock nor a short jump of many can move.
//
// Each host carries the last agreed time on its monotonic clock, and tells it to the others beside its wall clock. The
// time is the one that most hosts carry. It follows the median of the wall clocks in steps of up to an election timeout,
// and a larger step only once the wall clocks have insisted on it for an hour. If nobody carries a time, as after a
// blackout, the wall clocks decide at once. agree.go has these rules.
//
// A host asks a few others, and the voters of the group that wants the time. All of its groups share the answers. It
// uses an answer for two election timeouts at most, so a monotonic clock that runs fast or jumps puts the time ahead by
// no more than that.
//
// The time is only ever written into commands. No decision of Raft depends on it.
package clock

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/status"
)

const (
	// asksPerTimeout is how often a peer is asked in an election timeout, while the time is in demand.
	asksPerTimeout = 4
	// panelSize is how many other hosts are asked besides a group's voters.
	panelSize = 6
	// renewal is how often an idle host renews the time that it carries.
	renewal = time.Minute
	// patience is how long most wall clocks must show another time before they are followed. That mends a time that was
	// wrong from the start, and one that has stood still with all of the machines.
	patience = time.Hour
)

// Options are what a [Host] needs.
type Options struct {
	ElectionTimeout time.Duration
	// Wall reads the host's wall clock.
	Wall func() time.Time
	// Ask puts a question to a peer, and does not block. The answer, if one comes, goes to [Host.Heard].
	Ask func(peer backend.HostID, askedAt time.Duration)
	// Peers returns a new list of all other hosts of the cluster.
	Peers func() []backend.HostID
	// Stopped is closed when nobody needs the time any more.
	Stopped <-chan struct{}
}

// agreement is an agreed time, and this host's monotonic clock at that time.
type agreement struct {
	time    time.Time
	takenAt time.Duration
}

func (a agreement) at(now time.Duration) time.Time { return a.time.Add(now - a.takenAt) }

// peer is what a host knows of another's clocks. Its durations are values of the host's own monotonic clock.
type peer struct {
	// askedAt is when it was last asked. It has been asked without a pause since askedSince.
	askedAt, askedSince time.Duration
	// shown is its latest answer, which is to the question put at questionAt, and has arrived at answeredAt.
	shown                  Shown
	questionAt, answeredAt time.Duration
}

// Host has what one host knows of the time. It is safe for concurrent use.
type Host struct {
	options Options
	timeout time.Duration
	start   time.Time
	seed    maphash.Seed
	// isKeeping is set once the goroutine that renews the time has been started.
	isKeeping atomic.Bool
	// troubled tells that goroutine that Status has something to say, and must soon be brought up to date.
	troubled chan struct{}

	mu    sync.Mutex
	peers map[backend.HostID]*peer
	// news is closed, and replaced, whenever an answer arrives.
	news chan struct{}
	// carried is zero until this host has agreed on a time with others.
	carried agreement
	// off says which wall clocks disagree with the carried time. Most have been ahead by off.MostAhead since offSince.
	off      status.Clocks
	offSince time.Duration
}

// NewHost returns a Host that carries no time yet.
func NewHost(o Options) *Host {
	return &Host{
		options: o, timeout: o.ElectionTimeout, start: time.Now(), seed: maphash.MakeSeed(),
		peers: map[backend.HostID]*peer{}, news: make(chan struct{}), troubled: make(chan struct{}, 1),
	}
}

func (h *Host) now() time.Duration { return time.Since(h.start) }

// Tell returns the answer to a peer's question. A host that is asked begins to carry the time too, so that the time
// outlives the asker.
func (h *Host) Tell() Shown {
	h.Keep()
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.own(h.now())
}

func (h *Host) own(now time.Duration) Shown {
	shown := Shown{Wall: h.options.Wall().Round(0)}
	if !h.carried.time.IsZero() {
		shown.Carried = h.carried.at(now)
	}
	return shown
}

// Heard takes a peer's answer to the question that was put at askedAt.
func (h *Host) Heard(from backend.HostID, askedAt time.Duration, shown Shown) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p := h.peers[from]; p != nil && p.questionAt <= askedAt && askedAt <= p.askedAt {
		p.shown, p.questionAt, p.answeredAt = shown, askedAt, h.now()
		close(h.news)
		h.news = make(chan struct{})
	}
}

// Status says which wall clocks disagree with the agreed time.
func (h *Host) Status() status.Clocks {
	h.mu.Lock()
	defer h.mu.Unlock()
	off := h.off
	if off.MostAhead != 0 {
		off.FollowsIn = max(h.offSince+patience-h.now(), 0)
	}
	if h.isKeeping.Load() && h.carried.time.IsZero() {
		off.Unconfirmed = h.options.Wall().Round(0)
	}
	return off
}

// Keep has the host agree on the time now, and again every minute, until it stops. Further calls do nothing.
func (h *Host) Keep() {
	if !h.isKeeping.Load() && !h.isKeeping.Swap(true) {
		go h.keep()
	}
}

func (h *Host) keep() {
	for retry := h.timeout / asksPerTimeout; ; {
		pause, panel := renewal, h.panel()
		// Nobody waits for this time, so a few wall clocks need not settle it for all.
		_, err := h.consult(panel, inquiry{leastWalls: (len(panel)+1)/2 + 1, hearsAll: true})
		if len(panel) == 0 {
			pause = h.timeout
		} else if err != nil {
			pause, retry = retry, min(2*retry, 4*h.timeout)
		} else if retry = h.timeout; h.Status() != (status.Clocks{}) {
			pause = 2 * h.timeout // Status should soon show that the clocks have been put right.
		}
		troubled := h.troubled
		if pause != renewal {
			troubled = nil
		}
		select {
		case <-h.options.Stopped:
			return
		case <-troubled:
		case <-time.After(pause):
		}
	}
}

// panel returns the peers that this host asks. Each host picks its own at random, so that they span the zones.
func (h *Host) panel() []backend.HostID {
	peers := h.options.Peers()
	if len(peers) > panelSize {
		slices.SortFunc(peers, func(a, b backend.HostID) int {
			return cmp.Compare(maphash.Comparable(h.seed, a), maphash.Comparable(h.seed, b))
		})
	}
	return peers[:min(len(peers), panelSize)]
}

// timeFor returns the time for a group with these other voters.
func (h *Host) timeFor(voters []backend.HostID) (agreement, error) {
	h.Keep()
	asked := slices.Compact(slices.Sorted(slices.Values(append(h.panel(), voters...))))
	if len(asked) == 0 { // This host is the whole cluster. No other has confirmed its time, so it does not carry it.
		h.mu.Lock()
		defer h.mu.Unlock()
		h.off = status.Clocks{}
		return agreement{h.options.Wall().Round(0).UTC(), h.now()}, nil
	}
	agreed, err := h.consult(asked, inquiry{soleVoter: len(voters) == 0, asksAll: len(voters) == 0 && len(h.options.Peers()) <= panelSize})
	h.mu.Lock()
	defer h.mu.Unlock()
	if err != nil {
		h.off.NoTime = err.Error()
	}
	if h.off != (status.Clocks{}) {
		select {
		case h.troubled <- struct{}{}:
		default:
		}
	}
	return agreed, err
}

// inquiry says which answers are enough for a time.
type inquiry struct {
	// leastWalls is how many hosts must answer if none carries a time. Fewer than two are never enough.
	leastWalls int
	// hearsAll waits for every peer that may yet answer, even if the others could not be outvoted.
	hearsAll bool
	// soleVoter lets this host do without any answer, if its own two clocks agree.
	soleVoter bool
	// asksAll means that this host is a sole voter, and that the cluster has no host besides those that are asked.
	asksAll bool
}

// consult asks some peers until their answers yield a time, for two election timeouts at most.
func (h *Host) consult(asked []backend.HostID, q inquiry) (agreement, error) {
	if len(asked) == 0 {
		return agreement{}, errTooFew
	}
	again := time.NewTicker(h.timeout / asksPerTimeout)
	defer again.Stop()
	for deadline := time.Duration(0); ; {
		h.mu.Lock()
		now, news := h.now(), h.news
		deadline = cmp.Or(deadline, now+2*h.timeout)
		answers, awaited := h.poll(asked, h.carried.time.IsZero() && !q.asksAll, now)
		agreed, err := h.decide(answers, awaited, q, now)
		h.mu.Unlock()
		if err == nil || now >= deadline {
			return agreement{agreed, now}, err
		}
		select {
		case <-news:
		case <-again.C:
		case <-h.options.Stopped:
			return agreement{}, err
		}
	}
}

// poll returns what the clocks of this host and of some peers show now, as far as that is known, and asks the peers that
// are due. awaited counts those that have not answered, and may yet.
func (h *Host) poll(asked []backend.HostID, needsCarrier bool, now time.Duration) (answers tally, awaited int) {
	answers = tally{append(make([]Shown, 0, 1+len(asked)), h.own(now)), h.timeout}
	wait := h.timeout
	if h.carried.time.IsZero() { // This host's connections may be new, and it must not miss one that carries the time.
		wait *= 2
	}
	for _, id := range asked {
		p, known := h.peers[id]
		if !known {
			p = new(peer)
			h.peers[id] = p
		}
		// A peer that has left its last question unanswered is not waited for again, unless this host needs a carrier.
		if !known || now-p.askedAt > h.timeout && (p.questionAt == p.askedAt || needsCarrier) {
			p.askedSince = now
		}
		if !known || now-p.askedAt >= h.timeout/asksPerTimeout {
			p.askedAt = now
			h.options.Ask(id, now)
		}
		if !p.shown.Wall.IsZero() && now-p.questionAt < h.timeout {
			answers.hosts = append(answers.hosts, p.shown.after(now-p.answeredAt))
		} else if now-p.askedSince < wait {
			awaited++
		}
	}
	return answers, awaited
}

// decide returns the time that some answers yield, and carries it from now on.
func (h *Host) decide(answers tally, awaited int, q inquiry, now time.Duration) (agreed time.Time, err error) {
	if agreed, err = answers.carried(); err != nil {
		return agreed, err
	}
	heard := len(answers.hosts)
	switch {
	case agreed.IsZero() && (awaited > 0 || heard < q.leastWalls): // A host that carries the time may yet answer.
		return agreed, errTooFew
	case heard == 1 && q.asksAll && h.carried.time.IsZero():
		// This host is all that is left of its cluster, and its wall clock the only evidence. It does not carry that time.
		h.off.NoTime = ""
		return answers.hosts[0].Wall.UTC(), nil
	case agreed.IsZero():
		if agreed, err = answers.ofWalls(); err != nil {
			return agreed, err
		}
	case heard == 1 && !q.soleVoter:
		return agreed, errTooFew
	case awaited > 0 && (q.hearsAll || h.off.MostAhead != 0 || 2*answers.supportFor(agreed).hosts <= heard+awaited):
		return agreed, errTooFew
	default:
		agreed = answers.follow(agreed)
	}
	if awaited == 0 {
		agreed = h.judgeWalls(answers, agreed, now)
	}
	h.carried, h.off.NoTime = agreement{agreed.UTC(), now}, ""
	return h.carried.time, nil
}

// judgeWalls notes which wall clocks disagree with the agreed time. It returns that time, or the time of most wall
// clocks if they have been off by the same amount for long enough.
func (h *Host) judgeWalls(answers tally, agreed time.Time, now time.Duration) time.Time {
	most, exists := answers.ofMostWalls()
	switch ahead := most.Sub(agreed); {
	case !exists || answers.near(most, agreed):
		h.off.MostAhead = 0
	case h.off.MostAhead == 0 || (ahead-h.off.MostAhead).Abs() > 2*h.timeout:
		h.off.MostAhead, h.offSince = ahead, now
	case now-h.offSince >= patience:
		agreed = most
	}
	h.off.OwnAhead = 0
	if own := answers.hosts[0].Wall; !answers.near(own, agreed) {
		h.off.OwnAhead = own.Sub(agreed)
	}
	return agreed
}
