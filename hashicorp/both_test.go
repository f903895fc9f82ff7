package hashicorp_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat/hashicorp"
	"github.com/afloat-raft/afloat/hashicorp/internal/either"
)

// Every scenario in this file demands the same of both libraries.

func TestAFutureHasTheResponseAndTheIndex(t *testing.T) {
	onBoth(t, func(c *cluster) {
		leader := c.found("a", "b", "c")
		f := leader.ApplyLog(raft.Log{Data: []byte("x"), Extensions: []byte("more")}, time.Minute)
		c.must(f.Error())
		if want := (line{f.Index(), leader.CurrentTerm(), "x", "more"}); f.Response() != want {
			c.Errorf("the response is %v, want %v", f.Response(), want)
		}
		if min(leader.CommitIndex(), leader.LastIndex()) < f.Index() {
			c.Errorf("after index %d: %v", f.Index(), leader.Stats())
		}
		c.must(leader.Apply(nil, 0).Error())
		c.must(leader.VerifyLeader().Error())
		c.agreeOn("first", "x", "")
		if stats := leader.Stats(); stats["state"] != "Leader" || stats["num_peers"] != "2" || stats["last_contact"] != "0" {
			c.Error(stats)
		}

		follower, later := c.all(leader)[0], time.Now().Add(electionTimeout)
		c.eventually("contact while idle", func() bool { return follower.LastContact().After(later) && follower.AppliedIndex() >= f.Index() })
		if address, id := follower.LeaderWithID(); address != leader.Address || id != leader.ID {
			c.Errorf("a follower names %s at %s", id, address)
		}
		for _, f := range []raft.Future{
			follower.Apply(nil, 0), follower.Barrier(0), follower.VerifyLeader(), follower.LeadershipTransfer(),
			follower.AddVoter("d", "d:1", 0, 0), follower.RemoveServer("a", 0, 0), follower.DemoteVoter("a", 0, 0),
		} {
			c.fails(f.Error(), raft.ErrNotLeader)
		}
		c.kill(follower)
		c.fails(follower.AddVoter("d", "d:1", 0, 0).Error(), raft.ErrRaftShutdown)
		// Under hashicorp/raft, a heartbeat that arrives during the shutdown can set the state back to Follower.
		if c.library == either.Afloat && follower.State() != raft.Shutdown {
			c.Error(follower.State())
		}
	})
}

func TestIndexesTermAndConfigurationOutlastAShutdown(t *testing.T) {
	onBoth(t, func(c *cluster) {
		s := c.found("a")
		index, term := c.write("x").Index(), s.CurrentTerm()
		c.kill(s)
		if min(s.LastIndex(), s.AppliedIndex()) < index || s.CurrentTerm() != term || len(s.GetConfiguration().Configuration().Servers) != 1 {
			c.Error(s.Stats())
		}
	})
}

func TestCommandsOfAnySizeRunInTheOrderOfTheirCalls(t *testing.T) {
	onBoth(t, func(c *cluster) {
		leader, want := c.found("a", "b", "c"), []string{"first"}
		var futures []raft.ApplyFuture
		for i := range 1500 {
			want = append(want, fmt.Sprint(i))
			padding := map[int]int{0: 300 << 10, 50: 20 << 10}[i%100]
			futures = append(futures, leader.Apply([]byte(fmt.Sprint(i)+strings.Repeat(" ", padding)), 0))
		}
		c.must(leader.Barrier(0).Error())
		if got := len(leader.fsm.read()); got != len(want) {
			c.Errorf("the barrier has ended after %d of %d commands", got, len(want))
		}
		for i, f := range futures {
			if c.must(f.Error()); f.Response().(line).Text != fmt.Sprint(i) {
				c.Fatalf("command %d got the response %v", i, f.Response())
			}
		}
		c.agreeOn(want...)
	})
}

type batchingJournal struct {
	*journal
	largest, servers *atomic.Int64
}

func (batchingJournal) Apply(*raft.Log) any { panic("Apply was called on a BatchingFSM") }

func (j batchingJournal) ApplyBatch(logs []*raft.Log) []any {
	j.largest.Store(max(j.largest.Load(), int64(len(logs))))
	responses := make([]any, len(logs))
	for i, log := range logs {
		if log.Type == raft.LogConfiguration {
			j.servers.Store(int64(len(raft.DecodeConfiguration(log.Data).Servers)))
		} else {
			responses[i] = j.journal.Apply(log)
		}
	}
	return responses
}

