package kv

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// quorumPatience is how long to wait for a group to show a quorum. It outlasts an election, and is within the
	// timeouts of stock clients.
	quorumPatience = 3 * time.Second
	// quorumReads is how many groups are asked at once.
	quorumReads = 256
	// The result of a check is cached for quorumLife, plus quorumLifePerGroup for each group. That limits the reads
	// that health checks cause.
	quorumLife, quorumLifePerGroup = 200 * time.Millisecond, 2 * time.Millisecond
)

// quorumCheck finds out whether groups have a quorum, by a linearizable read from each. Callers that ask at about the
// same time share one check.
type quorumCheck struct {
	turn        chan struct{} // holds a token while a check runs, and guards the rest
	failedSlots int
	expires     time.Time
}

func newQuorumCheck() *quorumCheck { return &quorumCheck{turn: make(chan struct{}, 1)} }

// run returns how many slots were found to have no quorum. It asks no more groups once one has failed, so the true
// number may be higher. read must read from one group, given its position in t.Groups and one of its slots, and report
// whether that succeeded before ctx ended.
func (q *quorumCheck) run(t *Topology, read func(ctx context.Context, group, slot int) bool) (failedSlots int) {
	q.turn <- struct{}{}
	defer func() { <-q.turn }()
	if time.Now().Before(q.expires) {
		return q.failedSlots
	}
	ranges := t.ranges()
	var next, failed atomic.Int64
	var readers sync.WaitGroup
	for range min(quorumReads, len(t.Groups)) {
		readers.Go(func() {
			for i := int(next.Add(1) - 1); i < len(t.Groups) && failed.Load() == 0; i = int(next.Add(1) - 1) {
				ctx, cancel := context.WithTimeout(context.Background(), quorumPatience)
				if len(ranges[i]) > 0 && !read(ctx, i, int(ranges[i][0].First)) {
					for _, r := range ranges[i] {
						failed.Add(int64(r.Len()))
					}
				}
				cancel()
			}
		})
	}
	readers.Wait()
	q.failedSlots, q.expires = int(failed.Load()), time.Now().Add(quorumLife+time.Duration(len(t.Groups))*quorumLifePerGroup)
	return q.failedSlots
}
