//go:build known_failures

package fleet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Host 1 is back, and leads group 1, which takes no writes. Hosts 4 and 5 are stopped, and their last reports are played again:
// they stand for hosts that hear the leader, and are not heard by it. See journal/fleet-7-back-from-a-broken-group.md.
func TestGoingBackToAnEarlierBuildDoesNotCountOnVotersThatItsLeaderNoLongerHears(t *testing.T) {
	f, _ := startChoked(t, 1, 2, 3, 4, 5)
	c := f.seesV1AsAnEarlierBuild()
	f.must(c.Back(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
	f.expectCount(1)
	acknowledgedBy := func(followers int) (s *survey) {
		f.must(retry(f.ctx, 10*time.Second, func() (err error) {
			if s, err = f.surveyAll(f.ctx); err == nil && (s.leads[1] == nil || len(s.leads[1].Acknowledging) != followers) {
				err = fmt.Errorf("the leader says %+v", s.leads[1])
			}
			return err
		}))
		return s
	}
	before := acknowledgedBy(4)
	f.stop(4, 5)
	acknowledgedBy(2)
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		for _, id := range []afloat.HostID{4, 5} {
			if f.isFor(r, id) && r.URL.Path == "/v1/report" {
				body, err := json.Marshal(before.reports[id])
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
			}
		}
		return send()
	}}

	s, err := c.surveyAll(f.ctx)
	f.must(err)
	group, _ := s.dir.placement(1)
	s.presume(course{action: actionBack})
	c.askEarlierLeaders(f.ctx, s, []Placement{group})
	if s.spare(2, []Placement{group}) == nil {
		t.Fatalf("group 1 is served by hosts 1 to 3 of five, and host 2 would be restarted, since hosts %v are counted on", s.leads[1].Acknowledging)
	}
}
