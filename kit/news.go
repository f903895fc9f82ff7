package kit

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

// Consumers do not poll quiet groups for events. Instead a consumer keeps one long-polling request open at each host,
// which answers with the groups whose replicas there have published events. Every replica reports, so a host that is
// down or cut off delays nothing. This news is only a hint: the consumer then reads the group in the usual way.

const (
	newsPath = "/v1/kit/news"
	// newsWait is how long a host keeps a request open, and newsPause the least time between two of a consumer's requests to one host.
	newsWait, newsPause = 30 * time.Second, 20 * time.Millisecond
	// longestQuiet is the longest that a consumer goes without reading a group for which no host has announced new
	// events.
	longestQuiet = 5 * time.Minute
)

// newsMark is a consumer's position in one host's announcements of new events. Run identifies the host's process, since
// Count begins again after a restart.
type newsMark struct {
	Run   uint64 `json:"run,string"`
	Count uint64 `json:"count"`
}

type newsRequest struct {
	Feed  string   `json:"feed"`
	Since newsMark `json:"since"`
}

type newsReply struct {
	Groups []afloat.GroupID `json:"groups"`
	Mark   newsMark         `json:"mark"`
}

// newsDesk records which of a host's groups have published events, and answers consumers' requests for that news. It
// records nothing until the first consumer has asked.
type newsDesk struct {
	run   uint64
	asked atomic.Bool
	feeds map[string]*feedNews
}

type feedNews struct {
	mu sync.Mutex
	// count counts the batches that have published to the feed. latest has, for each group, the count at its latest
	// such batch.
	count  uint64
	latest map[afloat.GroupID]uint64
	// more is closed when the next batch publishes. It is nil while nobody waits.
	more chan struct{}
}

func newNewsDesk(s *Service) *newsDesk {
	d := &newsDesk{run: max(rand.Uint64(), 1), feeds: map[string]*feedNews{}}
	for name := range s.feeds {
		d.feeds[name] = &feedNews{latest: map[afloat.GroupID]uint64{}}
	}
	return d
}

func (d *newsDesk) report(group afloat.GroupID, w state.Work) {
	if len(w.Published) == 0 || !d.asked.Load() {
		return
	}
	for _, feed := range w.Published {
		f := d.feeds[feed]
		f.mu.Lock()
		f.count++
		if f.latest[group] = f.count; f.more != nil {
			close(f.more)
			f.more = nil
		}
		f.mu.Unlock()
	}
}

// since returns the groups that have published after the given count, the current count, and a channel that is closed
// when another batch publishes.
func (f *feedNews) since(count uint64) (groups []afloat.GroupID, now uint64, more <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for group, latest := range f.latest {
		if latest > count {
			groups = append(groups, group)
		}
	}
	if f.more == nil {
		f.more = make(chan struct{})
	}
	return groups, f.count, f.more
}

// await waits until some group has new events, or ctx ends. A consumer that has not heard from this process before is
// told at once of every group that the host holds.
func (d *newsDesk) await(ctx context.Context, req newsRequest, held func() []afloat.GroupID) (reply newsReply) {
	d.asked.Store(true)
	f, known := d.feeds[req.Feed]
	if !known { // Only a later build has this feed, so there is no news of it.
		f = new(feedNews)
	}
	for reply.Mark.Run = d.run; ; {
		var more <-chan struct{}
		if reply.Groups, reply.Mark.Count, more = f.since(req.Since.Count); req.Since.Run != d.run {
			reply.Groups = held()
			return reply
		} else if len(reply.Groups) > 0 {
			return reply
		}
		select {
		case <-more:
		case <-ctx.Done():
			return reply
		}
	}
}

func (h *Host) mountNews(d *newsDesk) {
	h.agent.Mount("POST "+newsPath, fleet.HostsAndClients, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var req newsRequest
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, MaxCallBytes)).Decode(&req); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), newsWait)
		defer cancel()
		go func() {
			defer cancel()
			select {
			case <-h.agent.Stopping():
			case <-ctx.Done():
			}
		}()
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(d.await(ctx, req, h.db.Held)) // It fails only if the caller has gone away.
	}))
}

// hearNews calls wake for each group that may have new events in a feed, until ctx ends.
func (c *Client) hearNews(ctx context.Context, feed string, wake func(afloat.GroupID)) {
	var listening sync.WaitGroup
	defer listening.Wait()
	stops := map[fleet.Host]context.CancelFunc{}
	for pause := minPoll; ctx.Err() == nil; {
		dir, err := c.admin.DirectoryCopy(ctx)
		if err != nil { // Keep listening to the hosts that are already known.
			_ = rest(ctx, &pause)
			continue
		}
		present := map[fleet.Host]context.CancelFunc{}
		for _, h := range dir.Hosts {
			if present[h] = stops[h]; present[h] == nil {
				ctx, stop := context.WithCancel(ctx)
				present[h] = stop
				listening.Go(func() { c.hearHost(ctx, h, feed, wake) })
			}
			delete(stops, h)
		}
		for _, stop := range stops {
			stop()
		}
		stops = present
		_ = sleep(ctx, newsWait)
	}
}

func (c *Client) hearHost(ctx context.Context, h fleet.Host, feed string, wake func(afloat.GroupID)) {
	req := newsRequest{Feed: feed}
	for pause := minPoll; ctx.Err() == nil; {
		var reply newsReply
		if c.admin.Call(ctx, h, newsWait+newsWait/2, newsPath, req, &reply) != nil {
			_ = rest(ctx, &pause)
			continue
		}
		for _, group := range reply.Groups {
			wake(group)
		}
		pause, req.Since = minPoll, reply.Mark
		_ = sleep(ctx, newsPause)
	}
}
