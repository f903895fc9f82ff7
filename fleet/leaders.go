package fleet

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// pollTimeout is how long a poll waits for a silent host.
const pollTimeout = 200 * time.Millisecond

// Leaders returns each group's leader. Groups whose leader does not answer are left out.
//
// It asks the directory's hosts, which poll the fleet on behalf of everyone, since the cost would grow with the
// square of the fleet's size if every host polled. They need no quorum for that. If none of them is running, Leaders
// polls the fleet itself.
func (c *Client) Leaders(ctx context.Context) map[afloat.GroupID]afloat.HostID {
	dir := cmp.Or(c.known.Load(), &Directory{})
	polls := make([]map[afloat.GroupID]afloat.HostID, len(dir.Own.Hosts))
	fanOut(len(polls), func(i int) {
		h, _ := dir.Host(dir.Own.Hosts[i])
		_ = c.call(ctx, h, c.timeout, "/v1/leaders", nil, &polls[i]) // any one is enough
	})
	leaders := map[afloat.GroupID]afloat.HostID{}
	for _, poll := range polls {
		maps.Copy(leaders, poll)
	}
	if len(leaders) == 0 {
		return c.pollLeaders(ctx)
	}
	return leaders
}

// leaderPoll caches a host's last poll of the groups' leaders. A poll is reused for twice as long as it took, so a host
// spends at most a third of its time polling, however many callers ask.
type leaderPoll struct {
	sync.Mutex
	leaders map[afloat.GroupID]afloat.HostID
	expires time.Time
}

func (a *Agent) serveLeaders(*http.Request) (any, error) {
	a.poll.Lock()
	defer a.poll.Unlock()
	if start := time.Now(); start.After(a.poll.expires) {
		ctx, cancel := context.WithTimeout(a.ctx, pollTimeout)
		defer cancel()
		a.poll.leaders = a.client.pollLeaders(ctx)
		a.poll.expires = time.Now().Add(2 * time.Since(start))
	}
	return a.poll.leaders, nil
}

func (c *Client) pollLeaders(ctx context.Context) map[afloat.GroupID]afloat.HostID {
	leaders := map[afloat.GroupID]afloat.HostID{}
	if s, err := c.surveyToShow(ctx); err == nil {
		for group, lead := range s.leads {
			leaders[group] = lead.Leader
		}
	}
	return leaders
}
