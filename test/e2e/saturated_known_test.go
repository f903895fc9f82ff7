//go:build known_failures && linux

package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
	"golang.org/x/sys/unix"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// Five hosts and their clients share two cores, and the clients send as much as the hosts will take. See journal/bugs/driver/driver-6-a-copy-without-a-processor.md.
// It passes in some runs.
func TestAMigrationEndsThoughClientsKeepTheProcessorsFull(t *testing.T) {
	s := newShell(t)
	var allowed unix.CPUSet
	s.check(unix.SchedGetaffinity(0, &allowed))
	var cores []any
	for core := 0; len(cores) < min(2, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	s.succeeds("taskset", "-apc", fmt.Sprint(cores[0], ",", cores[len(cores)-1]), os.Getpid())

	r := s.up(local.Options{})
	client := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{Addrs: r.ClientAddrs(), ReadTimeout: time.Minute, WriteTimeout: time.Minute}))
	defer client.Close()
	load, stop := context.WithCancel(r.ctx)
	var callers sync.WaitGroup
	defer func() { stop(); callers.Wait() }()
	for caller := range 8 {
		callers.Go(func() {
			for load.Err() == nil {
				pipeline := client.Pipeline()
				for i := range 1 + rand.N(16_000) {
					pipeline.Incr(r.ctx, fmt.Sprint("k", caller, "-", i%4000))
				}
				_, _ = pipeline.Exec(r.ctx)
			}
		})
	}
	time.Sleep(10 * time.Second) // the logs grow
	outcome := r.command(newProgram, r.operatorArgs("rollout forward", "--timeout=90s")...).Run()
	stop()
	callers.Wait()
	r.operate("rollout forward")
	if outcome != nil {
		t.Fatal("the rollout had not ended after 90 s of that load, and did once the load had stopped")
	}
}
