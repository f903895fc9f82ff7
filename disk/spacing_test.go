package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

// trickle has a write arrive every 200 µs, and each sync cost two pages. It returns
// the mean and the longest wait of a write, after the first ten seconds.
func trickle(t *testing.T, d *quotaDisk, options BudgetOptions) (mean, longest time.Duration) {
	const gap = 200 * time.Microsecond
	synctest.Test(t, func(*testing.T) {
		b, began, writes := enforced(options), time.Now(), 0
		for due := began; time.Since(began) < 20*time.Second; time.Sleep(time.Until(due)) {
			b.AwaitSync()
			taken := time.Now()
			b.SyncStarted()
			d.transfer(8 << 10)
			b.SyncEnded(200)
			for ; !due.After(taken); due = due.Add(gap) {
				if due.Sub(began) > 10*time.Second {
					mean, longest, writes = mean+time.Since(due), max(longest, time.Since(due)), writes+1
				}
			}
		}
		mean /= time.Duration(writes)
	})
	t.Logf("%+v: a write waits %v, and at most %v", options, mean, longest)
	return mean, longest
}

func TestSmallSyncsAreSpacedToStayWithinAQuota(t *testing.T) {
	quota := func() *quotaDisk { return &quotaDisk{rate: 4 * mib, latency: 300 * time.Microsecond} }
	mean, longest := trickle(t, quota(), BudgetOptions{})
	meanOff, longestOff := trickle(t, quota(), BudgetOptions{Off: true})
	if mean > meanOff/10 || longest > longestOff/3 {
		t.Error("spacing must spare writes most of the stalls")
	}
}

func TestStallsThatSpacingCannotCureDelayNoSync(t *testing.T) {
	noisy := func() *quotaDisk {
		return &quotaDisk{rate: 1000 * mib, latency: 300 * time.Microsecond, hiccups: true}
	}
	mean, _ := trickle(t, noisy(), BudgetOptions{})
	if meanOff, _ := trickle(t, noisy(), BudgetOptions{Off: true}); mean > meanOff {
		t.Fail()
	}
}
