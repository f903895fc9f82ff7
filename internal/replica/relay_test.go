package replica

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// begin starts a task, and takes it as far as it goes while time stands still.
func (c *trio) begin(host int, task Task) *call {
	defer c.settle()
	return c.start(host, task)
}

func (c *trio) perform(t *testing.T, host int, task Task) error {
	t.Helper()
	return c.finish(t, c.begin(host, task)).err
}

// roles returns the roles of a host's members as text, such as "1 voter, 2 learner, ".
func (c *trio) roles(host int) (text string) {
	for _, m := range c.replica(host).node.Members() {
		text += fmt.Sprintf("%d %v, ", m.Host, m.Role)
	}
	return text
}

func hosts(ids ...backend.HostID) []backend.HostID { return ids }

const allVote, thirdLearns = "1 voter, 2 voter, 3 voter, ", "1 voter, 2 voter, 3 learner, "

var demoteThird, promoteThird = raft.Change{Demote: hosts(3)}, raft.Change{Promote: hosts(3)}

func TestEachKindOfChangeThroughAFollowerEndsOnlyOnceItIsCommitted(t *testing.T) {
	c := newTrio(t)
	for _, step := range []struct {
		change raft.Change
		roles  string
	}{
		{demoteThird, thirdLearns},
		{promoteThird, allVote},
		{raft.Change{Remove: hosts(3)}, "1 voter, 2 voter, "},
		{raft.Change{Add: hosts(3), Addresses: map[backend.HostID]string{2: "two", 3: "three"}}, thirdLearns},
	} {
		c.holdOnly(raft.MsgAppendReply)
		e := c.begin(2, ChangeMembers(step.change))
		if c.pass(300 * time.Millisecond); e.ended {
			t.Fatalf("%+v ended with %v before it was committed", step.change, e.err)
		}
		c.hold = nil
		if c.await(t, "the change ends", func() bool { return e.ended }); e.err != nil || c.roles(1) != step.roles {
			t.Fatalf("%+v ended with %v, and the members %s", step.change, e.err, c.roles(1))
		}
	}
	if m := c.replica(1).node.Members(); m[1].Address != "two" || m[2].Address != "three" {
		t.Fatalf("the members are %+v", m)
	}
}

func TestALevelIsRaisedThroughAFollowerInThePartThatWasAskedFor(t *testing.T) {
	c, to := newTrio(t), backend.Level{Protocol: 2, App: 1}
	if err := c.perform(t, 2, Upgrade(to)); err != nil || c.replica(1).node.Levels().Active != to {
		t.Fatalf("it ended with %v, at %+v", err, c.replica(1).node.Levels())
	}
	unsupported := c.begin(2, Upgrade(backend.Level{Protocol: 2, App: 2}))
	if c.pass(time.Second); unsupported.ended && unsupported.err == nil {
		t.Fatal("a raise that no voter supports has succeeded")
	}
}

// Earlier builds pass on any level. A proposal would stay pending, and the first host of the next rollout would pin it.
func TestALeaderRefusesALevelThatTheFollowerWhichAsksDoesNotSupport(t *testing.T) {
	c, to := newTrio(t), backend.Level{Protocol: 2, App: 2}
	unchecked := c.begin(2, Task{encoded: encodeLevelChange(to), step: func(r *replica, _ bool) (raft.Progress, error) { return raft.Waiting, r.notLeader() }})
	c.pass(time.Second)
	if levels := c.replica(1).node.Levels(); !errors.Is(unchecked.err, ErrInvalid) || levels.Pending != levels.Active {
		t.Fatalf("it has come to %v, and the levels are %+v", unchecked.err, levels)
	}
}

func TestALeadersRefusalOfAChangeReachesTheFollowerAsItIs(t *testing.T) {
	c := newTrio(t)
	for want, change := range map[error]raft.Change{ErrLevel: {Remove: hosts(1, 3)}, ErrInvalid: {Promote: hosts(9)}} {
		direct, relayed := c.perform(t, 1, ChangeMembers(change)), c.perform(t, 2, ChangeMembers(change))
		if !errors.Is(relayed, want) || !errors.Is(relayed, ErrNotApplied) || relayed.Error() != direct.Error() {
			t.Errorf("the leader says %q, and the follower %q", direct, relayed)
		}
	}
}