func TestABatchingFSMGetsBoundedBatchesAndConfigurations(t *testing.T) {
	onBoth(t, func(c *cluster) {
		var largest, servers atomic.Int64
		c.adjust = func(s *server, parts *either.Server) {
			parts.FSM, parts.Config.MaxAppendEntries = batchingJournal{s.fsm, &largest, &servers}, 8
		}
		leader := c.found("a")
		c.eventually("a batch", func() bool {
			var futures []raft.ApplyFuture
			for i := range 100 {
				futures = append(futures, leader.Apply(fmt.Append(nil, i), 0))
				leader.Barrier(0)
			}
			for i, f := range futures {
				if c.must(f.Error()); f.Response().(line).Text != fmt.Sprint(i) {
					c.Fatalf("command %d got the response %v", i, f.Response())
				}
			}
			return largest.Load() > 1
		})
		c.must(leader.AddNonvoter("b", "b:1", 0, 0).Error())
		c.eventually("the configuration", func() bool { return servers.Load() == 2 })
		if largest.Load() > 8 {
			c.Errorf("a batch had %d logs", largest.Load())
		}
	})
}

func TestEveryServerMayBootstrapAtEveryStart(t *testing.T) {
	onBoth(t, func(c *cluster) {
		config := voters("c", "a|ü", "b", "reader")
		config.Servers[3].Suffrage = raft.Nonvoter
		c.fails(c.start("reader").BootstrapCluster(config).Error(), raft.ErrNotVoter)
		var all errgroup.Group
		for _, s := range []*server{c.start("a|ü"), c.start("b"), c.start("c")} {
			c.fails(s.BootstrapCluster(voters(s.ID, s.ID)).Error())
			all.Go(func() error { return s.BootstrapCluster(config).Error() })
		}
		c.must(all.Wait())
		c.write("x")
		c.agreeOn("x")
		c.agreeOnServers(config.Servers...)
		c.fails(c.leader().BootstrapCluster(config).Error(), raft.ErrCantBootstrap)
		c.kill(c.all()...)
		for _, s := range config.Servers[:3] {
			c.fails(c.start(s.ID).BootstrapCluster(config).Error(), raft.ErrCantBootstrap)
		}
		c.agreeOn("x")
	})
}

func TestAnyOneVoterMayBootstrapAndLaterLoseItsFolder(t *testing.T) {
	t.Parallel()
	for _, ids := range [][]raft.ServerID{{"a", "b", "c"}, {"b", "c", "a"}} {
		t.Run(string(ids[0]), func(t *testing.T) {
			onBoth(t, func(c *cluster) {
				c.found(ids...)
				c.wipe(c.running[ids[0]])
				c.write("x")
				if err := c.start(ids[0]).BootstrapCluster(voters(ids...)).Error(); err != nil {
					c.fails(err, raft.ErrCantBootstrap)
				}
				c.agreeOn("first", "x")
			})
		})
	}
}

func TestServersJoinChangeTheirSuffrageAndLeave(t *testing.T) {
	onBoth(t, func(c *cluster) {
		a := c.found("a")
		b, d := c.start("b"), c.start("d")
		reader := raft.Server{ID: d.ID, Address: d.Address, Suffrage: raft.Nonvoter}
		first := a.AddVoter(b.ID, b.Address, 0, 0)
		c.must(first.Error())
		c.agreeOnServers(a.Server, b.Server)
		second := a.AddNonvoter(d.ID, d.Address, 0, 0)
		c.must(second.Error())
		c.agreeOnServers(a.Server, b.Server, reader)
		c.fails(a.AddVoter(d.ID, d.Address, first.Index(), 0).Error())
		c.fails(a.AddVoter("e", d.Address, 0, 0).Error())
		c.must(a.AddVoter(d.ID, d.Address, second.Index(), 0).Error())
		c.must(a.AddNonvoter(b.ID, b.Address, 0, 0).Error())
		c.must(a.RemoveServer("nobody", 0, 0).Error())
		c.must(a.DemoteVoter("nobody", 0, 0).Error())
		c.agreeOnServers(a.Server, b.Server, d.Server)

		c.must(a.DemoteVoter(d.ID, 0, 0).Error())
		c.agreeOnServers(a.Server, b.Server, reader)
		c.must(a.RemoveServer(d.ID, 0, 0).Error())
		c.agreeOnServers(a.Server, b.Server)
		c.write("x")
		c.must(a.AddVoter(d.ID, d.Address, 0, 0).Error())
		c.agreeOnServers(a.Server, b.Server, d.Server)
		c.agreeOn("first", "x")

		c.must(a.RemoveServer(a.ID, 0, 0).Error())
		c.eventually("the shutdown", func() bool { return a.State() == raft.Shutdown })
		c.kill(a)
		c.write("y")
		c.agreeOnServers(b.Server, d.Server)
		c.agreeOn("first", "x", "y")
	})
}

