//go:build known_failures

package scenario

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestNoAnswerLeavesALeaderOnProbationThoughItHasNoSuccessor(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, _ := electOnProbation(t, onProbation)
		if got, err := c.Leader(1).Read(within(t, 5*time.Second), nil); err == nil && binary.BigEndian.Uint64(got) != 1 {
			t.Fatalf("after one write, the count is %d", binary.BigEndian.Uint64(got))
		}
	})
}
