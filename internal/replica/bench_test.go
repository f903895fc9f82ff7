package replica

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkThousandGroups is the processor's time for one second of them, on three hosts together.
func BenchmarkThousandGroups(b *testing.B) {
	const groups = 1000
	for _, perMillisecond := range []int{0, 10} {
		b.Run(fmt.Sprintf("%d writes a second", 1000*perMillisecond), func(b *testing.B) {
			g := newStrained(b)
			g.addGroups(groups, 3)
			g.hosts[2].syncTime = 2 * time.Millisecond // so that some acknowledgements come after the commit
			offer := g.offer(load{groups: groups, bytes: 16, perSecond: 1000 * perMillisecond})
			g.pass(3*timeout, offer)
			for b.Loop() {
				g.pass(time.Second, offer)
			}
		})
	}
}
