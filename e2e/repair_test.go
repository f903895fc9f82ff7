package e2e

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/local"
)

// underReplicatedByMetrics sums the metric over the hosts that run, as the alert does.
func (r rig) underReplicatedByMetrics() (sum int) {
	r.Helper()
	for _, h := range r.Hosts() {
		if !r.Running(h.ID) {
			continue
		}
		req, err := http.NewRequestWithContext(r.ctx, http.MethodGet, "http://"+h.Admin+"/metrics", nil)
		r.check(err)
		resp, err := http.DefaultClient.Do(req)
		r.check(err)
		text, err := io.ReadAll(resp.Body)
		r.check(err)
		r.check(resp.Body.Close())
		n, err := strconv.Atoi(string(regexp.MustCompile(`(?m)^afloat_groups_under_replicated (\d+)$`).FindSubmatch(text)[1]))
		r.check(err)
		sum += n
	}
	return sum
}

func (r rig) kill(ids ...afloat.HostID) {
	r.Helper()
	for _, id := range ids {
		r.check(r.Kill(r.ctx, id))
	}
}

func TestRepairReplacesTheReplicasOfDeadHosts(t *testing.T) {
	for _, release := range []string{local.Old, local.New} {
		t.Run(release, func(t *testing.T) {
			r := newRig(t, local.Options{Hosts: 10, Release: release})
			load := r.startTraffic()
			_, err := r.Add(r.ctx, "a", "")
			r.check(err)
			r.kill(1, 2) // half of the groups, and the directory
			r.statusSays("afloat repair")
			r.eventually("status and the metrics count them", func() bool { return r.status().Groups.Short == 8 && r.underReplicatedByMetrics() == 9 })

			r.says("host 11: from 0 replicas to 9", "repair", "--dead=1,2", "--dry-run")
			r.refuses("not confirmed", newProgram, r.operatorArgs("repair", "--dead=1,2")...)
			r.says("host 7: from 8 replicas to 17", "repair", "--dead=1,2", "--yes")
			r.says("0 groups change", "repair", "--dead=1,2")
			r.eventually("the fleet is healthy", func() bool { return r.status().Healthy && r.underReplicatedByMetrics() == 0 })

			r.operate("group remove-replica", "--group", 1, "--host", 3)
			r.statusSays("under-replicated: group 1;")
			r.operate("repair")
			r.eventually("it is healthy again", func() bool { return r.status().Healthy })

			r.kill(4, 5) // from here on there is no quorum without the new replicas
			load.verify()
		})
	}
}
