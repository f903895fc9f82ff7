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
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// Two fetches of the topology are at least refreshGap apart, or refreshGapPerGroup for each group if that is longer.
// A fetch costs both ends time for each group, and throughout a rollout every client has a reason for one.
const refreshGap, refreshGapPerGroup = 500 * time.Millisecond, time.Millisecond

// retryPause follows each try to reach a host, once all or quickTries of them have failed to tell the topology.
const retryPause, quickTries = 50 * time.Millisecond, 8

// checkHostsEvery is how often a host is asked which hosts there are. By the first failure, all that the client knows may have been replaced.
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

// settleDoubt fetches the topology again, and reports that it has, unless a host says that it has the same.
//
// As a rule it asks a host to which it is connected. But those may all be out of date, so any other gets as much of a chance as one of them.
// The connections then grow only with the root of the number of doubts, whatever the size of the fleet.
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

// ask waits for one host's answer.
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

// connectedLinks returns those that need no dialling, and are not suspect.
func (c *Client) connectedLinks() []*link {
	c.mu.Lock()
	links := slices.Collect(maps.Values(c.links))
	c.mu.Unlock()
	if c.local != nil {
		links = append(links, c.local)
	}
	return slices.DeleteFunc(links, func(l *link) bool { return l.Suspect() || !l.isConnected() })
}

// checkHosts has the topology fetched again if its hosts have changed. A change of groups alone is found by the requests that it concerns.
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
		if strings.HasPrefix(a.failure(), "ERR ") { // 4e5f285d has no digest.
			ask(&askHosts, compareLists)
		} else if !strings.HasPrefix(string(a.Reply.Value), c.Topology().hostsDigest()) {
			protocol{c}.Doubt()
		}
	})
}

// addresses returns those that the client was given, and those of its topology.
func (c *Client) addresses() []string {
	return slices.AppendSeq(slices.Clone(c.options.Addrs), maps.Values(c.Topology().Hosts))
}

// refresh fetches the topology again. If it cannot, the last one stays.
func (c *Client) refresh(ctx context.Context) {
	if t, err := c.fetchTopology(ctx, c.addresses()); err == nil {
		c.adopt(t)
	}
}

// fetchTopology asks one host after another, without giving up on the slow ones.
func (c *Client) fetchTopology(ctx context.Context, addrs []string) (*Topology, error) {
	answers := make(chan answer, 16)
	deliver := func(a answer) {
		select {
		case answers <- a:
		default:
		}
	}
	last := errSilent
	for i := 0; ; i++ {
		// A call goes on where the last one gave up, or a silent host could use up the time of each.
		next := c.topologyAsks.Add(1) % uint64(len(addrs))
		if err := c.linkTo(addrs[next]).Send(&askTopology, afloat.RequestID{}, waiterFunc(deliver)); err != nil {
			deliver(answer{Lost: err})
		}
		select {
		case a := <-answers:
			t, err := a.topology()
			if err == nil || errors.Is(err, ErrAuth) {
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
