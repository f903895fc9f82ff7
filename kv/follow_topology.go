package kv

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// Two fetches of the topology are at least refreshGap apart, or refreshGapPerGroup times the number of groups if that
// is longer. A fetch costs both ends time in proportion to the groups, and during a rollout every client keeps having a
// reason for one.
const refreshGap, refreshGapPerGroup = 500 * time.Millisecond, time.Millisecond

// When the topology cannot be fetched, the first tries follow each other at once. After all hosts, or quickTries of
// them, have failed, each further try is followed by retryPause.
const retryPause, quickTries = 50 * time.Millisecond, 8

// checkHostsEvery is how often the client checks whether the list of hosts has changed. It cannot wait for a request to
// fail, because by then all the hosts that it knows may have been replaced.
const checkHostsEvery = 5 * time.Second

func (c *Client) followTopology() {
	for {
		select {
		case <-c.stale:
		case <-time.After(checkHostsEvery):
			c.checkHosts()
			continue
		case <-c.life.Done():
			return
		}
		gap := refreshGap
		if c.settleDoubt() {
			gap = max(gap, time.Duration(len(c.Topology().Groups))*refreshGapPerGroup)
		}
		select {
		case <-time.After(gap):
		case <-c.life.Done():
		}
	}
}

// settleDoubt asks one host for the digest of its topology, and fetches the topology again unless the digest matches.
// It reports whether it has fetched.
//
// It usually asks a host to which the client is connected. But those may all be out of date, so a random host gets the
// same chance as one of them. The number of connections then grows only with the square root of the number of calls,
// whatever the size of the fleet.
func (c *Client) settleDoubt() (fetched bool) {
	t, connected := c.Topology(), c.connectedLinks()
	var l *link
	if i := rand.N(len(connected) + 1); i < len(connected) {
		l = connected[i]
	} else {
		addrs := c.addresses()
		l = c.linkTo(addrs[rand.N(len(addrs))])
	}
	a := c.ask(l, &askDigest, c.options.Patience)
	if a.err() == nil && string(a.Reply.Value) == t.digest() {
		c.adopt(t) // which brings back any route that has been redirected to a host that is no member
		return false
	}
	if a.Lost == nil {
		a = c.ask(l, &askTopology, c.options.Patience)
	}
	if t, err := a.topology(); err == nil {
		c.adopt(t)
	} else {
		c.refresh(c.life)
	}
	return true
}

// ask sends an operation to one host, and waits up to patience for its answer.
func (c *Client) ask(l *link, op *Op, patience time.Duration) answer {
	answered := make(chan answer, 1)
	if err := l.Send(op, afloat.RequestID{}, waiterFunc(func(a answer) { answered <- a })); err != nil {
		return answer{Lost: err}
	}
	select {
	case a := <-answered:
		return a
	case <-time.After(patience):
	case <-c.life.Done():
	}
	return answer{Lost: errSilent}
}

// connectedLinks returns the links to the hosts that need no dialling, and are not suspected of being down.
func (c *Client) connectedLinks() []*link {
	c.mu.Lock()
	links := slices.Collect(maps.Values(c.links))
	c.mu.Unlock()
	if c.local != nil {
		links = append(links, c.local)
	}
	return slices.DeleteFunc(links, func(l *link) bool { return l.Suspect() || !l.isConnected() })
}

// checkHosts asks for the topology to be fetched again if the list of hosts has changed. A change that affects only
// groups is noticed by the requests to those groups.
func (c *Client) checkHosts() {
	connected := c.connectedLinks()
	if len(connected) == 0 {
		protocol{c}.Doubt()
		return
	}
	l := connected[rand.N(len(connected))]
	ask := func(op *Op, take func(answer)) {
		if l.Send(op, afloat.RequestID{}, waiterFunc(take)) != nil {
			protocol{c}.Doubt()
		}
	}
	compareLists := func(a answer) {
		var hosts map[afloat.HostID]string
		if json.Unmarshal(a.Reply.Value, &hosts) != nil || !maps.Equal(hosts, c.Topology().Hosts) {
			protocol{c}.Doubt()
		}
	}
	ask(&askDigest, func(a answer) {
		if strings.HasPrefix(a.failure(), "ERR ") { // Version 0.0.6 has no CLUSTER DIGEST.
			ask(&askHosts, compareLists)
		} else if !strings.HasPrefix(string(a.Reply.Value), c.Topology().hostsDigest()) {
			protocol{c}.Doubt()
		}
	})
}

