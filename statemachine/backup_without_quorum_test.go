//go:build known_failures

package statemachine_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Two hosts are gone, and the third has restarted. Its store and its files are sound, and are the group's last
// copy, so this is when a backup matters most. ExportStore refuses such a store, which leaves no other way.
func TestTheLastSurvivorOfAGroupWithStateOnDiskCanBeBackedUp(t *testing.T) {
	t.Parallel()
	c, files := start(t, 3)
	snapshot(t, c)
	write(t, c, 1, "b", 5)
	mustAgree(t, c, "map[a:5 b:5]", c.IDs()...)
	for _, id := range c.IDs() {
		c.Kill(id)
	}
	build := files.build()
	configure := build.Configure
	build.Configure = func(c *afloat.Config) {
		configure(c)
		c.ElectionTimeout, c.RequestTimeout = 100*time.Millisecond, time.Second
	}
	check(t, c.Start(1, build))
	var backup bytes.Buffer
	err := c.Host(1).Storage().Backup(&backup) // it may well warn that no quorum has confirmed the copy
	if !bytes.Contains(backup.Bytes(), []byte(`"a":5`)) {
		t.Errorf("the backup lacks the group's state: %v", err)
	}
}
