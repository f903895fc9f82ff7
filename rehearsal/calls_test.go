package rehearsal

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/fork"
	"github.com/afloat-raft/afloat/status"
)

// troupe stands in for the stages of eight hosts. Hosts 2g-1 and 2g follow group g, which applies an entry each millisecond.
type troupe struct {
	began time.Time
	// loading and running are how long some hosts take to make their forks, and for each round.
	loading, running map[afloat.HostID]time.Duration

	mu      sync.Mutex
	started map[afloat.HostID]time.Time
	called  map[afloat.HostID]time.Time
	ran     map[afloat.HostID]bool
	said    []string
}

func (t *troupe) call(ctx context.Context, id afloat.HostID, req Request) (Reply, error) {
	group, applied := afloat.GroupID(id+1)/2, uint64(time.Since(t.began).Milliseconds())
	if req.Session == 0 {
		return Reply{Replicas: []candidate{{Group: group, Raise: Raise{Kind: "counter", From: 1, To: 2}, Applied: applied}}}, nil
	}
	t.mu.Lock()
	if req.Start != nil {
		t.started[id], t.called[id] = time.Now(), time.Now()
	}
	loading, expired := time.Since(t.started[id]) < t.loading[id], time.Since(t.called[id]) > lease
	t.called[id] = time.Now()
	t.mu.Unlock()
	switch {
	case expired:
		return Reply{}, context.DeadlineExceeded
	case loading || req.End:
		return Reply{Loading: !req.End}, nil
	case req.Round == nil || len(req.Round.Spans) == 0:
		return Reply{Forks: map[afloat.GroupID]progress{group: {Available: applied}}}, nil
	}
	if err := sleep(ctx, t.running[id]); err != nil {
		return Reply{}, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ran[id] = true
	found := fork.Findings{Rules: []status.Rule{{Name: "count", Runs: 100}}}
	return Reply{Forks: map[afloat.GroupID]progress{group: {Applied: req.Round.Spans[group].UpTo, Available: applied, Findings: found}}}, nil
}

func TestARehearsalGoesOnWithoutAStarvedHostOnlyIfItsGroupHasAnotherFork(t *testing.T) {
	type delays = map[afloat.HostID]time.Duration
	for name, c := range map[string]struct {
		loading, running delays
		leftBehind       []afloat.HostID
		least, most      time.Duration
	}{
		"one loads slowly":          {loading: delays{3: 5 * time.Minute}, leftBehind: []afloat.HostID{3}, least: leastGrace, most: 2 * leastGrace},
		"one runs slowly":           {running: delays{3: 80 * time.Second}, leftBehind: []afloat.HostID{3}, least: leastGrace, most: 2 * leastGrace},
		"a group's two load slowly": {loading: delays{3: 5 * time.Minute, 4: 6 * time.Minute}, least: 6 * time.Minute, most: 7 * time.Minute},
		"a group's two run slowly":  {running: delays{3: 80 * time.Second, 4: 80 * time.Second}, least: 80 * time.Second, most: 3 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				stages := &troupe{
					began: time.Now(), loading: c.loading, running: c.running,
					started: map[afloat.HostID]time.Time{}, called: map[afloat.HostID]time.Time{}, ran: map[afloat.HostID]bool{},
				}
				hosts := []afloat.HostID{1, 2, 3, 4, 5, 6, 7, 8}
				report, err := Run(t.Context(), Fleet{Hosts: hosts, Call: stages.call, Waiting: func(_ time.Time, what error) {
					stages.said = append(stages.said, what.Error())
				}}, Options{})
				if took := time.Since(stages.began); err != nil || took < c.least || took > c.most {
					t.Errorf("it took %v: %v\n%s", took, err, report)
				}
				if left := slices.DeleteFunc(hosts, func(id afloat.HostID) bool { return stages.ran[id] }); !slices.Equal(left, c.leftBehind) {
					t.Errorf("it went on without hosts %v, want %v", left, c.leftBehind)
				}
				if len(stages.said) == 0 || !strings.Contains(stages.said[0], "such as host 3") {
					t.Errorf("while it waited it said %q", stages.said)
				}
			})
		})
	}
}

func TestASlowHostMakesAForkOnlyIfItsGroupHasTooFewOtherFollowers(t *testing.T) {
	replicas := map[afloat.GroupID][]placed{}
	for group, followers := range map[afloat.GroupID][]afloat.HostID{1: {1, 2, 3}, 2: {1, 2, 3}, 3: {1, 2}} {
		for _, id := range followers {
			replicas[group] = append(replicas[group], placed{id, candidate{Group: group}})
		}
	}
	d := driver{Fleet: Fleet{Slow: []afloat.HostID{1}}}
	if cast := d.cast([]afloat.GroupID{1, 2, 3}, replicas); len(cast[1]) != 1 || cast[1][0].Group != 3 || len(cast[2])+len(cast[3]) != 5 {
		t.Errorf("the forks are %v", cast)
	}
}
