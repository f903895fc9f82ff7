//go:build known_failures

package scenario

import (
	"io"
	"testing"
)

// Host 3 cannot tell this from never having been in group 2. Storage.BackupWith, which package fleet uses, is told.
func TestAPlainBackupIsPartialIfAnAcceptedStoreLacksOneOfItsGroups(t *testing.T) {
	c := startGroup(t, 5, 3, oldBuild)
	c.Create(2, "tally", 4, 5, 3)
	write(t, c.Leader(2), 3)
	c.Isolate(4, 5)
	restartEmpty(t, c, 3)
	c.WaitHealthy(1, 1, 2, 3)
	c.Accept(3)
	if c.Host(3).Storage().Backup(io.Discard) == nil {
		t.Fatal("the backup has succeeded without group 2")
	}
}
