package e2e

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

func TestFourThousandGroupsServeOnFiveHosts(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("set AFLOAT_LONG=1")
	}
	t.Parallel()
	for _, release := range []string{local.Old, local.New} {
		t.Run(release, func(t *testing.T) {
			s := newShell(t)
			began := time.Now()
			r := s.up(local.Options{Groups: 4000, Release: release})
			t.Logf("every group had a leader after %v", time.Since(began))
			load := r.startTraffic()
			r.touchEveryGroup(load.client, 1)
			r.check(r.Kill(r.ctx, 1))
			r.touchEveryGroup(load.client, 2)
			began = time.Now()
			r.revive(1)
			t.Logf("a killed host had caught up after %v", time.Since(began))
			load.verify()
			for _, h := range r.Hosts() {
				pid, err := r.PID(h.ID)
				r.check(err)
				process, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
				t.Logf("host %d: %s", h.ID, regexp.MustCompile(`VmHWM:.*`).Find(process))
			}
		})
	}
}

// touchEveryGroup adds 1 to a counter in each group, which must then be at sum.
func (r rig) touchEveryGroup(client *kv.Client, sum int64) {
	var adds errgroup.Group
	adds.SetLimit(256)
	touched, began := map[int]bool{}, time.Now()
	for n := 0; len(touched) < r.Spec().Groups; n++ {
		key := fmt.Sprint("counter-", n)
		if group := client.Topology().IndexOf(kv.Slot(key)); !touched[group] {
			touched[group] = true
			adds.Go(func() error {
				if got, err := client.IncrBy(r.ctx, key, 1); err != nil || got != sum {
					return fmt.Errorf("%s is %d, not %d: %v", key, got, sum, err)
				}
				return nil
			})
		}
	}
	r.check(adds.Wait())
	r.Logf("a write to every group took %v", time.Since(began))
}
