package console

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

func get(c *console, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	c.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/console/data/"+path, nil))
	return w
}

func look(t *testing.T, c *console) (o overview) {
	t.Helper()
	if err := json.Unmarshal(get(c, "fleet").Body.Bytes(), &o); err != nil {
		t.Fatal(err)
	}
	return o
}

func unchanged(*fleet.Status) {}

func TestManyViewersCostTheFleetNoMoreThanOne(t *testing.T) {
	s := midRollout(600)
	c := newConsole(s, s.now)
	crowd := func(status int, asked int64) {
		t.Helper()
		var viewers sync.WaitGroup
		for range 200 {
			viewers.Go(func() {
				if got := get(c, "fleet").Code; got != status {
					t.Errorf("a viewer got %d, want %d", got, status)
				}
			})
		}
		if viewers.Wait(); s.asked.Load() != asked {
			t.Fatalf("the fleet has been asked %d times, want %d", s.asked.Load(), asked)
		}
	}
	crowd(http.StatusOK, 1)
	s.after(1500*time.Millisecond, unchanged) // a smaller fleet would be asked again by now
	crowd(http.StatusOK, 1)
	s.after(time.Second, unchanged)
	crowd(http.StatusOK, 2)
	s.fail(errors.New("nobody answers"))
	crowd(http.StatusServiceUnavailable, 3)
}

func TestViewersOfDifferentPagesAreBoundedAndLeaveTheOverviewAlone(t *testing.T) {
	s := midRollout(10)
	c := newConsole(s, s.now)
	for group := range 1000 {
		get(c, fmt.Sprint("group/", group))
	}
	if asked := s.asked.Load(); asked != maxAnswers || get(c, "group/999").Code != http.StatusTooManyRequests || get(c, "fleet").Code != http.StatusOK {
		t.Fatalf("the fleet was asked %d times, or the wrong page was refused", asked)
	}
	if s.after(time.Second, unchanged); get(c, "group/999").Code != http.StatusOK {
		t.Fatal("the refusal outlasts the crowd")
	}
}

func TestLatencyIsThatOfTheWholeFleetSinceTheLastLook(t *testing.T) {
	s := midRollout(10)
	c := newConsole(s, s.now)
	const fast, slow, ancient = 10, 20, 30 // buckets
	expect := func(p50, p99 int) {
		t.Helper()
		history := look(t, c).Latency
		last := history[len(history)-1]
		within := func(d time.Duration, i int) bool {
			return i == 0 && d == 0 || i > 0 && d > fleet.BucketLimit(i-1) && d <= fleet.BucketLimit(i)
		}
		if !within(last.CommitP50, p50) || !within(last.CommitP99, p99) {
			t.Fatalf("the latency is %+v, want buckets %d and %d", last, p50, p99)
		}
	}
	s.after(0, func(st *fleet.Status) { st.Hosts[0].Latency.Commit.Counts[ancient] = 1000 })
	expect(0, 0)
	s.after(time.Second, func(st *fleet.Status) {
		st.Hosts[0].Latency.Commit.Counts[fast], st.Hosts[1].Latency.Commit.Counts[slow] = 95, 5
		st.Hosts[2].Boot, st.Hosts[2].Latency.Commit.Counts[ancient] = 2, 1000 // it has restarted, so there is nothing to compare with
	})
	expect(fast, slow)
	s.after(time.Hour, func(st *fleet.Status) { st.Hosts[0].Latency.Commit.Counts[fast] += 1000 })
	expect(0, 0)
	if history := look(t, c).Latency; len(history) != 1 {
		t.Fatalf("an hour later, %d samples are kept", len(history))
	}
}

func TestADriverThatStopsBeatingIsInTheWay(t *testing.T) {
	s := midRollout(10)
	c := newConsole(s, s.now)
	silent := func() bool { return strings.Contains(look(t, c).Obstacles[0], "silent") }
	look(t, c)
	if s.after(time.Minute, func(st *fleet.Status) { st.Rollout.Beat++ }); silent() {
		t.Error("a driver that beats is called silent")
	}
	if s.after(time.Minute, unchanged); !silent() {
		t.Error("a silent driver goes unremarked")
	}
}

func TestAHostKeepsItsColourWhicheverWayTheFleetGoes(t *testing.T) {
	for _, c := range []course{{goal: v2Pebble}, {goal: v1Flat, toOld: true}} {
		for want, h := range map[stage]fleet.HostStatus{
			old:        {Up: true, Release: "v1", Authority: "flat"},
			halfway:    {Up: true, Release: "v2", Authority: "flat", Mirror: "pebble"},
			renewed:    {Up: true, Release: "v2", Authority: "pebble", Mirror: "flat"},
			copying:    {Up: true, Release: "v2", Authority: "flat", Storage: afloat.StorageStatus{Target: "pebble"}},
			restarting: {Up: true, Release: "v2", Authority: "flat", Replicas: afloat.ReplicaCounts{Stale: 1}},
			troubled:   {Up: true, Release: "v2", Authority: "flat", Storage: afloat.StorageStatus{Mismatch: "group 1"}},
			down:       {Phase: fleet.PhaseRestarting}, // its driver has gone
		} {
			if got := c.tile(&h).Stage; got != want {
				t.Errorf("on the way to %s, a host that is %s shows as %s", c.goal, want, got)
			}
		}
	}
}

func BenchmarkOverviewOf600Hosts(b *testing.B) {
	s := midRollout(600)
	c := newConsole(s, s.now)
	for b.Loop() {
		s.elapsed.Add(int64(2 * time.Second))
		get(c, "fleet")
	}
	a := c.overviews.entries["fleet"].answer
	b.ReportMetric(float64(len(a.plain)), "bytes")
	b.ReportMetric(float64(len(a.gzipped)), "gzipped-bytes")
}
