package hashicorp_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/hashicorp"
	"github.com/afloat-raft/afloat/hashicorp/internal/either"
)

// The scenarios in this file show where the adapter differs from hashicorp/raft.

func (c *cluster) store(id raft.ServerID) afloat.Config {
	return afloat.Config{Dir: either.StoreDir(c.folder(id))}
}

func (c *cluster) wipe(s *server) {
	c.kill(s)
	if c.library == either.Afloat {
		c.must(afloat.ForgetMark(c.store(s.ID)))
	}
	c.must(os.RemoveAll(c.folder(s.ID)))
}

func TestIDsWithOneHashAreNeverMembersTogether(t *testing.T) {
	const one, twin = "8yn0iYCKYHlIj4-BwPqk", "GReLUrM4wMqfg9yzV3KQ"
	c := onAfloat(t)
	leader := c.start("a")
	c.fails(leader.BootstrapCluster(voters("a", one, twin)).Error())
	c.must(leader.BootstrapCluster(voters("a")).Error())
	c.write("x")
	stranger, err := c.tryStart(raft.Server{ID: twin, Address: "there:1"})
	c.must(err)
	c.must(leader.AddNonvoter(one, "there:1", 0, 0).Error())
	if err := leader.AddVoter(twin, "elsewhere:1", 0, 0).Error(); err == nil || !strings.Contains(err.Error(), "same hash") {
		t.Errorf("adding the twin: %v", err)
	}
	c.must(leader.RemoveServer(twin, 0, 0).Error())
	c.agreeOnServers(leader.Server, raft.Server{ID: one, Address: "there:1", Suffrage: raft.Nonvoter})
	if c.logs("it is meant for server"); stranger.LastIndex() != 0 {
		t.Error("the twin was sent the log")
	}
}

func TestAVoterThatIsAddedBeforeItRunsIsStagedAndLaterPromoted(t *testing.T) {
	c := onAfloat(t)
	leader := c.found("a", "b", "c")
	c.fails(leader.AddVoter("d", "d:1", 0, 0).Error())
	c.agreeOnServers(append(voters("a", "b", "c").Servers, raft.Server{ID: "d", Address: "d:1", Suffrage: raft.Staging})...)
	c.must(leader.LeadershipTransfer().Error())
	c.start("d")
	c.agreeOnServers(voters("a", "b", "c", "d").Servers...)
}

func TestDifferentBootstrapsFoundNothing(t *testing.T) {
	c := onAfloat(t)
	a, b := c.start("a"), c.start("b")
	c.cutOff(a)
	c.start("c")
	c.must(a.BootstrapCluster(voters("a", "b")).Error())
	c.must(b.BootstrapCluster(voters("a", "b", "c")).Error())
	c.heal()
	if c.logs("has another configuration"); a.LastIndex()+b.LastIndex() != 0 {
		t.Fatal("a cluster was founded")
	}
	c.kill(a)
	if has, err := hashicorp.HasExistingState(c.store("a")); has || err != nil {
		t.Fatal(has, err)
	}
	c.start("a")
	c.write("x")
	c.agreeOn("x")
}

func TestAFirstServerThatLosesItsFolderAndBootstrapsAloneRejoinsUnaccepted(t *testing.T) {
	c := onAfloat(t)
	first := c.found("a")
	for _, s := range []*server{c.start("b"), c.start("c")} {
		c.must(first.AddVoter(s.ID, s.Address, 0, 0).Error())
	}
	c.agreeOnServers(voters("a", "b", "c").Servers...)
	for _, id := range []raft.ServerID{"a", "b"} { // The second replays the record in which it was staging.
		c.wipe(c.running[id])
		c.leader()
		s := c.start(id)
		s.BootstrapCluster(voters(id))
		c.agreeOn("first")
		c.must(c.leader().AddVoter(s.ID, s.Address, 0, 0).Error())
		c.eventually("a vote", func() bool { return s.Stats()["standing"] == "proven" })
		if status, err := s.afloat().Host().Status(t.Context()); err != nil || status.Accepted {
			t.Fatalf("the empty folder of %s was accepted: %v", id, err)
		}
		c.must(s.afloat().Host().Accept(t.Context()))
	}
}

