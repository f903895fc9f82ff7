package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// Once Accept has returned nil, an operator renews the next disk.
func TestAcceptOnAHostThatIsCutOffDoesNotSayThatItsGroupKnows(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Kill(3)
		c.Wipe(3)
		if err := c.Start(3, oldBuild); err != nil {
			t.Fatal(err)
		}
		c.WaitHealthy(1, 1, 2, 3)
		c.Isolate(3)
		c.Eventually("host 3 misses its leader", func() bool { return c.Host(3).Group(1).Leader() == 0 })

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if c.Host(3).Accept(ctx) != nil {
			return
		}
		st, err := c.Leader(1).Status(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range st.Members {
			if m.Host == 3 && !m.Accepted {
				t.Fatalf("Accept has returned nil, and the group's leader, host %d, does not know of it", st.Leader)
			}
		}
	})
}
