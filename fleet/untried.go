package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// An idle link shows no fault, so a report without faults proves nothing about it. Status therefore has one end of each
// link between two voters test that link. During a rollout, each host also tests its route to the directory. Anything
// that has not passed a test recently is reported as unknown. This takes one request per host, whatever the size of the
// fleet. See journal/design/untried-links.md.

const (
	// lately is how long a passed test of a link stays valid. It bounds the traffic that any number of status callers
	// can cause.
	lately = 5 * time.Second
	// trialWait is how long status waits for the test of a link.
	trialWait = time.Second
)

// untried has the links and routes that are neither known to work nor known to be broken.
type untried struct {
	links  []link
	routes []afloat.HostID // from these hosts to the directory
}

func (u untried) lines() (lines []string) {
	if len(u.links) > 0 {
		lines = append(lines, "not lately shown to reach each other: "+listedLinks(u.links)+"; if this lasts, check the route between their Raft ports")
	}
	if len(u.routes) > 0 {
		lines = append(lines, "not lately shown to reach the directory: "+listed("host", u.routes)+"; if this lasts, check the route to the admin ports of its hosts")
	}
	return lines
}

// linkCheck is a host's reply to a request to test links. It lists those that did not pass.
type linkCheck struct {
	Untried     []afloat.HostID `json:"untried,omitempty"`
	NoDirectory bool            `json:"no_directory,omitempty"`
}

// tryLinks asks the hosts that have reported to test the links between voters, and returns those that did not pass.
func (c *Client) tryLinks(ctx context.Context, s *survey) (u untried) {
	if !s.dir.founded() {
		return u
	}
	links := s.linksThat(func(a, b afloat.HostID) bool { return s.reports[a] != nil && s.reports[b] != nil && !s.isCut(a, b) })
	peers := map[afloat.HostID][]afloat.HostID{}
	for _, l := range links {
		if !s.reports[l[0]].Compares { // version 0.0.6 does not cache its tests, so it is cheaper to ask the other end
			l[0], l[1] = l[1], l[0]
		}
		peers[l[0]] = append(peers[l[0]], l[1])
	}
	hosts := slices.DeleteFunc(slices.Clone(s.dir.Hosts), func(h Host) bool { return s.reports[h.ID] == nil })
	withRoutes, checks := s.dir.Rollout != nil && s.leads[DirectoryGroup] != nil, make([]linkCheck, len(hosts))
	fanOut(len(hosts), func(i int) { checks[i] = c.checkLinks(ctx, hosts[i], peers[hosts[i].ID], withRoutes) })

	unknown := map[link]bool{}
	for i, h := range hosts {
		for _, peer := range checks[i].Untried {
			unknown[link{min(h.ID, peer), max(h.ID, peer)}] = true
		}
		if checks[i].NoDirectory {
			u.routes = append(u.routes, h.ID)
		}
	}
	u.links = slices.DeleteFunc(links, func(l link) bool { return !unknown[l] })
	return u
}

// checkLinks asks one host to test its links to peers, and its route to the fleet directory if withRoute is set. If it
// does not answer, none of them has passed.
func (c *Client) checkLinks(ctx context.Context, h Host, peers []afloat.HostID, withRoute bool) (check linkCheck) {
	query := url.Values{}
	for _, peer := range peers {
		query.Add("peer", fmt.Sprint(peer))
	}
	if withRoute {
		query.Set("directory", "")
	}
	if len(query) == 0 {
		return check
	}
	err := c.call(ctx, h, trialWait+c.timeout, "/v1/links?"+query.Encode(), nil, &check)
	if errors.Is(err, errNoEndpoint) { // Version 0.0.6 answers a probe order once the tests have passed, or after callTimeout. It cannot test its route.
		if withRoute, err = false, nil; len(peers) > 0 {
			err = c.call(ctx, h, trialWait, "/v1/storage/probe", probeOrder{peers}, nil)
		}
	}
	if err != nil {
		return linkCheck{Untried: peers, NoDirectory: withRoute}
	}
	return check
}

func (a *Agent) serveLinks(r *http.Request) (any, error) {
	query := r.URL.Query()
	var peers []afloat.HostID
	for _, text := range query["peer"] {
		id, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%w: peer must be the id of a host, not %q", ErrRefused, text)
		}
		peers = append(peers, afloat.HostID(id))
	}
	ctx, cancel := context.WithTimeout(r.Context(), trialWait)
	defer cancel()
	var check linkCheck
	var route sync.WaitGroup
	if query.Has("directory") {
		route.Go(func() { check.NoDirectory = !a.reachesDirectory(ctx) })
	}
	check.Untried = a.host.CheckLinks(ctx, lately, peers...)
	route.Wait()
	return check, nil
}

// reachesDirectory reports whether the host has recently read the fleet directory linearizably, as it must before it
// obeys a controller's order.
func (a *Agent) reachesDirectory(ctx context.Context) bool {
	if read := a.readDirectory.Load(); read != nil && time.Since(*read) < lately {
		return true
	}
	read := make(chan bool, 1)
	go func() { // The read outlives ctx, so that it can get past a silent replica, and the next call sees its result.
		_, err := a.head(a.ctx)
		if err == nil {
			a.readDirectory.Store(new(time.Now()))
		}
		read <- err == nil
	}()
	select {
	case ok := <-read:
		return ok
	case <-ctx.Done():
		return false
	}
}

// neededIfUntriedAreCut returns the hosts that a rollback would skip if every untested link were broken.
func (s *survey) neededIfUntriedAreCut() []afloat.HostID {
	if len(s.untried.links) == 0 {
		return nil
	}
	worst, hosts := *s, map[hindrance][]afloat.HostID{}
	worst.presumedCut = map[link]bool{}
	for _, l := range s.untried.links {
		worst.presumedCut[l] = true
	}
	worst.foretellBack(hosts)
	return hosts[hostNeeded]
}
