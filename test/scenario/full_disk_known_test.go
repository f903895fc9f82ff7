//go:build known_failures

package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// The leader admits one before it hears that its followers have no room at all, and it is more than they still take.
// It passes in some runs.
func TestALargeDeleteIsDoneOrRefusedThoughItUsesUpTheFollowersReserves(t *testing.T) {
	h := startHeaps(t)
	for i := range 512 {
		h.fill(2, 3)
		time.Sleep(heapsTimeout / 30) // so that a follower finds out between two of its answers
		_, err := h.Host(1).Group(1).Do(within(t, 4*time.Second), afloat.Request{Command: make([]byte, 4<<20), Frees: true})
		if errors.Is(err, afloat.ErrDiskFull) {
			return
		} else if err != nil {
			t.Fatalf("delete %d: %v", i, err)
		}
	}
}

// Its twin in full_disk_test.go excuses a delete that meets an election. A leader that stalls for half a timeout hands over, which busy cores can still cause.
// It passes in some runs.
func TestNoDeleteIsLeftInDoubtAsTheFollowersUseUpTheirReserves(t *testing.T) {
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
