package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
	"github.com/afloat-raft/afloat/kv"
)

// listedGroup is an element of `afloat group list --json`.
type listedGroup struct {
	Group  int             `json:"group"`
	Leader afloat.HostID   `json:"leader"`
	Hosts  []afloat.HostID `json:"hosts"`
	Rates  *struct {
		Writes float64 `json:"writes_per_s"`
	} `json:"rates"`
}

// settledGroups lists the groups, once each is led by its preferred host.
func (r rig) settledGroups() (groups []listedGroup) {
	r.Helper()
	r.eventually("every group has its preferred leader", func() bool {
		groups = nil
		r.check(json.Unmarshal([]byte(r.operate("group list", "--json")), &groups))
		return !slices.ContainsFunc(groups, func(g listedGroup) bool { return g.Leader != g.Hosts[0] })
	})
	return groups
}

// heat increments a counter in each of some groups, and checks every answer. It goes in rounds, so that all are equally busy on any machine.
func (r rig) heat(hot []int, groups int) (verify func()) {
	layout, keys := kv.Topology{Groups: make([]kv.Group, groups)}, map[int]string{}
	for i := 0; len(keys) < groups; i++ {
		key := fmt.Sprint("hot-", i)
		keys[layout.IndexOf(kv.Slot(key))+1] = key
	}
	client := r.dial()
	running, stop := context.WithCancel(r.ctx)
	var writer errgroup.Group
	writer.Go(func() error {
		for want := int64(1); running.Err() == nil; want++ {
			var round errgroup.Group
			for _, group := range hot {
				round.Go(func() error {
					if got, err := client.IncrBy(r.ctx, keys[group], 1); err != nil || got != want {
						return fmt.Errorf("increment %d of group %d gave %d: %w", want, group, got, err)
					}
					return nil
				})
			}
			time.Sleep(5 * time.Millisecond)
			if err := round.Wait(); err != nil {
				return err
			}
		}
		return nil
	})
	return func() { stop(); r.check(writer.Wait()) }
}

func TestAnOperatorFindsAHotHostAndSpreadsItsLoadForGood(t *testing.T) {
	const groups = 9
	r := newRig(t, local.Options{Hosts: 3, Groups: groups})
	var hot []int
	for _, g := range r.settledGroups() {
		if g.Leader == 1 {
			hot = append(hot, g.Group)
		}
	}
	verify := r.heat(hot, groups)
	r.eventually("the plan promises a gain", func() bool {
		return regexp.MustCompile(`goes from leading ([3-9]\d|\d{3,}) requests a second to \d+ \(-6\d%\)`).MatchString(r.operate("rebalance", "--dry-run"))
	})
	if text := r.statusText(); !regexp.MustCompile(`\nTraffic +[1-9]\d* writes, .*connections: [1-9].*\nHottest +group \d \(.*host 1\)`).MatchString(text) {
		t.Errorf("status says:\n%s", text)
	}
	for _, command := range []string{"rebalance --yes", "rollout forward", "rollout back"} {
		r.operate(command)
		leaders := map[afloat.HostID]bool{}
		for _, g := range r.settledGroups()[:len(hot)] {
			leaders[g.Leader] = slices.Contains(hot, g.Group)
		}
		if !leaders[1] || !leaders[2] || !leaders[3] {
			t.Fatalf("after %s, the groups are:\n%s", command, r.operate("group list"))
		}
		r.says("0 groups change", "rebalance", "--dry-run")
	}
	verify()
}

func TestTheTrafficOfTheBaselineReleaseIsUnknown(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()
	r := newRig(t, local.Options{Releases: []supervise.Release{earlier[0], releases[1]}, Hosts: 3, Groups: 3})
	r.statusSays("unknown: no host that is up runs a build that measures it")
	r.operate("rollout forward", "--hosts", 2)
	for _, g := range r.settledGroups() {
		if (g.Rates != nil) != (g.Leader == 2) {
			t.Errorf("host %d leads group %d, whose rates are %v", g.Leader, g.Group, g.Rates)
		}
	}
	r.statusSays("that of 2 of 3 hosts is unknown")
	r.says("unknown on hosts 1, 3", "rebalance", "--dry-run")
	r.succeeds(earlier[0].Path, r.operatorArgs("status", "--json")...)
}
