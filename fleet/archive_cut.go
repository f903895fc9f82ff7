package fleet

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// This file finds where every group's log ended at one instant. [afloat.Pause] explains why that is a consistent cut,
// and journal/design/continuous-archive.md has the alternatives.
//
// The instant is after every counted host has confirmed its pause, and before any host is told to resume. A host counts
// only if it was still paused when it was told to resume. So no clocks are compared, and the time limit on a pause
// decides only whether an attempt succeeds.

const (
	// The time limit on a pause starts at leastPauseLimit, and doubles up to mostPauseLimit while hosts miss it. The
	// archiver waits half of the limit for slow hosts to pause.
	leastPauseLimit, mostPauseLimit = 40 * time.Millisecond, 500 * time.Millisecond
	// answerWait is how long a host may take over one request of the pause protocol before the restore point is taken
	// without it.
	answerWait = time.Second
)

// instant holds the hosts' replies to one brief pause of the whole fleet, which finds where every group's log ended at
// the same moment.
type instant struct {
	id   uint64
	time time.Time
	// ends has each replica's log end, by group and host. absent has the hosts that do not count, with the reasons.
	// late means that some of those only missed the time limit.
	ends   map[afloat.GroupID]map[afloat.HostID]*afloat.LogEnd
	absent map[afloat.HostID]error
	late   bool
	// programs names the programs of the hosts that serve an application group and are not on probation, in which a new
	// build's state is not yet trusted. onProbation names the other programs that hold such a group.
	programs, onProbation []string
	// up has how long each host that counts had run.
	up map[afloat.HostID]time.Duration
	// took is how long the hosts took to pause.
	took time.Duration
}

// pauseFleet pauses all hosts that answer, resumes them, and returns where their logs ended.
func (c *Client) pauseFleet(ctx context.Context, hosts []Host, limit time.Duration) *instant {
	at := &instant{id: rand.Uint64(), ends: map[afloat.GroupID]map[afloat.HostID]*afloat.LogEnd{}, absent: map[afloat.HostID]error{}, up: map[afloat.HostID]time.Duration{}}
	errs, replies := make([]error, len(hosts)), make([]pausedHost, len(hosts))
	// The first call opens the connections, and finds the hosts that would only keep the others waiting.
	fanOut(len(hosts), func(i int) { errs[i] = c.call(ctx, hosts[i], answerWait, "/v1/archive/ready", archiveRequest{}, nil) })

	var pausing, resuming sync.WaitGroup
	var mu sync.Mutex // It orders each host's pause before the instant, or after it.
	passed, began := make(chan struct{}), time.Now()
	for i, h := range hosts {
		if errs[i] != nil {
			continue
		}
		pausing.Add(1)
		resuming.Go(func() {
			err := c.call(ctx, h, answerWait, "/v1/archive/pause", archiveRequest{Pause: at.id, Limit: limit}, nil)
			mu.Lock()
			inTime := at.time.IsZero()
			mu.Unlock()
			pausing.Done()
			if <-passed; err == nil {
				replies[i], err = c.resume(ctx, h, at.id)
			}
			if err == nil && !inTime {
				err = h.wrap(fmt.Errorf("it has not paused within %v", limit/2))
			}
			mu.Lock()
			defer mu.Unlock()
			errs[i], at.late = err, at.late || err != nil
		})
	}
	pass := sync.OnceFunc(func() {
		mu.Lock()
		defer mu.Unlock()
		at.time, at.took = time.Now(), time.Since(began)
		close(passed)
	})
	stragglers := time.AfterFunc(limit/2, pass)
	pausing.Wait()
	stragglers.Stop()
	pass()
	resuming.Wait()
	for i, h := range hosts {
		at.add(h.ID, replies[i], errs[i])
	}
	slices.Sort(at.programs)
	at.onProbation = slices.DeleteFunc(at.onProbation, func(program string) bool { return slices.Contains(at.programs, program) })
	slices.Sort(at.onProbation)
	return at
}

func (c *Client) resume(ctx context.Context, h Host, id uint64) (reply pausedHost, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*answerWait)
	defer cancel()
	resp, err := c.open(ctx, h, "/v1/archive/resume", archiveRequest{Pause: id})
	if err != nil {
		return reply, err
	}
	defer resp.Body.Close()
	if err = gob.NewDecoder(resp.Body).Decode(&reply); err == nil {
		_, err = io.Copy(io.Discard, resp.Body) // Drain the body, so that the connection is reused.
	}
	return reply, h.wrap(err)
}

func (at *instant) add(host afloat.HostID, reply pausedHost, err error) {
	if errors.Is(err, errNoEndpoint) {
		err = fmt.Errorf("host %d runs a build that cannot be archived", host)
	}
	if err != nil {
		at.absent[host] = err
		return
	}
	at.up[host] = reply.Up
	for i := range reply.Ends {
		end := &reply.Ends[i]
		if at.ends[end.Group] == nil {
			at.ends[end.Group] = map[afloat.HostID]*afloat.LogEnd{}
		}
		at.ends[end.Group][host] = end
		named := &at.onProbation
		if end.Trusted {
			named = &at.programs
		}
		if end.Group != DirectoryGroup && !slices.Contains(*named, reply.Program) {
			*named = append(*named, reply.Program)
		}
	}
}

var (
	errNoPausedQuorum = errors.New("has no quorum of proven voters on the hosts that have paused")
	errNoSource       = errors.New("has no replica that serves: each has stopped, hangs, or is on probation")
)

// endOf returns the end of a replica's log that holds everything the group had committed at the instant. Among such
// logs it takes the shortest, whose last entry is the most likely to be committed.
func (at *instant) endOf(group afloat.GroupID) (*afloat.LogEnd, error) {
	var found *afloat.LogEnd
	ends := at.ends[group]
	for _, end := range ends {
		if found != nil && found.Incarnation == end.Incarnation && !found.IsLaterThan(end) || !end.HasAllCommitted(func(id afloat.HostID) *afloat.LogEnd { return ends[id] }) {
			continue
		}
		if found != nil && found.Incarnation != end.Incarnation {
			return nil, fmt.Errorf("group %d has two histories; see `afloat status`", group)
		}
		found = end
	}
	if found == nil {
		return nil, errors.Join(fmt.Errorf("group %d %w", group, errNoPausedQuorum), at.whyAbsent())
	}
	return found, nil
}

// whyAbsent joins the errors of the first three absent hosts.
func (at *instant) whyAbsent() (err error) {
	hosts := sortedKeys(at.absent)
	for _, id := range hosts[:min(len(hosts), 3)] {
		err = errors.Join(err, at.absent[id])
	}
	return err
}

// sources returns the hosts that can supply a group's log from the index after+1 up to end. The leader comes first.
func (at *instant) sources(end *afloat.LogEnd, after uint64) (hosts []afloat.HostID) {
	ends := at.ends[end.Group]
	for id, e := range ends {
		if e.Trusted && e.Incarnation == end.Incarnation && e.First <= after+1 {
			hosts = append(hosts, id)
		}
	}
	rank := func(id afloat.HostID) int {
		switch e := ends[id]; {
		case end.IsLaterThan(e):
			return 2
		case !e.Leads:
			return 1
		}
		return 0
	}
	slices.SortFunc(hosts, func(a, b afloat.HostID) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a, b)) })
	return hosts
}