func TestAfterARebootASoleVoterWaitsUnlessDisksAreTrusted(t *testing.T) {
	c := onAfloat(t)
	reboot := func() *server {
		c.kill(c.all()...)
		c.must(afloat.ForgetMark(c.store("a")))
		if has, err := hashicorp.HasExistingState(c.store("a")); !has || err != nil {
			t.Fatal(has, err)
		}
		return c.start("a")
	}
	c.must(c.found("a").Snapshot().Error())
	s := reboot()
	if standing := s.Stats()["standing"]; standing != "unproven" {
		t.Fatal(standing)
	}
	c.fails(s.Apply(nil, 0).Error(), raft.ErrNotLeader)
	c.must(s.afloat().Host().Vouch(t.Context()))
	c.agreeOn("first")
	c.adjust = func(_ *server, parts *either.Server) { parts.Options.Host.TrustDisk = true }
	reboot()
	c.agreeOn("first")
}

func TestASurvivorRecoversAndGrowsAgain(t *testing.T) {
	c := onAfloat(t)
	survivor := c.all(c.found("a", "b", "c"))[0]
	c.kill(c.all(survivor)...)
	c.eventually("no leader", func() bool { return survivor.Leader() == "" })
	c.must(survivor.afloat().Group().Recover(t.Context()))
	c.write("x")
	d := c.start("d")
	c.must(survivor.AddVoter(d.ID, d.Address, 0, 0).Error())
	c.agreeOnServers(survivor.Server, d.Server)
	c.agreeOn("first", "x")
}

func TestARestoreThatLosesItsLeaderChangesNothing(t *testing.T) {
	c := onAfloat(t)
	leader := c.found("a", "b", "c")
	meta, state := backupOf(line{Index: 9000, Text: "backup"})
	from, to := io.Pipe()
	ended := make(chan error)
	go func() {
		err := leader.Restore(meta, from, 0)
		from.Close()
		ended <- err
	}()
	_, err := io.CopyN(to, state, 2<<20)
	c.must(err)
	c.fails(leader.Snapshot().Error())
	c.must(leader.LeadershipTransfer().Error())
	c.must(c.leader(leader).LeadershipTransferToServer(leader.ID, leader.Address).Error())
	c.write("x")
	io.Copy(to, state)
	to.Close()
	c.fails(<-ended, raft.ErrNotLeader)
	c.agreeOn("first", "x")
	c.must(leader.Snapshot().Error())
}

func TestAStuckFSMEndsInEnqueueTimeoutsAndTheRestRunInOrder(t *testing.T) {
	c := onAfloat(t)
	leader, want := c.found("a"), []string{"first"}
	var futures []raft.ApplyFuture
	leader.fsm.mu.Lock()
	for i := range 4097 {
		futures = append(futures, leader.Apply(fmt.Append(nil, i), electionTimeout))
	}
	leader.fsm.mu.Unlock()
	c.must(futures[4094].Error()) // The leader's own commands take turns, so they hold one place at most.
	c.fails(futures[4096].Error(), raft.ErrEnqueueTimeout)
	for i, f := range futures {
		if f.Error() != raft.ErrEnqueueTimeout {
			c.must(f.Error())
			want = append(want, fmt.Sprint(i))
		}
	}
	c.agreeOn(want...)
}