func TestARepeatedRequestForAChangeDoesNotUndoALaterChange(t *testing.T) {
	for _, newTerm := range []bool{false, true} {
		c := newTrio(t)
		var requests []raft.Message
		c.hold = func(m *raft.Message) bool {
			if m.Type == raft.MsgChange {
				requests = append(requests, *m)
			}
			return false
		}
		err := c.perform(t, 2, ChangeMembers(demoteThird))
		c.hold = nil
		if err = errors.Join(err, c.perform(t, 1, ChangeMembers(promoteThird))); err != nil {
			t.Fatal(err)
		}
		if newTerm {
			c.transfer(t, 1, 3)
			if c.deliver(requests...); c.roles(1) != allVote {
				t.Fatalf("a former leader has made the members %s", c.roles(1))
			}
			c.transfer(t, 3, 1)
			c.writeThrough(2, "other") // for which the leader forgets the attempts of its earlier term
		}
		for _, m := range requests {
			if c.deliver(m); c.roles(1) != allVote {
				t.Fatalf("the members are %s (in a new term: %v)", c.roles(1), newTerm)
			}
		}
	}
}

func TestAnAnswerEndsOnlyTheChangeThatItNames(t *testing.T) {
	c := newTrio(t)
	c.holdOnly(raft.MsgChangeReply)
	demotion := c.begin(2, ChangeMembers(demoteThird))
	needless := c.begin(2, ChangeMembers(raft.Change{Add: hosts(1)}))
	done := c.held[1]
	toEarlierBoot, toNothing := done, done
	toEarlierBoot.Token, toEarlierBoot.LogTerm = c.held[0].Token, c.replica(2).boot-1
	toNothing.Token = 0
	c.deliver(toEarlierBoot, done, done, c.held[0], toNothing)
	if demotion.ended || !needless.ended || needless.err != nil {
		t.Fatalf("the changes have come to %+v and %+v", *demotion, *needless)
	}
}

func TestAChangeThatIsGivenUpIsDeniedOnlyIfNoLeaderCanHaveTakenAStep(t *testing.T) {
	for name, end := range map[string]func(*trio){
		"its request is unanswered": func(c *trio) { c.hosts[1].shard.Stop() },
		"a step was taken": func(c *trio) {
			c.deliver(c.held[0])
			c.hosts[1].shard.Stop()
		},
		"its repetition is refused": func(c *trio) {
			c.await(t, "it is repeated", func() bool { return len(c.held) == 2 })
			c.held[1].Index, c.held[1].Commit, c.held[1].Data = 0, 2, []byte("invalid")
			c.deliver(c.held[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t)
			c.holdOnly(raft.MsgChangeReply)
			e := c.begin(2, ChangeMembers(demoteThird))
			end(c)
			(&answer{err: e.err}).wantUnknown(t)
		})
	}
	c := newTrio(t)
	c.hold = func(*raft.Message) bool { return true }
	c.await(t, "host 2 gives its leader up", func() bool { return c.replica(2).leader == 0 })
	if err := c.perform(t, 2, ChangeMembers(demoteThird)); !errors.Is(err, ErrUnavailable) || !errors.Is(err, ErrNotApplied) {
		t.Fatalf("a change that never left ended with %v", err)
	}
}

func TestAChangeThroughAFollowerGoesOnUnderTheNextLeaderUnlessItsCallerHasGone(t *testing.T) {
	for cancelled, want := range map[error]string{nil: "1 learner, 2 voter, 3 voter, ", context.Canceled: allVote} {
		c := newTrio(t)
		c.holdOnly(raft.MsgChange)
		var e call
		var now error
		c.hosts[1].shard.Run(1, ChangeMembers(raft.Change{Demote: hosts(1)}), func() error { return now }, e.done)
		c.settle()
		now = cancelled
		c.transfer(t, 1, 3)
		c.hold = nil
		if c.pass(2 * time.Second); !e.ended || (e.err == nil) != (cancelled == nil) || c.roles(3) != want {
			t.Fatalf("it has come to %+v, and the members are %s", e, c.roles(3))
		}
	}
}

// The replica is not advanced between the two terms, as when one round brings the news of both.
func TestATaskDoesNotTakeItsLeadersNextTermForTheOneThatItBeganIn(t *testing.T) {
	for name, task := range map[string]Task{
		"a confirmation": ConfirmLeadership(new(atomic.Uint64)), "a checksum": StartChecksum(new(atomic.Uint64)), "a dissolution": Dissolve(),
	} {
		c := newTrio(t)
		c.hold = func(m *raft.Message) bool { return m.From == 1 }
		e, r := c.begin(1, task), c.replica(1)
		waiting := r.tasks
		r.tasks = nil
		c.await(t, "another host leads", func() bool { return r.leader > 1 })
		c.hold = nil
		c.pass(time.Second)
		c.transfer(t, int(r.leader), 1)
		r.tasks = waiting
		r.shard.touch(r)
		if c.pass(time.Second); !e.ended || e.err == nil {
			t.Errorf("%s that no follower heard of has come to %+v", name, *e)
		}
	}
}

