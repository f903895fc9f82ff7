//go:build known_failures

package afloat_test

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Another program takes every byte that becomes free on both followers' disks, and the deletes come to twice the reserve.
// A follower then takes no entry at all, but its leader hears only that it is full, and goes on admitting deletes.
func TestADeleteIsDoneOrRefusedThoughTheFollowersHaveUsedUpTheirReserves(t *testing.T) {
	h := startHeaps(t)
	for i := range 512 {
		h.fill(2, 3)
		_, err := h.Host(1).Group(1).Do(within(t, 4*time.Second), afloat.Request{Command: make([]byte, heapsWriteBytes), Frees: true})
		if errors.Is(err, afloat.ErrDiskFull) {
			return
		} else if err != nil {
			t.Fatalf("delete %d: %v", i, err)
		}
	}
}
