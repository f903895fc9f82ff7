package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 5 never answers twice from one start, and is never silent for long. To the driver it is never fit, as if each start had yet to find its leaders.
func TestAHostThatKeepsCrashingKeepsNoPeerFromGoingBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 1, 5, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		f.leadFrom(1)
		var looks atomic.Uint64
		c := f.clientBehind(5*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			resp, err := next.RoundTrip(r)
			if err != nil || r.URL.Path != "/v1/report" || !f.isFor(r, 5) {
				return resp, err
			}
			return reworded(resp, func(report *Report) {
				report.Boot, report.Adrift = looks.Add(1), []Replica{{Group: 1, Standing: standingProven}, {Group: DirectoryGroup, Standing: standingProven}}
			})
		})
		f.must(c.Back(f.ctx, Rollout{Hosts: []afloat.HostID{4}}))
	})
}

func TestAHostIsTakenToKeepCrashingOnlyAfterTwoRestartsOfItsOwnAndUntilItStaysUp(t *testing.T) {
	const long = 15 * time.Second
	c, start := crashes{}, time.Now()
	for i, look := range []struct {
		after   time.Duration
		release string
		boot    uint64
		loops   bool
	}{
		{0, "v2", 1, false}, {time.Second, "v2", 2, false}, {2 * time.Second, "v2", 3, true}, {long, "v2", 3, true},
		{2 * long, "v2", 3, false}, {3 * long, "v2", 4, false}, {3 * long, "v2", 5, true}, {3 * long, "v1", 6, false},
	} {
		r := &Report{HostStatus: afloat.HostStatus{ID: 1, Release: look.release, Boot: look.boot}}
		if c.observe(r, start.Add(look.after), long); c.loops(1) != look.loops {
			t.Errorf("look %d is misjudged", i)
		}
	}
}

// Host 1 crashes whenever it is to stop. Nothing says that the old release is at fault.
func TestGoingBackPassesOverAHostThatCrashesAtEveryOrder(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}}))
		c := f.clientBehind(10*time.Second, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			if r.URL.Path == "/v1/restart" && f.isFor(r, 1) {
				f.reboot(1, "v2")
				return nil, errors.New("it has crashed")
			}
			return next.RoundTrip(r)
		})
		f.untilPassedOver(c, 1, Rollout{})
	})
}

// reworded returns a reply with a report that has been changed.
func reworded(resp *http.Response, change func(*Report)) (*http.Response, error) {
	defer resp.Body.Close()
	var report Report
	if err := json.NewDecoder(resp.Body).Decode(&report); err != nil {
		return nil, err
	}
	change(&report)
	data, err := json.Marshal(report)
	changed := *resp
	changed.Body = io.NopCloser(bytes.NewReader(data))
	return &changed, err
}
