//go:build known_failures

package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The payments go to the flooded group and to another, through every host. The flood is three times the capacity.
func TestSmallPaymentsTakeUnderATimeoutBesideAFloodThatIsRefusedAtOnce(t *testing.T) {
	for _, name := range []string{"disk", "network", "processor"} {
		for _, bytes := range testenv.SampleOf([]int{32 << 10, 128 << 10}) {
			t.Run(fmt.Sprint(name, ", ", bytes), func(t *testing.T) {
				t.Parallel()
				g := newLoaded(t, load{groups: 2, leaders: 1})
				for _, h := range g.hosts {
					bottlenecks[name](h, load{})
				}
				var payments, refusals []time.Duration
				sent := map[int]int{}
				send := func(groups, bytes int, want error, times *[]time.Duration) {
					began, n := g.now, sent[bytes]
					sent[bytes]++
					p, _ := NewProposal(backend.GroupID(n%groups+1), Request{Command: make([]byte, bytes)}, func(_ Result, err error) {
						if errors.Is(err, want) {
							*times = append(*times, g.now-began)
						} else if err != nil {
							t.Fatalf("a write of %d bytes ended with: %v", bytes, err)
						}
					})
					g.hosts[n%3].shard.Propose(p)
				}
				g.pass(15*timeout,
					g.every(time.Duration(bytes/3000)*time.Millisecond, func() { send(1, bytes, ErrBusy, &refusals) }),
					g.every(timeout/100, func() { send(2, 100, nil, &payments) }))
				g.pass(3 * timeout)
				slices.Sort(payments)
				slices.Sort(refusals)
				if p99, p80 := payments[len(payments)*99/100], refusals[len(refusals)*8/10]; len(payments) != 1500 || p99 >= timeout || p80 > timeout/5 {
					t.Errorf("%d payments had a p99 of %v, and four in five refusals came within %v", len(payments), p99, p80)
				}
				g.wantOrderly(0)
			})
		}
	}
}

func TestAFloodOfCostlyReadsIsRefusedAtOnceAndDelaysNoWrite(t *testing.T) {
	floodWithCostlyReads(t, "large", "slow")
}
