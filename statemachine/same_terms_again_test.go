//go:build known_failures

package statemachine_test

import (
	"os"
	"testing"
)

// All stores are put back and vouched for, so the group elects the same terms again, and makes other entries in them.
// Host 3 comes back with its newer files only when the log has passed them. Their stamp then names an entry that
// the log has too, so they are believed, and that host answers linearizable reads with a state that the group never had.
func TestFilesOfAnAbandonedHistoryAreNotBelievedThoughItsTermsAreElectedAgain(t *testing.T) {
	t.Parallel()
	for try := 0; try < 3 && !t.Failed(); try++ { // a split vote makes the terms differ by luck
		c, files := start(t, 3)
		snapshot(t, c)
		old, newer := files.read(t, 1, 1), []byte(nil)
		putStoresBack(t, c, files, func() {
			newer = files.read(t, 3, 1)
			for _, id := range c.IDs() {
				check(t, os.WriteFile(files.path(id, 1), old, 0o600))
			}
		})
		write(t, c, 1, "b", 100)
		files.replace(t, c, 3, newer)
		mustAgree(t, c, "map[a:5 b:100]", 1, 2, 3)
	}
}
