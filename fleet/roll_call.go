package fleet

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// Every host asks the directory's hosts for news, each in turn, for as long as it runs. So each of those knows who is alive with
// no message of its own, and asks only the hosts that have fallen quiet.

// rollCall is what one of the directory's hosts knows of the others. It is safe for concurrent use.
type rollCall struct {
	mu    sync.Mutex
	hosts map[afloat.HostID]*presence
}

// presence is what is known of one host.
type presence struct {
	heard   time.Time // its last sign of life, or else when it was first looked for
	missed  time.Time // when it first failed to answer after that, or zero
	wishing time.Time // since when it has asked for a share of the replicas, or zero
	boot    uint64    // that of its last report
}

// of needs the lock.
func (c *rollCall) of(id afloat.HostID) *presence {
	if c.hosts == nil {
		c.hosts = map[afloat.HostID]*presence{}
	}
	if c.hosts[id] == nil {
		c.hosts[id] = &presence{heard: time.Now()}
	}
	return c.hosts[id]
}

func (p *presence) hear(wantsShare bool) {
	if p.heard, p.missed = time.Now(), (time.Time{}); !wantsShare {
		p.wishing = time.Time{}
	} else if p.wishing.IsZero() {
		p.wishing = p.heard
	}
}

// signOfLife returns what a host adds to the query of a long poll.
func (a *Agent) signOfLife() string {
	return "&from=" + strconv.FormatUint(uint64(a.self.ID), 10) + "&share=" + strconv.FormatBool(a.wantsShare())
}

// takeSignOfLife notes a long poll that has ended. One whose caller has gone meanwhile does not count, so a host that keeps crashing gives no sign.
func (a *Agent) takeSignOfLife(r *http.Request) {
	query := r.URL.Query()
	id, _ := strconv.ParseUint(query.Get("from"), 10, 64) // A host of 4e5f285d does not say, and is asked instead.
	if _, known := a.newest().Host(afloat.HostID(id)); known && r.Context().Err() == nil && !a.isOnlooker(r) {
		a.rollCall.mu.Lock()
		defer a.rollCall.mu.Unlock()
		a.rollCall.of(afloat.HostID(id)).hear(query.Get("share") == "true")
	}
}

// observe takes the answers of hosts that were asked. It takes two of one process to show that a host is not crashing again and again.
func (c *rollCall) observe(s *survey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, r := range s.reports {
		p := c.of(id)
		if r.Boot == p.boot {
			p.hear(r.WantsShare)
		}
		p.boot = r.Boot
	}
	for id := range s.down {
		if p := c.of(id); p.missed.IsZero() {
			p.missed = time.Now()
		}
	}
}

// forgive has the absence of some hosts begin anew.
func (c *rollCall) forgive(ids []afloat.HostID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range ids {
		c.of(id).missed = time.Time{}
	}
}

// quietFor, missedFor and wishingFor return those of some hosts that have been so for at least a time.
func (c *rollCall) quietFor(long time.Duration, ids []afloat.HostID) []afloat.HostID {
	return c.since(long, ids, func(p *presence) time.Time { return p.heard })
}

func (c *rollCall) missedFor(long time.Duration, ids []afloat.HostID) []afloat.HostID {
	return c.since(long, ids, func(p *presence) time.Time { return p.missed })
}

func (c *rollCall) wishingFor(long time.Duration, ids []afloat.HostID) []afloat.HostID {
	return c.since(long, ids, func(p *presence) time.Time { return p.wishing })
}

func (c *rollCall) since(long time.Duration, ids []afloat.HostID, when func(*presence) time.Time) (found []afloat.HostID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range ids {
		if t := when(c.of(id)); !t.IsZero() && time.Since(t) >= long {
			found = append(found, id)
		}
	}
	return found
}