func TestAServerMovesToAnotherAddress(t *testing.T) {
	onBoth(t, func(c *cluster) {
		leader, want := c.found("a", "b", "c"), voters("a", "b", "c").Servers
		old := c.all(leader)[0]
		c.kill(old)
		moved := &want[slices.Index(want, old.Server)]
		moved.Address = "elsewhere:2"
		_, err := c.tryStart(*moved)
		c.must(err)
		c.must(leader.AddVoter(moved.ID, moved.Address, 0, 0).Error())
		c.agreeOnServers(want...)
		c.agreeOn("first")
		c.kill(leader)
		c.write("x")
		c.agreeOn("first", "x")
	})
}

// observe returns a function that waits for an observation.
func observe(c *cluster, s *server) (await func(matches func(data any) bool)) {
	ch := make(chan raft.Observation, 4096)
	if theirs, ok := s.Node.(*raft.Raft); ok {
		theirs.RegisterObserver(raft.NewObserver(ch, false, nil))
	} else {
		s.afloat().RegisterObserver(hashicorp.NewObserver(ch, false, nil))
	}
	var seen []any
	return func(matches func(any) bool) {
		c.Helper()
		c.eventually("an observation", func() bool {
			for len(ch) > 0 {
				seen = append(seen, (<-ch).Data)
			}
			return slices.ContainsFunc(seen, matches)
		})
	}
}

func is[T comparable](want T) func(any) bool {
	return func(data any) bool { got, ok := data.(T); return ok && got == want }
}

func TestObserversAndChannelsFollowPeersAndLeadership(t *testing.T) {
	onBoth(t, func(c *cluster) {
		notified := map[raft.ServerID]chan bool{}
		c.adjust = func(s *server, parts *either.Server) {
			notified[s.ID] = make(chan bool, 16)
			parts.Config.NotifyCh = notified[s.ID]
		}
		told := func(s *server, want bool) {
			c.Helper()
			for _, ch := range []<-chan bool{s.LeaderCh(), notified[s.ID]} {
				c.eventually("news of leadership", func() bool { return len(ch) > 0 && <-ch == want })
			}
		}
		leader := c.found("a", "b", "c")
		next, await := c.all(leader)[0], observe(c, leader)
		told(leader, true)

		c.cutOff(next)
		await(func(data any) bool { o, ok := data.(raft.FailedHeartbeatObservation); return ok && o.PeerID == next.ID })
		c.heal()
		await(is(raft.ResumedHeartbeatObservation{PeerID: next.ID}))
		reader := raft.Server{ID: "d", Address: "d:1", Suffrage: raft.Nonvoter}
		c.must(leader.AddNonvoter(reader.ID, reader.Address, 0, 0).Error())
		await(is(raft.PeerObservation{Peer: reader}))
		c.must(leader.RemoveServer(reader.ID, 0, 0).Error())
		await(is(raft.PeerObservation{Peer: reader, Removed: true}))

		c.write("x")
		c.agree()
		c.fails(leader.LeadershipTransferToServer(leader.ID, leader.Address).Error())
		c.must(leader.LeadershipTransferToServer(next.ID, next.Address).Error())
		told(leader, false)
		told(next, true)
		await(is(raft.Follower))
		await(is(raft.LeaderObservation{Leader: next.Address, LeaderAddr: next.Address, LeaderID: next.ID}))
		c.must(c.leader().LeadershipTransfer().Error())
		last := c.leader(next)
		told(last, true)
		c.kill(last)
		c.eventually("the end of leadership", func() bool { return len(last.LeaderCh()) > 0 && !<-last.LeaderCh() })
	})
}

