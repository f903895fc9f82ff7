package fleet

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// This file is the failure detector for automatic repair. Every host long-polls the fleet directory's hosts in turn,
// for as long as it runs. So each of those knows which hosts are alive without sending any message, and contacts only
// the hosts that have fallen silent.

// rollCall is what one of the fleet directory's hosts knows about which hosts are alive. It is safe for concurrent use.
type rollCall struct {
	mu    sync.Mutex
	hosts map[afloat.HostID]*presence
}

// presence is what is known of one host.
type presence struct {
	heard   time.Time // its last sign of life, or else when this record was created
	missed  time.Time // when it first failed to answer after that, or zero
	wishing time.Time // since when it has asked for a share of the replicas, or zero
	boot    uint64    // the boot id in its last report
}

// of returns a host's record, and creates it if necessary. The caller must hold c.mu.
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

// signOfLife returns the query parameters with which a long poll names this host, and says whether it wants its share
// of replicas.
func (a *Agent) signOfLife() string {
	return "&from=" + strconv.FormatUint(uint64(a.self.ID), 10) + "&share=" + strconv.FormatBool(a.wantsShare())
}

// takeSignOfLife records that the caller of a finished long poll is alive. A poll whose caller has disconnected does
// not count, so a host that keeps crashing gives no sign of life.
func (a *Agent) takeSignOfLife(r *http.Request) {
	query := r.URL.Query()
	id, _ := strconv.ParseUint(query.Get("from"), 10, 64) // A host of version 0.0.6 sends no id, and is surveyed instead.
	if _, known := a.newest().Host(afloat.HostID(id)); known && r.Context().Err() == nil && !a.isOnlooker(r) {
		a.rollCall.mu.Lock()
		defer a.rollCall.mu.Unlock()
		a.rollCall.of(afloat.HostID(id)).hear(query.Get("share") == "true")
	}
}

// observe records which hosts have answered a poll. A host counts as alive only after two reports from the same
// process, which shows that it is not in a crash loop.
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

// forgive resets the time for which the hosts have been missing.
func (c *rollCall) forgive(ids []afloat.HostID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range ids {
		c.of(id).missed = time.Time{}
	}
}

// quietFor, missedFor and wishingFor return the hosts in ids that, for at least long, have given no sign of life,
// failed to answer, or asked for a share of replicas, respectively.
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
