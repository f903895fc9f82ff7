package statemachine_test

import (
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// The first Close does nothing, as if the process had been killed just before it.
func TestTheFilesOfADissolvedGroupGoThoughItsHostIsKilledAtOnce(t *testing.T) {
	files, closing := shelf(t.TempDir()), make(chan struct{})
	c := afloattest.Start(t, 3, files.build())
	c.Create(1, "diary")
	c.Restart(3, files.build(func(k *afloat.Kind) {
		k.Close = func(_ afloat.StateMachine, removed bool) {
			if removed {
				close(closing)
			}
		}
	}))
	write(t, c, 1, "a", 5)
	mustAgree(t, c, "map[a:5]", 1, 2, 3)
	check(t, c.Host(1).Group(1).Dissolve(c.Context()))
	<-closing
	c.Kill(3)
	check(t, c.Start(3, files.build()))
	time.Sleep(3 * time.Second)
	if _, err := os.Stat(files.path(3, 1)); err == nil {
		t.Error("the group's file is still there")
	}
}
