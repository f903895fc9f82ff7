package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/lab/runbook"
	"github.com/afloat-raft/afloat/kv"
)

// The drill has the live fleet's name, host ids, certificates and runtime folder, and both run at once.
// Each key has one writer, which demands that every answer is the last plus one.
func TestADrillFromALiveBackupFollowsThePageAndLeavesTheLiveFleetAlone(t *testing.T) {
	const page, keys = "../../docs/operating/backup.md", 16
	s := newShell(t)
	backups, credentials, runtimeDir := t.TempDir(), filepath.Join(t.TempDir(), "certs"), afloattest.RuntimeDir(t)
	start := func(hosts int, backend string) (file string, cluster fleet.Cluster, running []process) {
		dir, cluster := s.handMade(hosts)
		file, cluster.Certs, cluster.Backend = dir+"/cluster.json", credentials, backend
		if s.check(cluster.Save(file)); backend != "" {
			s.succeeds(newProgram, "certs", "--cluster", file)
		}
		for _, h := range cluster.Hosts {
			running = append(running, s.spawn("--cluster", file, "--id", h.ID, "--runtime-dir", runtimeDir))
		}
		return file, cluster, running
	}
	dial := func(cluster fleet.Cluster) *kv.Client {
		credential, err := certs.Load(fleet.OperatorCerts(credentials))
		s.check(err)
		client, err := kv.Dial(s.ctx, kv.ClientOptions{Addrs: []string{cluster.Hosts[0].Client}, TLS: credential.ClientConfig()})
		s.check(err)
		t.Cleanup(func() { client.Close() })
		return client
	}
	liveFile, live, liveHosts := start(5, "pebble")
	s.found("--cluster", liveFile)
	s.succeeds(newProgram, "rollout", "commit", "--cluster", liveFile, "--yes")

	var acknowledged [keys]atomic.Int64
	var writers sync.WaitGroup
	writing, stop := context.WithCancel(s.ctx)
	defer writers.Wait()
	defer stop()
	client := dial(live)
	for key := range keys {
		writers.Go(func() {
			for want := int64(1); writing.Err() == nil; want++ {
				if sum, err := client.IncrBy(s.ctx, fmt.Sprint(key), 1); err != nil || sum != want {
					t.Errorf("the live key %d is %d (%v), want %d", key, sum, err, want)
					return
				}
				acknowledged[key].Store(want)
			}
		})
	}
	flows := func() (sums [keys]int64) {
		for key := range sums {
			sums[key] = acknowledged[key].Load() + 5
			s.eventually("the live fleet takes writes", func() bool { return t.Failed() || acknowledged[key].Load() >= sums[key] })
		}
		return sums
	}

	flows()
	liveHosts[1].kill()
	before := flows()
	for _, step := range runbook.Steps(t, page, "Taking backups", 2) {
		step.Run(s.ctx, t, newProgram, "AFLOAT_CLUSTER="+liveFile, "BACKUPS="+backups)
	}
	after := flows()
	s.refuses("--to is empty", newProgram, "backup", "--cluster", liveFile, "--to", "")
	s.refuses("no restore of this backup", newProgram, "restore", "--cluster", liveFile, "--from", backups, "--yes")

	drillFile, drill, _ := start(3, "")
	s.refuses("not confirmed", newProgram, "restore", "--cluster", drillFile, "--from", backups)
	runbook.Steps(t, page, "Restoring", 1)[0].Run(s.ctx, t, newProgram, "AFLOAT_CLUSTER="+drillFile, "BACKUPS="+backups)
	said := s.succeeds(newProgram, "status", "--cluster", drillFile, "--json")
	if strings.Contains(said, `"authority": "flat"`) || !strings.Contains(said, `"min_protocol_level": 3`) || !strings.Contains(said, `"reversible": false`) {
		t.Errorf("the drill's status is %s", said)
	}
	restored := dial(drill)
	for key := range keys {
		const more = 1_000_000
		if sum, err := restored.IncrBy(s.ctx, fmt.Sprint(key), more); err != nil || sum-more < before[key] || sum-more >= after[key] {
			t.Errorf("the restored key %d is %d (%v), and was %d before the backup and %d after it", key, sum-more, err, before[key], after[key])
		}
	}
	flows()
	s.spawn("--cluster", liveFile, "--id", 2, "--runtime-dir", runtimeDir)
	s.eventually("the live fleet is healthy", func() bool {
		return strings.Contains(s.succeeds(newProgram, "status", "--cluster", liveFile, "--json"), `"healthy": true`)
	})
}
