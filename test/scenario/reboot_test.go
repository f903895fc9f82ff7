package scenario

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// This begins and ends as TestTwoOfThreeServeAfterOneOfThemHasRebootedInGoodOrder does, and hosts 1 and 2 end with the same bytes.
// In between, host 2 is merely restarted, and must serve with host 3. So nothing that it leaves at its stop may prove its disk after a reboot.
func TestADiskThatWasCopiedAfterAStopInGoodOrderIsNotProvenWhenItIsPutBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.WaitHealthy(1, c.IDs()...)
		c.Kill(3)
		c.Stop(2)
		copied := filepath.Join(t.TempDir(), "copy")
		check(t, os.CopyFS(copied, os.DirFS(c.Dir(2))))

		c.Isolate(1)
		check(t, c.Start(2, oldBuild))
		check(t, c.Start(3, oldBuild))
		c.Eventually("hosts 2 and 3 elect a leader", func() bool { return statusOf(t, c.Host(2).Group(1)).Leader > 1 })
		write(t, c.Host(2).Group(1), 1)
		c.Kill(3)
		c.Kill(2)
		c.Wipe(2)
		check(t, os.CopyFS(c.Dir(2), os.DirFS(copied)))
		c.Heal()

		c.Reboot(2)
		check(t, c.Start(2, oldBuild))
		if _, err := c.Host(1).Group(1).Read(within(t, 4*time.Second), nil); err == nil {
			wantCount(t, c.Host(1).Group(1), 1)
		}
		check(t, c.Start(3, oldBuild))
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(1).Group(1), 1)
	})
}
