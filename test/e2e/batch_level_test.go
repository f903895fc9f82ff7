package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
	"github.com/afloat-raft/afloat/kv"
)

func TestAFleetThat4e5f285dCommittedIsRaisedToMovesUnderLoad(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()
	s := newShell(t)
	installed := filepath.Join(s.TempDir(), "afloat")
	s.check(os.Symlink(earlier[1].Path, installed))
	r := s.up(local.Options{Releases: []supervise.Release{earlier[0], {Name: local.New, Path: installed}}, Hosts: 3, Groups: 4})
	r.succeeds(earlier[1].Path, r.operatorArgs("rollout forward")...)
	r.succeeds(earlier[1].Path, r.operatorArgs("rollout commit", "--yes")...)
	r.raiseUnderLoad(kv.LevelReserve, func(expectUnraised func()) {
		for _, program := range []string{newProgram, earlier[1].Path, newProgram} { // Until the commit, the way back is open.
			r.check(errors.Join(os.Remove(installed), os.Symlink(program, installed)))
			r.operate("rollout restart")
			r.expectProgram(program)
			expectUnraised()
		}
	})
}

// Hosts of these commits may no longer serve, but a fleet stays at the levels that they have committed until it is raised.
func TestAStoredFleetThatAnEarlierBuildCommittedIsRaisedUnderLoad(t *testing.T) {
	levels := map[string]int{"f88932a2": kv.LevelMSet, "93481c62": kv.LevelBatch}
	eachFixture(t, []string{"f88932a2", "93481c62"}, func(f fixture) {
		if f.level == 1 {
			return
		}
		r := f.emptyFleet()
		for _, h := range r.Hosts() {
			r.check(os.Rename(f.store(h.ID), h.Data))
			r.check(r.Start(r.ctx, h.ID, local.New))
		}
		r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })
		r.raiseUnderLoad(levels[f.commit], func(expectUnraised func()) {
			r.operate("rollout restart")
			expectUnraised()
		})
	})
}

// raiseUnderLoad has a door beside the application serve pipelines throughout: at a committed application level, through some restarts, and across the raise.
func (r rig) raiseUnderLoad(committed int, restart func(expectUnraised func())) {
	t := r.T
	door, err := kv.NewDoor(kv.DoorOptions{Hosts: kv.ClientOptions{Addrs: []string{r.Hosts()[0].Client}}})
	r.check(err)
	defer door.Shutdown(context.WithoutCancel(t.Context()))
	l, err := net.Listen("tcp", "127.0.0.1:0")
	r.check(err)
	go door.Serve(l)
	client := goredis.Wrap(redis.NewClient(&redis.Options{Addr: l.Addr().String()}))
	defer client.Close()

	var pipelines atomic.Int64
	var stop atomic.Bool
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop.Store(true)
	for caller := range 8 {
		callers.Go(func() {
			for sum := int64(0); !stop.Load(); pipelines.Add(1) {
				pipe := client.Pipeline()
				var adds []*redis.IntCmd
				for range 10 {
					adds = append(adds, pipe.Incr(t.Context(), fmt.Sprint("caller", caller)))
				}
				_, err := pipe.Exec(t.Context())
				for _, add := range adds {
					if sum++; add.Val() != sum {
						t.Errorf("addition %d gave %v; its pipeline ended with %v", sum, add, err)
						return
					}
				}
			}
		})
	}
	expectLevel := func(protocol, level int) {
		t.Helper()
		from := pipelines.Load()
		r.eventually("pipelines flow", func() bool { return pipelines.Load() > from+100 || t.Failed() })
		r.expectFleet("v2", "pebble", "", protocol)
		if g := r.status().Groups; g.MinAppLevel != level || g.MaxAppLevel != level || level < kv.LevelBatch && door.Stats().Batches > 0 {
			t.Fatalf("the groups are %+v, and the door has sent %d batches; want application level %d", g, door.Stats().Batches, level)
		}
	}
	expectLevel(2, committed)
	restart(func() { expectLevel(2, committed) })
	r.operate("rollout commit", "--yes")
	r.eventually("commands share log entries", func() bool { return door.Stats().Batches > 100 || t.Failed() })
	expectLevel(3, kv.LevelMove)
}
