//go:build known_failures

package statemachine_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// An adopter's only copy of its old data is on host 3, and not on the host that proposes the group. Afloat sets
// aside every other kind of file that it cannot use, since it "may be the last copy". These it has Restore overwrite.
func TestFilesWithoutAStampAreNotDestroyedOnAHostThatDidNotProposeTheGroup(t *testing.T) {
	t.Parallel()
	for name, founders := range map[string][]afloat.HostID{"a founder": {1, 2, 3}, "a later member": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files, only := shelf(t.TempDir()), []byte(`"old":1000`)
			d := newDiary(files.path(3, 1))
			d.State.Counts["old"] = 1000
			check(t, d.save())
			c := afloattest.Start(t, 3, files.build())
			g, err := c.Host(1).Create(c.Context(), 1, "diary", founders...)
			if err == nil {
				err = g.AddVoter(c.Context(), 3, "host-3")
			}
			for began := time.Now(); err == nil && time.Since(began) < 5*time.Second; time.Sleep(10 * time.Millisecond) {
				if _, err := c.Host(3).Group(1).Read(c.Context(), nil); err == nil {
					break
				}
			}
			c.Kill(3)
			if inPlace, _ := os.ReadFile(files.path(3, 1)); !bytes.Contains(inPlace, only) && !files.hasSetAside(3, only) {
				t.Errorf("the old data is gone, and no call has failed: the file holds %s, and %v was set aside", inPlace, files.setAside(3, 1))
			}
		})
	}
}
