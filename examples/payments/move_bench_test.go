package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// BenchmarkMove moves the mint's slot to and fro between two groups on different hosts. Meanwhile 32 callers pay from the mint without pause, and the clerks work.
// Each hold gives the slot a value of 1 kB, a timer and an idempotency key.
func BenchmarkMove(b *testing.B) {
	for _, holds := range []int{1, 200_000} {
		b.Run(fmt.Sprint("holds=", holds), func(b *testing.B) {
			c := newCluster(b, 6, 2, 3)
			for _, h := range c.Hosts {
				c.start(h.ID, 0)
			}
			client := c.found()
			var filling errgroup.Group
			filling.SetLimit(256)
			for i := range holds {
				filling.Go(func() error {
					_, err := placeHold.Do(c.ctx, client, mint, fmt.Sprint("hold-", i), Payment{To: strings.Repeat(fmt.Sprintf("%020d", rand.Uint64()), 50), Cents: 1, Seconds: 86400})
					return err
				})
			}
			check(b, filling.Wait())
			c.hireClerks()

			slots, err := client.Slots(c.ctx)
			check(b, err)
			slot := route.SlotOf(mint)
			m := move.Move{Slots: route.Range{First: slot, Last: slot}, From: slots.GroupOf(slot), To: 3 - slots.GroupOf(slot)}
			paying, stop := context.WithCancel(c.ctx)
			var payers sync.WaitGroup
			waits := make([][]time.Duration, 32)
			for i := range waits {
				payers.Go(func() {
					for paying.Err() == nil {
						began := time.Now()
						if _, err := transfer.Do(c.ctx, client, mint, fmt.Sprint(rand.Uint64()), Payment{To: anyAccount(), Cents: 1}); err != nil {
							b.Error(err)
						}
						waits[i] = append(waits[i], time.Since(began))
					}
				})
			}
			var freezes []time.Duration
			for b.Loop() {
				frozen, err := client.Move(c.ctx, m)
				if freezes, m.From, m.To = append(freezes, frozen), m.To, m.From; err != nil {
					b.Error(err)
				}
			}
			stop()
			payers.Wait()
			for name, times := range map[string][]time.Duration{"frozen": freezes, "write": slices.Concat(waits...)} {
				slices.Sort(times)
				b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-p50-ms")
				b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"-max-ms")
			}
			b.ReportMetric(float64(len(slices.Concat(waits...)))/b.Elapsed().Seconds(), "writes/s")
		})
	}
}