func TestBadInputIsRefusedAndTheServerGoesOn(t *testing.T) {
	c := onAfloat(t)
	leader := c.found("a")
	largest := []byte("x" + strings.Repeat(" ", hashicorp.MaxCommandBytes-1))
	if err := leader.Apply(append(largest, ' '), 0).Error(); !errors.Is(err, afloat.ErrInvalid) {
		t.Error(err)
	}
	c.must(leader.Apply(largest, 0).Error())
	for _, s := range []raft.Server{{ID: "b"}, {Address: "b:1"}, {ID: "b", Address: "b|1"}, named("\xff"), named(raft.ServerID(strings.Repeat("b", 200)))} {
		c.fails(leader.AddVoter(s.ID, s.Address, 0, 0).Error())
	}
	c.fails(leader.RemoveServer("a", 0, 0).Error())
	c.fails(leader.DemoteVoter("a", 0, 0).Error())
	c.fails(leader.LeadershipTransfer().Error())
	c.agreeOn("first", "x")

	c.kill(leader)
	c.adjust = func(_ *server, parts *either.Server) { parts.Dir = c.folder("a") }
	if _, err := c.tryStart(named("b")); !errors.Is(err, afloat.ErrWrongStore) {
		t.Errorf("another id on the same folder: %v", err)
	}
}

func TestABlockedObserverHoldsUpNoWrite(t *testing.T) {
	c := onAfloat(t)
	s, unread := c.start("a"), make(chan raft.Observation)
	blocking := hashicorp.NewObserver(unread, true, nil)
	dropping := hashicorp.NewObserver(make(chan raft.Observation), false, func(o *raft.Observation) bool { return o.Data == raft.Leader })
	s.afloat().RegisterObserver(blocking)
	s.afloat().RegisterObserver(dropping)
	c.must(s.BootstrapCluster(voters("a")).Error())
	c.write("x")
	s.afloat().DeregisterObserver(blocking)
	close(unread)
	if c.kill(s); dropping.GetNumDropped() != 1 || blocking.GetNumObserved() != 0 {
		t.Error(dropping.GetNumDropped(), blocking.GetNumObserved())
	}
}

func TestABootstrapThatIsCutShortIsRepeated(t *testing.T) {
	t.Parallel()
	for step, reached := range map[string]func(*hashicorp.Raft) bool{
		"cluster": func(r *hashicorp.Raft) bool { return r.Host().ClusterID() != 0 },
		"replica": func(r *hashicorp.Raft) bool { return r.Stats()["standing"] != "" },
		"entry":   func(r *hashicorp.Raft) bool { return r.LastIndex() > 1 },
	} {
		t.Run(step, func(t *testing.T) {
			c, config := onAfloat(t), voters("a", "b", "c")
			begin := func() {
				for _, s := range config.Servers {
					c.start(s.ID).BootstrapCluster(config)
				}
			}
			begin()
			for deadline := time.Now().Add(time.Minute); !reached(c.all()[0].afloat()); time.Sleep(50 * time.Microsecond) {
				if time.Now().After(deadline) {
					t.Fatal("the bootstrap does not get so far")
				}
			}
			c.kill(c.all()...)
			begin()
			c.write("x")
			c.agreeOn("x")
		})
	}
}

func TestARemovedServerCannotBootstrapAgain(t *testing.T) {
	c := onAfloat(t)
	leader := c.found("a", "b", "c")
	removed := c.all(leader)[0]
	c.must(leader.RemoveServer(removed.ID, 0, 0).Error())
	c.eventually("the removal", func() bool { return removed.LastIndex() == 0 && removed.Leader() == "" })
	c.kill(removed)
	again := c.start(removed.ID)
	c.fails(again.BootstrapCluster(voters(again.ID)).Error(), raft.ErrCantBootstrap)
	c.must(leader.AddVoter(again.ID, again.Address, 0, 0).Error())
	c.agreeOn("first")
}

func TestAServerOnAnOldCopyOfItsFolderCatchesUp(t *testing.T) {
	c := onAfloat(t)
	s, copied := c.all(c.found("a", "b", "c"))[0], t.TempDir()
	c.must(s.Snapshot().Error())
	c.kill(s)
	c.must(os.CopyFS(copied, os.DirFS(c.folder(s.ID))))
	s = c.start(s.ID)
	c.write("x")
	c.agree()
	c.kill(s)
	c.must(os.RemoveAll(c.folder(s.ID)))
	c.must(os.CopyFS(c.folder(s.ID), os.DirFS(copied)))
	c.start(s.ID)
	c.agreeOn("first", "x")
}

