//go:build known_failures

package afloat_test

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Another program takes every byte that becomes free on both followers' disks. The deletes come to 1 MiB, and the reserve has 8 MiB.
func TestDeletesGoOnWhileAnotherProgramKeepsTheFollowersDisksFull(t *testing.T) {
	h := startHeaps(t)
	h.fill(2, 3)
	for i := range 1000 {
		if _, err := h.Host(1).Group(1).Do(within(t, 4*time.Second), afloat.Request{Command: make([]byte, 1<<10), Frees: true}); err != nil {
			t.Fatalf("delete %d: %v", i, err)
		}
		h.fill(2, 3)
	}
}
