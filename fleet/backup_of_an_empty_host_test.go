//go:build known_failures

package fleet

import (
	"bytes"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// `afloat storage backup` replaces its file whenever Backup returns nil. The hosts here have lost their disks, so that file is the only copy.
func TestABackupOfAHostThatHasLostItsGroupsIsNotCalledWhole(t *testing.T) {
	for name, lost := range map[string][]afloat.HostID{"a majority of the disks": {2, 3}, "every disk": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 3, 4, 3, "v1")
			f.write()()
			f.awaitHealth()
			var good, empty bytes.Buffer
			f.must(f.Backup(f.ctx, 3, &good))
			f.stop(lost...)
			for _, id := range lost {
				f.wipe(id)
				f.must(f.start(id, "v1"))
			}
			time.Sleep(3 * time.Second) // a survivor's candidates give host 3 replicas, with nothing in them
			if err := f.Backup(f.ctx, 3, &empty); err == nil {
				t.Fatalf("host 3 has none of its groups' data, and its backup succeeds, with %d bytes in place of %d", empty.Len(), good.Len())
			}
		})
	}
}
