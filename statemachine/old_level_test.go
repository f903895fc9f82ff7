package statemachine_test

import (
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// The files need no snapshot and no command of the old level, and have its layout all the same.
func TestFilesOfALevelWhoseCodeIsDeletedStopTheirReplica(t *testing.T) {
	t.Parallel()
	for name, snapshots := range map[string]bool{"with a thin snapshot": true, "with only the first": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files := shelf(t.TempDir())
			both := files.build(func(k *afloat.Kind) { k.Level = 2 })
			c := afloattest.Start(t, 3, both)
			c.Create(1, "diary")
			write(t, c, 1, "a", 5)
			if mustAgree(t, c, "map[a:5]", 1, 2, 3); snapshots {
				snapshot(t, c)
			}
			c.Stop(3)
			check(t, c.Start(3, files.build(func(k *afloat.Kind) { k.Level, k.MinLevel = 2, 2 })))
			c.Eventually("it has stopped", func() bool {
				got, err := c.Host(3).Group(1).Read(c.Context(), nil)
				if err == nil {
					t.Fatalf("a build without the code for its files answers %q", got)
				}
				return strings.Contains(err.Error(), "supports none below 2")
			})
			c.Restart(3, both)
			mustAgree(t, c, "map[a:5]", 3)
		})
	}
}
