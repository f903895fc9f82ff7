package statemachine_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

// watchedDiary notes whether a query is running.
type watchedDiary struct {
	*diary
	querying *atomic.Int64
}

func (d watchedDiary) Query(context.Context, []byte) ([]byte, error) {
	d.querying.Add(1)
	defer d.querying.Add(-1)
	time.Sleep(300 * time.Millisecond)
	return nil, nil
}

func TestNoQueryRunsBesideTheSyncThatChangesTheLayout(t *testing.T) {
	t.Parallel()
	var querying, conversions atomic.Int64
	c := afloattest.Start(t, 1, shelf(t.TempDir()).build(func(k *afloat.Kind) {
		open, sync := k.Open, k.Sync
		k.Level, k.ConcurrentQueries, k.Close = 2, true, nil
		k.Open = func(group afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
			sm, stamp, err := open(group)
			d, _ := sm.(*diary)
			return watchedDiary{d, &querying}, stamp, err
		}
		k.Sync = func(sm afloat.StateMachine, at afloat.Point) (afloat.Stamp, error) {
			d := sm.(watchedDiary).diary
			if at.Level > d.Layout {
				if conversions.Add(1); querying.Load() > 0 {
					t.Error("a query may see half of the conversion")
				}
			}
			return sync(d, at)
		}
	}))
	c.Create(1, "diary")
	write(t, c, 1, "a", 1)
	g := c.Host(1).Group(1)
	g.SubmitRead(nil, func(afloat.Result, error) {})
	for began := time.Now(); querying.Load() == 0 && time.Since(began) < time.Second; {
		time.Sleep(time.Millisecond)
	}
	check(t, g.Upgrade(c.Context(), afloat.Level{App: 2}))
	c.Eventually("the files were converted", func() bool { return conversions.Load() > 0 })
}