func TestAPanicOfTheFSMEndsTheProcess(t *testing.T) {
	const childDir = "AFLOAT_PANIC_IN"
	c := onAfloat(t)
	if dir := os.Getenv(childDir); dir != "" {
		c.dir = dir
		c.failFSMs()
		c.found("a")
		return
	}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), childDir+"="+c.dir, "TMPDIR="+c.dir)
	if out, err := child.CombinedOutput(); err == nil || !strings.HasPrefix(string(out), "panic: "+errFSM.Error()) {
		t.Errorf("%v: %s", err, out)
	}
}

func TestWithAnAnchorABareMajorityServesAfterPlannedReboots(t *testing.T) {
	anchor := afloattest.RuntimeDir(t) // another file system than the stores'
	c := onAfloat(t)
	c.adjust = func(_ *server, parts *either.Server) { parts.Options.Host.AnchorDir = anchor }
	c.found("a", "b", "c")
	c.kill(c.all()...)
	for _, id := range []raft.ServerID{"a", "b"} {
		c.must(afloat.ForgetMark(c.store(id)))
		if has, err := hashicorp.HasExistingState(c.store(id)); !has || err != nil {
			t.Fatal(has, err)
		}
		c.start(id)
	}
	c.agreeOn("first")
}

func TestWithAnAnchorAnImportThatIsLeftSetDoesNotBringTheOldStateBack(t *testing.T) {
	old, anchor := newCluster(t, either.Bolt), afloattest.RuntimeDir(t)
	old.kill(old.found("a"))
	c := old.successor()
	imports := c.adjust
	c.adjust = func(s *server, parts *either.Server) { imports(s, parts); parts.Options.Host.AnchorDir = anchor }
	s := c.start("a")
	c.write("x")
	c.kill(s)
	c.must(os.RemoveAll(c.folder("a")))
	c.start("a")
	c.logs("its anchor shows that it has been in a cluster")
}

func TestANewLeaderWritesNothingBehindTheProgramsFirstCommand(t *testing.T) {
	c := onAfloat(t)
	c.found("a", "b", "c")
	c.agreeOnServers(voters("a", "b", "c").Servers...)
	c.must(c.leader().DemoteVoter("nobody", 0, 0).Error()) // The first leader has then recorded the servers.
	from := c.leader()
	to := c.all(from)[0]
	moved := from.LeadershipTransferToServer(to.ID, to.Address)
	for deadline := time.After(time.Minute); ; {
		select {
		case <-deadline:
			t.Fatal("no change of leader: ", moved.Error())
		case leads := <-to.LeaderCh():
			if !leads {
				continue
			}
		}
		break
	}
	first := to.Apply([]byte("x"), 0)
	c.must(first.Error())
	follower, later := c.all(to)[0], time.Now().Add(electionTimeout/4)
	c.eventually("a later heartbeat", func() bool { return follower.LastContact().After(later) })
	if to.CommitIndex() != first.Index() {
		t.Errorf("the last command has index %d, and CommitIndex is %d", first.Index(), to.CommitIndex())
	}
}

// hastyStream leaves a deadline that has passed on each connection.
type hastyStream struct{ raft.StreamLayer }

func (s hastyStream) Dial(to raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	conn, err := s.StreamLayer.Dial(to, timeout)
	if err == nil {
		err = conn.SetDeadline(time.Now())
	}
	return conn, err
}

func TestADeadlineThatTheStreamLayerLeavesHasNoEffect(t *testing.T) {
	c := onAfloat(t)
	c.adjust = func(_ *server, parts *either.Server) { parts.Stream = hastyStream{parts.Stream} }
	c.found("a", "b")
}
