package replica

import (
	"sync/atomic"
	"testing"
	"time"
)

// Each write of a session begins with a task after a pause, so a failover may leave very many to end in one round.
// That takes milliseconds. The limit only tells it from work that grows with the square of their number.
func TestTasksThatEndTogetherDoNotStallTheirShard(t *testing.T) {
	c := newTrio(t)
	const tasks = 100_000
	var index atomic.Uint64
	ended := 0
	for range tasks {
		c.hosts[0].shard.Run(1, CommitIndex(&index, new(atomic.Uint64)), func() error { return nil }, func(error) { ended++ })
	}
	began := time.Now()
	c.step(0)
	if took := time.Since(began); ended != tasks || took > 5*time.Second {
		t.Fatalf("%d of %d tasks have ended, in a round of %v", ended, tasks, took)
	}
}
