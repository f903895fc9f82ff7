package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

// Hosts 8 and 9 are being swapped for 4 and 5, and host 7 is lost in the midst of that. Four of the seven are up, but only two of the old five.
func jointMembers() (members []afloat.MemberStatus) {
	for i, role := range []afloat.Role{status.Incoming, status.Incoming, roleVoter, roleVoter, roleVoter, status.Outgoing, status.Outgoing} {
		members = append(members, afloat.MemberStatus{Host: []afloat.HostID{4, 5, 1, 2, 7, 8, 9}[i], Role: role, Accepted: true})
	}
	return members
}

// The hosts are real, and are made to report that membership, since it lasts only a round trip.
func TestAGroupThatLosesHalfOfAJointMembershipMayBeRecovered(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 9, 1, 5)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 4, 5, 7}}, []afloat.HostID{1, 2, 3}
		f.up("v1").awaitHealth()
		f.stop(7, 8, 9)
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			resp, err := send()
			if err != nil || r.URL.Path != "/v1/report" && r.URL.Path != "/v1/groups" {
				return resp, err
			}
			var report Report
			var groups []afloat.GroupStatus
			answer := map[string]any{"/v1/report": &report, "/v1/groups": &groups}[r.URL.Path]
			if err := errors.Join(json.NewDecoder(resp.Body).Decode(answer), resp.Body.Close()); err != nil {
				return nil, err
			}
			report.Led = slices.DeleteFunc(report.Led, func(r Replica) bool { return r.Group == 1 })
			if i := slices.IndexFunc(groups, func(g afloat.GroupStatus) bool { return g.Group == 1 }); i >= 0 {
				groups[i].Leader, groups[i].Seat, groups[i].Members = 0, afloat.GroupStatus{}.Seat, jointMembers()
			}
			data, err := json.Marshal(answer)
			resp.Body = io.NopCloser(bytes.NewReader(data))
			return resp, err
		}}
		plan, err := c.PlanRecovery(f.ctx, 1, []afloat.HostID{7, 8, 9})
		if f.must(err); len(plan.Others) != 3 {
			t.Fatalf("the plan is %+v", plan)
		}
	})
}

func TestStatusCountsBothHalvesOfAJointMembership(t *testing.T) {
	cluster := Cluster{Hosts: hostsIn(9, 3), Groups: 1, Replicas: 5}
	cluster.Placement.Groups = [][]afloat.HostID{{1, 2, 4, 5, 7}}
	for advice, standings := range map[string]map[afloat.HostID]afloat.Standing{
		"group recover": {1: standingProven, 2: standingProven, 4: standingProven, 5: standingProven},
		"host vouch":    {1: standingProven, 2: standingProven, 4: standingProven, 5: standingProven, 8: standingUnproven},
	} {
		s := newSurvey(cluster.draft().next())
		for _, h := range s.dir.Hosts {
			if standings[h.ID] == "" {
				s.down[h.ID] = errSlow
				continue
			}
			report := Report{Adrift: []Replica{briefly(&afloat.GroupStatus{Group: 1, Standing: standings[h.ID], Members: jointMembers()})}}
			report.ID = h.ID
			s.add(&report)
		}
		if problems := s.status().Problems; !slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, advice) }) {
			t.Errorf("status does not advise %q: %q", advice, problems)
		}
	}
}
