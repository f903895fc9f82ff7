//go:build known_failures

package store

import "testing"

// A shard submits one write for each round. Flat takes at most 1 GiB, which only a very large MaxPendingBytes allows. The store then stops.
func TestOneWriteMayBeLargerThanABackendsBatch(t *testing.T) {
	r := newRig(t, 1)
	r.limitBatches("flat")
	r.open()
	r.write(r.create(1, 15, 100), r.create(2, 15, 100))
	r.check()
}
