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

// An idle link shows no fault, so a report that names none proves nothing. Status therefore has each link between two voters tried, by one of its ends,
// and in a rollout each host's route to the directory. What has not lately passed is unknown. That is one request for each host, whatever the size of the fleet.
// See journal/design/untried-links.md.

const (
	// lately is for how long a trial that has passed stands for a link. It bounds the traffic that any number of watchers can cause.
	lately = 5 * time.Second
	// trialWait is how long status waits for a trial.
	trialWait = time.Second
)

// untried is what is neither known to work nor known to be cut.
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

// linkCheck is a host's answer about the links that it was asked to try.
type linkCheck struct {
	Untried     []afloat.HostID `json:"untried,omitempty"`
	NoDirectory bool            `json:"no_directory,omitempty"`
}

// tryLinks has the hosts that have reported try what status relies on.
func (c *Client) tryLinks(ctx context.Context, s *survey) (u untried) {
	if !s.dir.founded() {
		return u
	}
	links := s.linksThat(func(a, b afloat.HostID) bool { return s.reports[a] != nil && s.reports[b] != nil && !s.isCut(a, b) })
	peers := map[afloat.HostID][]afloat.HostID{}
	for _, l := range links {
		if !s.reports[l[0]].Compares { // 4e5f285d does not remember its trials, so the other end is the cheaper one to ask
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

// checkLinks asks one host. Without an answer, all that it was asked about is unknown.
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
	if errors.Is(err, errNoEndpoint) { // 4e5f285d answers this order once the trials have passed, or else after callTimeout. It cannot try its route.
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

// reachesDirectory reports whether the host has lately read the directory in the way that it must before it obeys a driver's order.
func (a *Agent) reachesDirectory(ctx context.Context) bool {
	if read := a.readDirectory.Load(); read != nil && time.Since(*read) < lately {
		return true
	}
	read := make(chan bool, 1)
	go func() { // It outlasts ctx, so that it gets past a replica that is silent, and the next look finds the outcome.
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

// neededIfUntriedAreCut returns the hosts that going back would pass over, if every link of which nothing is known were cut.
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
