package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

var repairSoon = []string{"--repair-after", "3s"}

// awaitHolding waits until no driver is at work, and the directory places replicas on a host, or none.
func (r rig) awaitHolding(id afloat.HostID, holds bool) {
	r.Helper()
	r.eventually(fmt.Sprintf("it is %v that host %d holds replicas", holds, id), func() bool {
		st, err := r.Fleet().Status(r.ctx)
		return err == nil && st.Rollout != nil && !st.Rollout.Held && st.Groups.UnderReplicated == 0 && (len(st.Directory.HeldBy(id)) > 0) == holds
	})
}

func TestAFleetHealsWithNobodyAwakeButHoldsBackAfterTheLossOfAZone(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 9, Zones: 3, Replicas: 3, HostArgs: repairSoon})
	load := r.startTraffic()
	r.kill(1, 4, 7)
	r.eventually("a metric says that the repair holds back", func() bool {
		return slices.ContainsFunc(r.Hosts(), func(h fleet.Host) bool {
			_, metrics := fetch(http.DefaultClient, "http://"+h.Admin+"/metrics", "")
			return strings.Contains(metrics, "\nafloat_repair_held_back 1")
		})
	})
	r.awaitStatusText("automatic repair holds back")
	if load.flows(); r.status().Groups.Short != r.Spec().Groups {
		t.Fatalf("the groups are %+v", r.status().Groups)
	}

	r.revive(4)
	r.revive(7)
	r.awaitHolding(1, false)
	r.check(r.Signal(2, syscall.SIGSTOP)) // Its groups have no quorum without the new replicas.
	r.Cleanup(func() { _ = r.Signal(2, syscall.SIGCONT) })
	r.awaitHolding(2, false)
	r.check(r.Signal(2, syscall.SIGCONT))
	r.awaitHolding(2, true)
	load.verify()
}

func TestHostsThatJoinInTheMiddleOfARolloutAreGivenTheirShareAndRolled(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 8, HostArgs: repairSoon})
	load := r.startTraffic()
	r.operate("rollout forward", "--hosts", 1)
	onOld, err := r.Add(r.ctx, "", local.Old)
	r.check(err)
	onNew, err := r.Add(r.ctx, "", local.New)
	r.check(err)
	r.check(r.Fleet().Accept(r.ctx, []afloat.HostID{onOld, onNew}, nil))
	r.awaitHolding(onOld, true)
	r.awaitLeading(onOld, true)
	r.awaitHolding(onNew, false) // Only the rollout may bring its build to more groups.
	r.operate("rollout forward")
	r.awaitHolding(onNew, true)
	r.awaitLeading(onNew, true)
	r.expectFleet("v2", "pebble", "flat", 1)
	load.verify()
}

// Hosts of the baseline neither say who they are when they poll, nor know the flag.
func TestAHostOfTodayHealsAFleetOfTheBaseline(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()[0]
	s := newShell(t)
	healer := filepath.Join(t.TempDir(), "afloat")
	s.check(os.WriteFile(healer, fmt.Appendf(nil, "#!/bin/sh\nexec %q \"$@\" %s\n", newProgram, strings.Join(repairSoon, " ")), 0o700))
	r := s.up(local.Options{Releases: []supervise.Release{earlier, {Name: local.New, Path: healer}}, Hosts: 6, Zones: 3, Replicas: 3, Groups: 4})
	load := r.startTraffic()
	r.operate("rollout forward", "--hosts", 1)
	r.kill(5)
	r.awaitHolding(5, false)
	r.revive(5)
	r.succeeds(earlier.Path, r.operatorArgs("rollout back")...)
	r.expectProgram(earlier.Path)
	load.verify()
}

// Only the host that moves is told. The others, and the operator, keep the old cluster file.
func TestAHostReturnsAtAnotherAddress(t *testing.T) {
	b := foundByHand(t)
	moved := b.spareHost()
	flags := []any{"--cluster", b.file, "--id", 3, "--runtime-dir", b.runtime, "--zone", b.cluster.Hosts[2].Zone, "--raft", moved.Raft, "--client", moved.Client, "--admin", moved.Admin}
	b.refuses("host 3 is running at", newProgram, append([]any{"host", "--data", moved.Data}, flags...)...)
	b.hosts[2].kill()
	b.spawn(flags...)
	b.awaitHealthy()
	stock := redis.NewClient(&redis.Options{Addr: b.cluster.Hosts[0].Client})
	defer stock.Close()
	b.eventually("clients are sent to the new address", func() bool { return strings.Contains(stock.ClusterNodes(b.ctx).Val(), moved.Client) })

	b.hosts[0].kill()
	b.spawn("--cluster", b.file, "--id", 1, "--runtime-dir", b.runtime)
	b.awaitHealthy()
	b.eventually("the restarted host has the new address", func() bool { return strings.Contains(stock.ClusterNodes(b.ctx).Val(), moved.Client) })
	b.hosts[1].kill() // The groups now need host 3.
	b.add(1, 101)
}
