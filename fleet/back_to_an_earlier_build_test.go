package fleet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// newerFields are what the builds from before [Replica.Acknowledging] do not say. None of them comes first in its object.
var newerFields = regexp.MustCompile(`,"(acknowledging":\[[0-9,]*\]|acknowledges":true|clock_ns":[0-9]+)`)

// seesV1AsAnEarlierBuild returns a client to which the hosts on v1 answer as those builds do.
func (f *testFleet) seesV1AsAnEarlierBuild() *Client {
	c := f.newClient(ClientOptions{Patience: 5 * time.Second})
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		resp, err := send()
		if err != nil || r.URL.Path != "/v1/report" && r.URL.Path != "/v1/groups" {
			return resp, err
		}
		defer resp.Body.Close()
		var body bytes.Buffer
		data, err := io.ReadAll(resp.Body)
		if err == nil {
			err = json.Compact(&body, data)
		}
		if data = body.Bytes(); r.URL.Path == "/v1/groups" || bytes.Contains(data, []byte(`"release":"v1"`)) {
			data = newerFields.ReplaceAll(data, nil)
		}
		earlier := *resp
		earlier.Body = io.NopCloser(bytes.NewReader(data))
		return &earlier, err
	}}
	return c
}

// The first host that is back leads the group, and its report does not say that the other four still acknowledge.
func TestGoingBackToAnEarlierBuildGetsPastTheReplicasThatHaveStopped(t *testing.T) {
	f, _ := startChoked(t, 1, 2, 3, 4, 5)
	c := f.seesV1AsAnEarlierBuild()
	f.must(c.Back(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
	f.expectCount(1)
	f.must(c.Back(f.ctx, Rollout{}))
	f.expectAll("v1", "flat", "any")
	f.expectCount(1)
}

func TestALeaderOfAnEarlierBuildIsAcknowledgedOnlyByProvenVotersThatKeepUp(t *testing.T) {
	lead := &Replica{Group: 1, Leader: 1, Term: 2, Unhealthy: []afloat.HostID{2, 3, 4, 5}}
	earlier := &afloat.GroupStatus{Leader: 1, Term: 2, Last: 90}
	later := &afloat.GroupStatus{Leader: 1, Term: 2, Last: 99, Members: []afloat.MemberStatus{
		{Host: 2, Standing: standingProven, Match: 90},
		{Host: 3, Standing: standingProven, Match: 89},
		{Host: 4, Standing: standingUnproven, Match: 99},
		{Host: 5, Standing: standingProven, Match: 99, Parked: true},
	}}
	if hosts := keepingUp(lead, earlier, later); len(hosts) != 1 || hosts[0] != 2 {
		t.Errorf("hosts %v are counted on", hosts)
	}
	later.Term++
	if hosts := keepingUp(lead, earlier, later); len(hosts) > 0 {
		t.Errorf("hosts %v are counted on, by the word of another term", hosts)
	}
}

// Host 1 is back, and leads group 1, which takes no writes. Hosts 4 and 5 are stopped, and their last reports are played again:
// they stand for hosts that hear the leader, and are not heard by it. See journal/bugs/fleet/fleet-7-back-from-a-broken-group.md.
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