func TestALeaderThatIsCutOffConfirmsNothing(t *testing.T) {
	onBoth(t, func(c *cluster) {
		old := c.found("a", "b", "c")
		c.cutOff(old)
		write := old.Apply([]byte("lost"), 0)
		c.must(c.leader(old).Apply([]byte("x"), 0).Error())
		c.fails(old.VerifyLeader().Error(), raft.ErrNotLeader, raft.ErrLeadershipLost)
		c.fails(write.Error(), raft.ErrNotLeader, raft.ErrLeadershipLost)
		c.heal()
		c.write("y")
		c.agreeOn("first", "x", "y")
	})
}

func TestSnapshotsServeRestartsAndFollowersThatAreBehind(t *testing.T) {
	onBoth(t, func(c *cluster) {
		leader := c.found("a", "b", "c")
		behind := c.all(leader)[0]
		c.kill(behind)
		want := strings.Fields("first 1 2 3 4 5 6 7 8 9 after")
		last := c.write(want[1:10]...)
		f := leader.Snapshot()
		c.must(f.Error())
		meta, state, err := f.Open()
		c.must(err)
		defer state.Close()
		var copied journal
		if c.must(copied.Restore(state)); len(copied.lines) != 10 || meta.Index < last.Index() || len(meta.Configuration.Servers) != 3 {
			c.Errorf("the snapshot %+v has %v", meta, copied.lines)
		}
		c.write("after")
		c.start(behind.ID)
		c.agreeOn(want...)
		c.kill(leader)
		if restarted := c.start(leader.ID); len(restarted.fsm.read()) < 10 {
			c.Error("NewRaft has returned before the snapshot was restored")
		}
		c.agreeOn(want...)
	})
}

func TestSnapshotsFollowTheReloadedThreshold(t *testing.T) {
	onBoth(t, func(c *cluster) {
		c.adjust = func(_ *server, parts *either.Server) { parts.Config.SnapshotInterval = 20 * time.Millisecond }
		leader := c.found("a")
		config := leader.ReloadableConfig()
		config.SnapshotThreshold = 5
		c.must(leader.ReloadConfig(config))
		c.fails(leader.ReloadConfig(raft.ReloadableConfig{}))
		c.write(slices.Repeat([]string{strings.Repeat(" ", 100<<10)}, 6)...)
		c.eventually("a snapshot", func() bool { return leader.Stats()["last_snapshot_term"] != "0" })
	})
}

func TestAnFSMThatRecoversByItselfGetsOnlyTheLogAfterItsSnapshot(t *testing.T) {
	onBoth(t, func(c *cluster) {
		leader := c.found("a")
		c.must(leader.Snapshot().Error())
		kept := leader.fsm.read()
		c.write("x")
		c.kill(leader)
		c.adjust = func(s *server, parts *either.Server) { s.fsm.lines, parts.Config.NoSnapshotRestoreOnStart = kept, true }
		restarted := c.start("a")
		if c.agreeOn("first", "x"); restarted.fsm.restores != 0 {
			c.Error("the FSM was restored")
		}
	})
}

func backupOf(lines ...line) (*raft.SnapshotMeta, io.Reader) {
	state, _ := json.Marshal(lines)
	state = append(bytes.Repeat([]byte{' '}, 3<<20), state...)
	return &raft.SnapshotMeta{Version: 1, Index: lines[len(lines)-1].Index, Size: int64(len(state))}, bytes.NewReader(state)
}

func TestRestoreReplacesTheStateEverywhereAndIndexesRiseAboveIt(t *testing.T) {
	onBoth(t, func(c *cluster) {
		leader := c.found("a", "b", "c")
		meta, state := backupOf(line{Index: 9000, Text: "backup"})
		c.fails(leader.Restore(meta, io.LimitReader(state, 2<<20), 0))
		c.agreeOn("first")
		meta, state = backupOf(line{Index: 9000, Text: "backup"})
		c.must(leader.Restore(meta, state, 0))
		c.write("x")
		c.agreeOn("backup", "x")
		c.must(leader.Snapshot().Error())
		c.kill(c.all()...)
		for _, id := range []raft.ServerID{"a", "b", "c"} {
			c.start(id)
		}
		c.write("y")
		c.agreeOn("backup", "x", "y")
	})
}

// writers keep writing to whichever server says that it leads, several commands at a time.
type writers struct {
	acknowledged atomic.Int64
	stopped      atomic.Bool
	running      sync.WaitGroup
	futures      sync.Map // text to raft.ApplyFuture
}

