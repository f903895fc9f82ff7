package e2e

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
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

// peersOf counts the other hosts with which a host shares a group, by the directory.
func (r rig) peersOf(id afloat.HostID) int {
	r.Helper()
	dir, err := r.Fleet().Directory(r.ctx)
	r.check(err)
	hosts := map[afloat.HostID]bool{id: true}
	for _, p := range dir.HeldBy(id) {
		for _, other := range p.Hosts {
			hosts[other] = true
		}
	}
	return len(hosts) - 1
}

func TestRebalanceMovesAScatteredFleetIntoCellsAndFillsANewCell(t *testing.T) {
	for _, release := range []string{local.Old, local.New} {
		t.Run(release, func(t *testing.T) {
			r := newRig(t, local.Options{Hosts: 6, Zones: 3, Replicas: 3, Groups: 18, Release: release, Policy: fleet.Policy{CellSize: 6}})
			r.says("0 groups change", "rebalance")
			load := r.startTraffic()
			r.says(" 0 replicas are copied", "rebalance", "--dry-run") // The traffic is uneven, so the plan may move leaders.
			r.refuses("not confirmed", newProgram, r.operatorArgs("rebalance", "--cell-size=3")...)
			before := r.peersOf(1)
			r.operate("rebalance", "--cell-size=3", "--yes")
			if after := r.peersOf(1); before != 4 || after != 2 {
				t.Fatalf("host 1 had %d peers, and has %d", before, after)
			}
			load.flows()

			for range 3 {
				_, err := r.Add(r.ctx, "", "")
				r.check(err)
			}
			r.refuses("`afloat host accept --host 7,8,9`", newProgram, r.operatorArgs("rebalance", "--yes")...)
			r.operate("host accept", "--host=7,8,9")
			r.says(" 18 replicas are copied", "rebalance", "--yes")
			r.says("0 replicas are copied", "rebalance", "--leaders=concentrated", "--yes")
			r.says("0 groups change", "rebalance")
			r.eventually("three hosts lead all groups", func() bool {
				st, err := r.Fleet().Status(r.ctx)
				leaders := slices.DeleteFunc(st.Hosts, func(h fleet.HostStatus) bool { return h.Replicas.Leading < 6 })
				return err == nil && st.Healthy && len(leaders) == 3
			})
			r.kill(7)
			load.verify()
		})
	}
}

func TestAWatchedFleetRepairsItselfButNotAfterTheLossOfAZone(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 9, Zones: 3, Replicas: 3})
	load := r.startTraffic()
	log, err := os.Create(filepath.Join(t.TempDir(), "watch.log"))
	r.check(err)
	defer log.Close()
	r.kill(1, 4, 7)
	watcher := r.command(newProgram, r.operatorArgs("repair", "--watch", "--after=2s")...)
	watcher.Stdout, watcher.Stderr = log, log
	r.check(watcher.Start())
	r.eventually("it says why it does nothing", func() bool {
		said, _ := os.ReadFile(log.Name())
		return bytes.Contains(said, []byte("3 hosts are down"))
	})
	load.flows()
	if st := r.status(); st.Groups.Short != st.Groups.Total {
		t.Fatalf("the groups are %+v", st.Groups)
	}

	r.revive(4)
	r.revive(7)
	r.eventually("host 1's replicas are replaced", func() bool { return r.status().Groups.Short == 0 })
	r.check(r.Start(r.ctx, 1, ""))
	r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })
	r.check(watcher.Process.Signal(syscall.SIGTERM))
	r.check(watcher.Wait())
	r.kill(2) // its groups have no quorum without the new replicas
	load.verify()
}

func TestAFrozenHostIsRepairedAwayAndWakesAsASpare(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 6, Zones: 3, Replicas: 3, Groups: 4})
	load := r.startTraffic()
	r.check(r.Signal(1, syscall.SIGSTOP))
	r.Cleanup(func() { _ = r.Signal(1, syscall.SIGCONT) })
	r.says("host 1: from 3 replicas to 0", "repair", "--yes")
	r.check(r.Signal(1, syscall.SIGCONT))
	r.eventually("it has deleted its replicas", func() bool {
		st, err := r.Fleet().Status(r.ctx)
		return err == nil && st.Healthy && st.Hosts[0].Replicas.Total == 0
	})
	load.verify()
}