// Host 1 still believes that it leads, and that host 4 is no member, which is what it is asked for.
func TestADeposedLeaderDoesNotReportAChangeAsDoneThatItsSuccessorHasUndone(t *testing.T) {
	g := newStrainedAmong(t, 4)
	errPending := errors.New("it has no answer yet")
	change := func(through int, c raft.Change) *error {
		outcome := errPending
		g.hosts[through-1].shard.Run(1, ChangeMembers(c), func() error { return nil }, func(err error) { outcome = err })
		g.pass(timeout / 10)
		return &outcome
	}
	g.lose = func(m *raft.Message) bool { return m.From == 1 || m.To == 1 }
	g.hosts[1].shard.PeerDown(1)
	g.hosts[2].shard.PeerDown(1)
	g.pass(timeout / 5)
	if err := *change(2, raft.Change{Add: hosts(4)}); err != nil || !g.node(1).Leads() {
		t.Fatalf("the setup failed: %v", err)
	}
	if err := *change(1, raft.Change{Remove: hosts(4)}); err == nil {
		t.Error("host 4 is a member, and its removal has succeeded")
	}
}

// Host 1 still believes that it leads, and so does its learner. Neither knows that host 5 has become a voter.
func TestNoTaskIsDecidedByWhatADeposedLeaderBelieves(t *testing.T) {
	for name, test := range map[string]struct {
		through int
		task    Task
	}{
		"it is to lead":                     {1, Transfer(1)},
		"its follower wants it to lead":     {4, Transfer(1)},
		"the new voter is to lead":          {1, Transfer(5)},
		"its follower removes the newcomer": {4, ChangeMembers(raft.Change{Remove: hosts(5)})},
		"its follower demotes the newcomer": {4, ChangeMembers(raft.Change{Demote: hosts(5)})},
	} {
		t.Run(name, func(t *testing.T) {
			g := newStrainedAmong(t, 5)
			run := func(through int, task Task, wait time.Duration) error {
				outcome := errors.New("it has no answer yet")
				g.hosts[through-1].shard.Run(1, task, func() error { return nil }, func(err error) { outcome = err })
				g.pass(wait)
				return outcome
			}
			must(t, run(1, ChangeMembers(raft.Change{Add: hosts(4)}), timeout))
			g.lose = func(m *raft.Message) bool { return (m.From == 1 || m.From == 4) != (m.To == 1 || m.To == 4) }
			g.hosts[1].shard.PeerDown(1)
			g.hosts[2].shard.PeerDown(1)
			g.pass(timeout / 5)
			must(t, run(2, ChangeMembers(raft.Change{Add: hosts(5)}), timeout/10))
			_ = run(2, ChangeMembers(raft.Change{Promote: hosts(5)}), timeout*3/10)
			if m, _ := g.node(2).Members().Find(5); m.Role != backend.Voter || !g.node(2).MembersCommitted() || !g.node(1).Leads() || g.node(4).Leader() != 1 {
				t.Fatalf("the setup failed: %+v", g.node(2).Members())
			}
			if err := run(test.through, test.task, timeout/10); err == nil || errors.Is(err, ErrInvalid) {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}

// A leader learns what a follower supports from its replies, and the request may come first.
func TestALeaderDoesNotRefuseALevelForWhatItHasNotYetHeardOfTheFollower(t *testing.T) {
	for name, before := range map[string]uint16{"it was on an older release": 1, "it has not answered this leader yet": 2} {
		t.Run(name, func(t *testing.T) {
			c, to := newTrio(t), backend.Level{Protocol: 2, App: 1}
			c.hosts[1].shard.config.Protocol = before
			c.crash(t, 2)
			c.pass(time.Second)
			c.hold = func(m *raft.Message) bool { return m.From == 2 && m.Type != raft.MsgChange }
			if c.hosts[1].shard.config.Protocol = 2; before == 1 {
				c.crash(t, 2)
			} else if err := c.perform(t, 1, Transfer(3)); err != nil {
				t.Fatal(err)
			}
			raise := c.start(2, Upgrade(to))
			c.pass(800 * time.Millisecond)
			c.hold = nil
			if err := c.finish(t, raise).err; err != nil {
				t.Fatal(err)
			}
		})
	}
}