// addresses returns the addresses in the client's options, and those in its topology.
func (c *Client) addresses() []string {
	return slices.AppendSeq(slices.Clone(c.options.Addrs), maps.Values(c.Topology().Hosts))
}

// refresh fetches the topology again. If it cannot, the last one stays.
func (c *Client) refresh(ctx context.Context) {
	if t, err := c.fetchTopology(ctx, c.addresses()); err == nil {
		c.adopt(t)
	}
}

// fetchTopology asks one host after another, and returns the first usable answer. It moves on from a slow host, but
// still accepts that host's answer if it comes.
func (c *Client) fetchTopology(ctx context.Context, addrs []string) (*Topology, error) {
	answers := make(chan answer, 16)
	deliver := func(a answer) {
		select {
		case answers <- a:
		default:
		}
	}
	last := errSilent
	var owing sync.Map // the links that have yet to answer
	for i := 0; ; i++ {
		l := c.search.next(c, addrs)
		answered := waiterFunc(func(a answer) {
			owing.Delete(l)
			deliver(a)
		})
		if _, owes := owing.LoadOrStore(l, true); !owes {
			if err := l.Send(&askTopology, afloat.RequestID{}, answered); err != nil {
				answered(answer{Lost: err})
			}
		}
		select {
		case a := <-answers:
			t, err := a.topology()
			if err == nil || errors.Is(err, ErrAuth) {
				c.search.end()
				return t, err
			}
			if last = err; i >= min(len(addrs), quickTries) {
				time.Sleep(retryPause)
			}
		case <-time.After(c.options.Patience):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w; the last try: %w", ctx.Err(), last)
		}
	}
}

// topologySearch chooses the hosts that a client asks for the topology. A connection stays open, and costs a handshake.
// So while a large fleet is slow, or has no topology yet, each proxy must not go on to connect to every host.
type topologySearch struct {
	mu sync.Mutex
	// turn goes on from one fetch to the next. Otherwise one silent host could use up the time of every fetch.
	turn int
	// opened has the connections that were made in vain since a fetch last succeeded. Beyond openedAtOnce, another is
	// made only at widenAt, after a gap that doubles each time.
	opened  []*link
	widenAt time.Time
	gap     time.Duration
}

const openedAtOnce, longestSearchGap = 4, 30 * time.Second

// next returns the link to the next of some hosts to ask.
func (s *topologySearch) next(c *Client, addrs []string) *link {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.turn++; len(addrs) <= 2*quickTries {
		return c.linkTo(addrs[s.turn%len(addrs)])
	}
	s.opened = slices.DeleteFunc(s.opened, func(l *link) bool { return !l.isConnected() })
	if len(s.opened) >= openedAtOnce && time.Now().Before(s.widenAt) {
		return s.opened[s.turn%len(s.opened)]
	}
	l := c.linkTo(addrs[s.turn%len(addrs)])
	if !slices.Contains(s.opened, l) {
		if s.opened = append(s.opened, l); len(s.opened) > openedAtOnce {
			s.gap = min(2*s.gap, longestSearchGap)
		} else {
			s.gap = c.options.Patience
		}
		s.widenAt = time.Now().Add(s.gap)
	}
	return l
}

func (s *topologySearch) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.opened = nil
}

func (a *answer) topology() (*Topology, error) {
	if err := a.err(); err != nil {
		return nil, err
	}
	t := new(Topology)
	if err := t.UnmarshalJSON(a.Reply.Value); err != nil || !t.usable() {
		return nil, fmt.Errorf("%w: the topology cannot be read", resp.ErrProtocol)
	}
	return t, nil
}
