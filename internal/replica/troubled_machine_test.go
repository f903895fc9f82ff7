package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/statemachine"
)

func TestACallInAHungMachineEndsThoughItsReplicaLeavesOrStops(t *testing.T) {
	for name, end := range map[string]func(*testing.T, *trio){
		"removed": func(t *testing.T, c *trio) {
			c.finish(t, c.start(1, ChangeMembers(raft.Change{Remove: []backend.HostID{2}}))).want(t, nil)
		},
		"dissolved": func(t *testing.T, c *trio) { c.finish(t, c.start(1, Dissolve())).want(t, nil) },
		"stopped":   func(_ *testing.T, c *trio) { c.replica(2).fail(errors.New("given up")) },
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := foundedOnDisk(t, false)
			env := &paused{distant: c.hosts[1]}
			env.shard.env, env.shard.config.RequestTimeout = env, 5*time.Second
			read := c.read(2, Read{Stale: true})
			end(t, c)
			if c.pass(6 * time.Second); !errors.Is(read.err, ErrUnavailable) {
				t.Fatalf("after its timeout, the read has %+v", read)
			}
		})
	}
}

// hanging never runs a background job.
type hanging struct{ *distant }

func (hanging) Background(Job) {}

func TestALeaderThatCannotWriteASnapshotHandsOverSoThatAnEmptyMemberIsRefilled(t *testing.T) {
	for name, hangs := range map[string]bool{"it hangs": true, "it fails": false} {
		t.Run(name, func(t *testing.T) {
			c, folders := foundedOnDisk(t, true)
			c.finish(t, c.start(1, TakeSnapshot())).want(t, nil)
			must(t, c.perform(t, 1, ChangeMembers(raft.Change{Demote: []backend.HostID{3}})))
			if hangs {
				c.hosts[0].shard.env = hanging{c.hosts[0]}
			}
			folders[3].files = files{}
			c.wipe(t, 3)
			for range 400 {
				if !hangs {
					folders[1].failing, folders[1].failure = "Snapshot", errors.New("broken")
				}
				c.pass(100 * time.Millisecond)
			}
			if folders[3].state != "ab" {
				t.Fatalf("host 3 has %q, and host %d leads", folders[3].state, c.replica(2).leader)
			}
		})
	}
}

// unhurried keeps each background job, with the time at which it came.
type unhurried struct {
	*distant
	jobs map[*Job]time.Duration
}

func (u unhurried) Background(j Job) { u.jobs[&j] = u.shard.host.Now }

func TestAnEmptyMemberIsRefilledThoughEveryCaptureIsSlowerThanALeaderMayBe(t *testing.T) {
	refillBySlowCaptures(t)
}

// refillBySlowCaptures reports whether the leader has changed meanwhile.
func refillBySlowCaptures(t *testing.T) bool {
	c, folders := foundedOnDisk(t, true)
	for host := 1; host <= 2; host++ {
		c.finish(t, c.start(host, TakeSnapshot())).want(t, nil)
	}
	must(t, c.perform(t, 1, ChangeMembers(raft.Change{Demote: []backend.HostID{3}})))
	voters := []unhurried{{c.hosts[0], map[*Job]time.Duration{}}, {c.hosts[1], map[*Job]time.Duration{}}}
	for _, v := range voters {
		v.shard.env = v
	}
	folders[3].files = files{}
	c.wipe(t, 3)
	term := c.replica(1).node.Term()
	for range 3000 {
		for i, v := range voters {
			for job, since := range v.jobs {
				if !c.replica(i+1).node.Snapshot().Thin || v.shard.host.Now-since >= 35*time.Second { // only a full snapshot is slow
					delete(v.jobs, job)
					v.distant.Background(*job)
				}
			}
		}
		c.pass(100 * time.Millisecond)
	}
	if folders[3].state != "ab" {
		t.Fatalf("after five minutes host 3 has %q", folders[3].state)
	}
	return c.replica(1).node.Term() != term
}

func TestTheFilesOfADissolvedGroupGoThoughOpenFailsAtFirst(t *testing.T) {
	c, folders := foundedOnDisk(t, true)
	f := folders[2]
	f.failing, f.failure = "Apply", errors.New("broken")
	kind := &c.hosts[1].shard.config.Kinds[0]
	open, broken := kind.Open, true
	kind.Open = func(group backend.GroupID) (StateMachine, statemachine.Stamp, error) {
		if broken {
			f.failing = "Open"
		}
		return open(group)
	}
	c.writeThrough(1, "c")
	c.await(t, "the machine is closed", func() bool { return !f.open })
	c.finish(t, c.start(1, Dissolve())).want(t, nil)
	c.await(t, "the replica is gone", func() bool { return c.replica(2) == nil })
	c.pass(2 * time.Second)
	broken = false
	c.await(t, "the files are deleted", func() bool { return f.files == files{} })
}