func startWriters(c *cluster) *writers {
	w := &writers{}
	c.Cleanup(w.stop)
	for client := range 4 {
		w.running.Go(func() {
			for n := 0; !w.stopped.Load(); time.Sleep(5 * time.Millisecond) {
				for _, s := range c.all() {
					var f raft.ApplyFuture
					for i := 0; i < 3 && s.State() == raft.Leader; i, n = i+1, n+1 {
						text := fmt.Sprintf("%d-%08d", client, n)
						f = s.Apply([]byte(text), 0)
						w.futures.Store(text, f)
					}
					if f != nil && f.Error() == nil {
						w.acknowledged.Add(1)
					}
				}
			}
		})
	}
	return w
}

func (w *writers) stop() {
	w.stopped.Store(true)
	w.running.Wait()
}

func (w *writers) progress(c *cluster) {
	c.Helper()
	want := w.acknowledged.Load() + 20
	c.eventually("more writes", func() bool { return w.acknowledged.Load() >= want })
}

// check holds the journal against every future.
func (w *writers) check(c *cluster) {
	c.Helper()
	w.stop()
	c.agree()
	applied, latest := map[string]line{}, map[byte]string{}
	for _, l := range c.leader().fsm.read() {
		if l.Text <= latest[l.Text[0]] {
			c.Fatalf("%s has run after %s", l.Text, latest[l.Text[0]])
		}
		applied[l.Text], latest[l.Text[0]] = l, l.Text
	}
	for text, value := range w.futures.Range {
		f := value.(raft.ApplyFuture)
		switch l, ran := applied[text.(string)]; f.Error() {
		case nil:
			if f.Response() != l || f.Index() != l.Index {
				c.Fatalf("%s was acknowledged with %v, but the journal has %v", text, f.Response(), l)
			}
		case raft.ErrNotLeader, raft.ErrLeadershipTransferInProgress:
			if ran {
				c.Fatalf("%s has run, after %v", text, f.Error())
			}
		case raft.ErrLeadershipLost, raft.ErrRaftShutdown:
		default:
			c.Fatal(text, f.Error())
		}
	}
}

func TestKillsAndPartitionsUnderLoadLoseAndRepeatNothing(t *testing.T) {
	onBoth(t, func(c *cluster) {
		// With that buffer, hashicorp/raft leaves some futures open for ever when it shuts down.
		c.adjust = func(_ *server, parts *either.Server) { parts.Config.BatchApplyCh = false }
		c.found("a", "b", "c")
		w := startWriters(c)
		for range 2 {
			w.progress(c)
			victim := c.leader()
			c.cutOff(victim)
			w.progress(c)
			c.heal()
			w.progress(c)
			c.leader().LeadershipTransfer().Error() // It may fail, if it picks a server that is still behind.
			w.progress(c)
			victim = c.leader()
			c.must(victim.Snapshot().Error())
			c.kill(victim)
			w.progress(c)
			c.start(victim.ID)
		}
		w.check(c)
	})
}

var errFSM = errors.New("the FSM has failed")

// failingJournal also is a raft.ConfigurationStore.
type failingJournal struct {
	*journal
	servers *atomic.Int64
}

func (failingJournal) Apply(*raft.Log) any                 { panic(errFSM) }
func (failingJournal) Snapshot() (raft.FSMSnapshot, error) { return nil, errFSM }
func (failingJournal) Restore(io.ReadCloser) error         { return errFSM }
func (j failingJournal) StoreConfiguration(_ uint64, c raft.Configuration) {
	j.servers.Store(int64(len(c.Servers)))
}

func (c *cluster) failFSMs() (servers *atomic.Int64) {
	servers = new(atomic.Int64)
	c.adjust = func(s *server, parts *either.Server) { parts.FSM = failingJournal{s.fsm, servers} }
	return servers
}

func TestTheErrorsOfAnFSMReachTheCaller(t *testing.T) {
	onBoth(t, func(c *cluster) {
		servers := c.failFSMs()
		c.must(c.start("a").BootstrapCluster(voters("a")).Error())
		c.eventually("the configuration", func() bool { return servers.Load() == 1 })
		if err := c.leader().Snapshot().Error(); err == nil || !strings.Contains(err.Error(), errFSM.Error()) {
			c.Errorf("the snapshot: %v", err)
		}
		c.kill(c.leader())
		c.adjust = nil
		c.start("a")
		c.write("x")
		c.must(c.leader().Snapshot().Error())
		c.kill(c.leader())
		c.failFSMs()
		_, err := c.tryStart(named("a"))
		c.fails(err)
	})
}
