package replica

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/statemachine"
)

// wantRefused has a host try to recover the group, which must change nothing.
func (c *trio) wantRefused(t *testing.T, host int, reason string) {
	t.Helper()
	r := c.replica(host)
	before, recovery := r.node.Incarnation(), c.finish(t, c.start(host, Recover(5, time.Time{})))
	if recovery.want(t, ErrInvalid); !strings.Contains(recovery.err.Error(), reason) || r.stopped() != nil || r.node.Incarnation() != before {
		t.Fatalf("the recovery gives %v, and the replica is %+v", recovery.err, r.status())
	}
}

func TestNoGroupIsRecoveredWhileAMajorityAnswers(t *testing.T) {
	c := newTrio(t)
	c.hold = func(m *raft.Message) bool { return m.From == 1 || m.To == 1 || m.Type == raft.MsgPreVote }
	c.pass(3 * time.Second)
	c.wantRefused(t, 2, "majority")

	lost := 0
	c.hold = func(m *raft.Message) bool {
		if m.Type == raft.MsgProbeReply && m.From == 3 {
			lost++
			return lost < 8
		}
		return m.From == 1 || m.To == 1 || m.Type == raft.MsgPreVote
	}
	c.wantRefused(t, 2, "majority")
}

// By its own log, the voters are host 3 and host 1 itself, which is stale. But hosts 2 and 3 could elect a leader.
func TestNoGroupIsRecoveredWhileAMajorityAnswersThatLacksTheSurvivorsLastEntries(t *testing.T) {
	c := newTrio(t)
	c.hold = func(m *raft.Message) bool { return len(m.Entries) > 0 || m.Type == raft.MsgPreVote }
	c.start(1, ChangeMembers(raft.Change{Remove: []backend.HostID{2}}))
	c.await(t, "host 1 has appended the change", func() bool { return !c.replica(1).node.MembersCommitted() })
	c.restartStale(t, 1)
	c.pass(3 * time.Second)
	c.wantRefused(t, 1, "majority")
}

func TestNoGroupIsRecoveredWhileAnyoneHearsALeader(t *testing.T) {
	c := newTrio(t)
	c.holdOnly(raft.MsgProbeReply)
	c.wantRefused(t, 3, "host 1 leads")

	c.hold = func(m *raft.Message) bool { return m.From+m.To == 1+3 }
	c.restartStale(t, 3)
	c.wantRefused(t, 3, "host 1 leads")
}

func TestNoGroupIsRecoveredFromAReplicaWhileANewerOneAnswers(t *testing.T) {
	c := newTrio(t)
	c.cutOff(3)
	c.writeThrough(1, "pay")
	c.cutOff(1)
	c.restartStale(t, 3)
	c.wantRefused(t, 3, "host 2 has a newer log")
	c.finish(t, c.start(2, Recover(5, time.Time{}))).want(t, nil)
}

// A recovery goes on though its caller has given up, and its snapshot may take minutes. The caller may try again meanwhile, on a host with the same log.
func TestNoGroupIsRecoveredFromASecondReplicaWhileTheFirstIsAtIt(t *testing.T) {
	for _, when := range []string{"while it writes its snapshot", "and ends during the probes", "after it has ended"} {
		t.Run(when, func(t *testing.T) {
			c := newTrio(t)
			c.cutOff(1)
			c.restartStale(t, 3)
			first := c.start(2, Recover(5, time.Time{}))
			c.pass(500 * time.Millisecond)
			slow := c.delayJobs(2)
			c.await(t, "host 2 writes the snapshot", func() bool { return c.replica(2).node.Withdrawn() && len(slow.ended) > 0 })
			if when == "after it has ended" {
				slow.resume()
				c.finish(t, first)
			}
			second := c.start(3, Recover(6, time.Time{}))
			if c.pass(500 * time.Millisecond); when == "and ends during the probes" {
				slow.resume()
			}
			if c.finish(t, second).err == nil {
				t.Fatal("the group was recovered twice, and has two histories")
			}
			if when == "while it writes its snapshot" {
				slow.resume()
			}
			c.finish(t, first).want(t, nil)
		})
	}
}

func TestNoGroupIsRecoveredFromAReplicaThatHoldsNothing(t *testing.T) {
	blankTrio(t).wantRefused(t, 2, "holds nothing")

	c := emptyTrio(t)
	c.deliver(raft.Message{Type: raft.MsgInvite, Group: 1, From: 1, To: 2, Incarnation: 6, Term: 4, Commit: 9, Kind: blankKind.Name})
	c.wantRefused(t, 2, "holds nothing")
}

func TestARecoveryWaitsAWholeTimeoutAfterTheLastLeaderAndHearsOnlyItsOwnProbes(t *testing.T) {
	c := newTrio(t)
	c.holdOnly(raft.MsgProbeReply)
	earlier := c.start(3, Recover(4, time.Time{}))
	c.settle()
	late := c.held
	c.cutOff(3)
	r, recovery := c.replica(3), c.start(3, Recover(5, time.Time{}))
	c.settle()
	c.deliver(late...)
	earlier.want(t, ErrInvalid)
	c.await(t, "it has given its leader up", func() bool { return r.node.Leader() == 0 })
	old := r.node.Incarnation()
	if c.pass(950 * time.Millisecond); r.node.Withdrawn() || r.node.Incarnation() != old {
		t.Fatal("it has not waited")
	}
	if c.finish(t, recovery).want(t, nil); !r.node.Incarnation().Replaces(old) || !r.node.Established() {
		t.Fatalf("it is now %+v", r.status())
	}
}

// lastSurvivor returns a group whose host 2 is cut off. Its log ends with a write, "c", that it does not know to be committed.
func lastSurvivor(t *testing.T, thin bool) (*trio, map[int]*folder) {
	c, folders := foundedOnDisk(t, thin)
	c.hold = func(m *raft.Message) bool { return m.To == 2 && m.Commit > 4 }
	c.writeThrough(1, "c")
	c.cutOff(2)
	if n := c.replica(2).node; n.Last() != 5 || n.Commit() != 4 {
		t.Fatalf("host 2 is %+v", n.Status())
	}
	return c, folders
}

// regrow adds host 3 to the group that host 2 has recovered, in place of the replica that it has.
func (c *trio) regrow(t *testing.T) {
	t.Helper()
	c.cutOff(1)
	c.finish(t, c.start(2, ChangeMembers(raft.Change{Add: []backend.HostID{3}, Promote: []backend.HostID{3}}))).want(t, nil)
}

func TestARecoveredGroupBeginsWithAllThatItsSurvivorsLogHeld(t *testing.T) {
	thinAndFull(t, "recovery", func(t *testing.T, thin bool) {
		c, folders := lastSurvivor(t, thin)
		c.writeThrough(1, "lost")
		c.wantState(t, map[int]*folder{3: folders[3]}, "abclost")
		replaced := folders[3].files
		c.finish(t, c.start(2, Recover(5, time.Time{}))).want(t, nil)
		c.writeThrough(2, "d")
		c.regrow(t)
		c.crash(t, 2)
		delete(folders, 1)
		c.wantState(t, folders, "abcd")
		folders[2].wantAside(t)
		folders[3].wantAside(t, replaced)
	})
}

func TestARecoveringReplicaTakesNoRequestAndEndsThoseThatWait(t *testing.T) {
	c, _ := lastSurvivor(t, false)
	write, read := c.writeThrough(2, "pay"), c.readThrough(2)
	c.start(2, Recover(5, time.Time{}))
	c.await(t, "it has withdrawn", c.replica(2).node.Withdrawn)
	refused := &answer{}
	c.hosts[1].shard.Propose(refused.proposal("late"))
	if write.wantUnknown(t); !errors.Is(read.err, ErrStopped) || !errors.Is(refused.err, ErrStopped) {
		t.Fatalf("the read has ended with %+v, and a new write with %+v", read, refused)
	}
}

func TestACrashAtAnyStepOfARecoveryLeavesTheOldReplicaOrTheNew(t *testing.T) {
	thinAndFull(t, "crash", func(t *testing.T, thin bool) {
		for rounds, ended := 0, false; !ended; rounds++ {
			c, folders := lastSurvivor(t, thin)
			old, recovery := c.replica(2).node.Incarnation(), c.start(2, Recover(5, time.Time{}))
			c.await(t, "it has withdrawn", c.replica(2).node.Withdrawn)
			for range rounds {
				c.step(time.Millisecond)
			}
			ended = recovery.ended
			c.crash(t, 2)
			if n := c.replica(2).node; n.Incarnation() == old {
				if ended || len(n.Members()) != 3 || n.Last() != 5 {
					t.Fatalf("after %d rounds it is %+v", rounds, n.Status())
				}
				c.finish(t, c.start(2, Recover(6, time.Time{}))).want(t, nil)
			}
			c.wantState(t, map[int]*folder{2: folders[2]}, "abc")
		}
	})
}

// The store has lost its last writes, which the machine's own files have kept.
func TestFilesThatAreAheadOfTheLogAreRecoveredWithItAndNoRetryRunsTwice(t *testing.T) {
	for _, replacedTail := range []bool{false, true} {
		thinAndFull(t, fmt.Sprint("the log ends with a replaced entry: ", replacedTail), func(t *testing.T, thin bool) {
			c, folders := foundedOnDisk(t, thin)
			write := func(host int, command string, id RequestID) *answer {
				a := &answer{}
				p, _ := NewProposal(1, Request{Command: []byte(command), ID: id}, func(result Result, err error) { *a = answer{true, result, err} })
				c.hosts[host-1].shard.Propose(p)
				c.await(t, "the write has ended", func() bool { return a.given })
				return a
			}
			known, unknown := RequestID{Client: 1, Seq: 2, After: 4}, RequestID{Client: 2, Seq: 1}
			write(1, "c", RequestID{Client: 1, Seq: 1, After: 4})
			c.finish(t, c.start(1, Transfer(2))).want(t, nil)
			c.finish(t, c.start(2, TakeSnapshot())).want(t, nil) // so the table knows the first client
			if c.settle(); replacedTail {
				c.cutOff(2)
				for range 10 {
					c.writeThrough(2, "never")
				}
			}
			store := c.hosts[1].disk.Clone()
			c.crash(t, 2)
			c.cutOff(2)
			d := write(3, "d", known)
			unknown.After = d.result.Index // the latest that its client could give
			must(t, errors.Join(d.err, write(3, "e", unknown).err))
			c.hold = nil
			c.wantState(t, folders, "abcde")

			c.restartOn(t, 2, store)
			c.cutOff(2)
			c.finish(t, c.start(2, Recover(5, time.Time{}))).want(t, nil)
			c.regrow(t)
			for command, id := range map[string]RequestID{"d": known, "e": unknown} {
				if retry := write(3, command, id); !errors.Is(retry.err, ErrTooOld) {
					t.Errorf("the retry of %q gives %+v", command, retry)
				}
			}
			must(t, write(3, "f", RequestID{Client: 3, Seq: 1, After: c.replica(3).node.Commit()}).err)
			delete(folders, 1)
			c.wantState(t, folders, "abcdef")
			folders[2].wantAside(t)
		})
	}
}

func TestARecoveryWaitsForTheStateMachineToApplyTheWholeLog(t *testing.T) {
	c, folders := foundedOnDisk(t, false)
	c.cutOff(1)
	for _, command := range []string{"c", "d", "e"} {
		c.writeThrough(1, command)
	}
	env := &paused{distant: c.hosts[0]}
	env.shard.env, env.shard.host.Limits.ApplyBytes = env, 1
	recovery := c.start(1, Recover(5, time.Time{}))
	for steps := 0; !recovery.ended && steps < 20; steps++ {
		c.pass(time.Second)
		env.inline.Apply(env.jobs)
		env.jobs = nil
	}
	recovery.want(t, nil)
	env.shard.env = env.distant
	env.inline.Apply(env.jobs)
	c.wantState(t, map[int]*folder{1: folders[1]}, "abcde")
}

func TestNoGroupIsRecoveredFromASnapshotThatFailed(t *testing.T) {
	for failure, setAside := range map[error]int{io.ErrShortWrite: 0, statemachine.ErrDamaged: 1} {
		c, folders := lastSurvivor(t, false)
		folders[2].failing, folders[2].failure = "Snapshot", failure
		r := c.replica(2)
		old := r.node.Incarnation()
		c.start(2, Recover(5, time.Time{}))
		c.await(t, "the snapshot has failed", func() bool { return folders[2].failing == "" })
		if c.settle(); r.node.Incarnation() != old {
			t.Fatalf("after %v, the group is recovered", failure)
		}
		if c.wantState(t, map[int]*folder{2: folders[2]}, "abc"); len(folders[2].aside) != setAside {
			t.Errorf("after %v, %v were set aside", failure, folders[2].aside)
		}
	}
}

func TestARecoveredGroupHasTheLevelThatItsFilesHaveReached(t *testing.T) {
	c, folders := foundedOnDisk(t, true)
	store := c.hosts[1].disk.Clone()
	c.finish(t, c.start(1, Upgrade(backend.Level{App: 2}))).want(t, nil)
	c.wantState(t, folders, "ab")
	reached := c.replica(2).applied
	c.restartOn(t, 2, store)
	c.cutOff(2)
	c.finish(t, c.start(2, Recover(5, time.Time{}))).want(t, nil)
	if at := folders[2].captured; at.Index != reached || at.Level != 2 || c.replica(2).node.Levels().Active.App != 2 {
		t.Fatalf("its state was captured at %+v, and it is %+v", at, c.replica(2).status())
	}
}

// slowDisk is a host whose jobs in the background wait until the test runs them.
type slowDisk struct {
	*distant
	jobs []Job
}

func (s *slowDisk) Background(job Job) { s.jobs = append(s.jobs, job) }

func TestARecoveryWritesOneSnapshotAndNothingComesOfThatIfTheReplicaHasStopped(t *testing.T) {
	c, _ := lastSurvivor(t, false)
	env, r := &slowDisk{distant: c.hosts[1]}, c.replica(2)
	env.shard.env = env
	old, recovery := r.node.Incarnation(), c.start(2, Recover(5, time.Time{}))
	if c.pass(5 * time.Second); len(env.jobs) != 1 {
		t.Fatalf("%d jobs have the state machine", len(env.jobs))
	}
	r.fail(io.ErrShortWrite)
	env.inline.Apply(env.jobs)
	if c.settle(); r.node.Incarnation() != old || recovery.err == nil {
		t.Fatalf("the recovery gives %v, and the replica is %+v", recovery.err, r.status())
	}
}

// overtaken has host 1 withdraw with a last entry that the others never get, and holds up its snapshot.
func overtaken(t *testing.T, c *trio, appendLast func()) (recovery *call, env *slowDisk) {
	c.cutOff(1)
	appendLast()
	c.settle()
	env = &slowDisk{distant: c.hosts[0]}
	env.shard.env = env
	recovery = c.start(1, Recover(5, time.Time{}))
	c.await(t, "it has applied its whole log", func() bool { return len(env.jobs) > 0 })
	return recovery, env
}

func TestARecoveryStopsOnceItHearsALeaderAndLeavesNothingThatIsBelieved(t *testing.T) {
	c, folders := foundedOnDisk(t, false)
	recovery, env := overtaken(t, c, func() { c.writeThrough(1, "never") })
	c.writeThrough(2, "c")
	c.hold = nil
	c.finish(t, recovery).want(t, ErrUnknown)
	env.inline.Apply(env.jobs)
	c.settle()
	tentative := folders[1].files

	c.cutOff(1)
	c.crash(t, 1)
	if read := c.read(1, Read{Stale: true}); string(read.result.Data) != "" || tentative.state != "abnever" {
		t.Fatalf("with the files %+v, a stale read has ended with %+v", tentative, read)
	}
	c.hold = nil
	c.wantState(t, folders, "abc")
	folders[1].wantAside(t, tentative)
}

func TestOnlyTheStampsOfEntriesNotKnownToBeCommittedAreTentative(t *testing.T) {
	c, folders := foundedOnDisk(t, false)
	c.cutOff(1)
	c.writeThrough(1, "c")
	r, tentative := c.replica(1), map[string]bool{}
	folders[1].failing, folders[1].failure = "Apply", io.ErrShortWrite // so that another machine is given the entry
	recovery := c.start(1, Recover(5, time.Time{}))
	c.await(t, "it has a new incarnation", func() bool {
		if s, ok := machine.DecodeStamp(folders[1].stamp); ok && s.Incarnation == r.node.Incarnation() {
			tentative[folders[1].state] = s.Tentative
		}
		return len(r.node.Members()) == 1
	})
	c.wantState(t, map[int]*folder{1: folders[1]}, "abc")
	if s := c.stampOf(t, 1, folders[1]); tentative["ab"] || !tentative["abc"] || s.Tentative || s.Index == 0 {
		t.Fatalf("the stamps were tentative: %v, and the last is %+v; the call has ended with %+v", tentative, s, recovery)
	}
}

func TestARecoveryDoesNotCarryOutADissolveThatWasNotCommitted(t *testing.T) {
	c, folders := foundedOnDisk(t, false)
	recovery, env := overtaken(t, c, func() { c.start(1, Dissolve()) })
	env.shard.env = env.distant
	env.inline.Apply(env.jobs)
	c.finish(t, recovery).want(t, nil)
	c.wantState(t, map[int]*folder{1: folders[1]}, "ab")
}

func TestNoGroupIsRecoveredFromALogThatEndsBeforeARemovalOfAHostThatAnswers(t *testing.T) {
	c := newTrio(t)
	c.cutOff(3)
	c.replica(2).remove(c.replica(3).node.Last() + 1)
	c.cutOff(1)
	c.wantRefused(t, 3, "host 2 has a newer log")
	c.hosts[1].shard.tombstones.Put(tombstone{Group: 1, Incarnation: c.replica(3).node.Incarnation(), Index: c.replica(3).node.Last()})
	c.finish(t, c.start(3, Recover(5, time.Time{}))).want(t, nil)
}

func TestATombstoneOfAnotherHistoryDoesNotRefuseARecovery(t *testing.T) {
	c := newTrio(t)
	c.cutOff(1)
	c.replica(2).remove(99)
	c.hosts[1].shard.tombstones.Put(tombstone{Group: 1, Incarnation: c.replica(3).node.Incarnation() + 1, Index: 99})
	c.finish(t, c.start(3, Recover(5, time.Time{}))).want(t, nil)
}

// Until its new ticket is synced a survivor counts as stale, and takes requests, which wait for a leader.
func TestRequestsThatArriveAsASurvivorIsRebuiltAreNotAnsweredBeforeTheRecord(t *testing.T) {
	for _, givenUp := range []bool{false, true} {
		c := newTrio(t)
		c.cutOff(3)
		r := c.replica(3)
		r.shard.config.AwaitsRecord = !givenUp
		r.node.Recover(r.node.RecoveryHeader(0, backend.FirstLevel), 5)
		if givenUp { // another recovery was recorded meanwhile
			r.shard.SetRecoveries(Recoveries{1: {r.node.Incarnation().Recovered(9)}})
		}
		write, read := c.writeThrough(3, "x"), c.readThrough(3)
		c.pass(3 * time.Second)
		for _, a := range []*answer{write, read} {
			if !errors.Is(a.err, ErrStopped) {
				t.Errorf("given up: %v; a request has ended as %+v", givenUp, a)
			}
		}
	}
}

// rebuiltOffRecord has host 3 rebuild the group while it is cut off, after a write that all have. Nothing is on record.
func rebuiltOffRecord(t *testing.T) (c *trio, old backend.Incarnation) {
	t.Helper()
	c = newTrio(t)
	c.writeThrough(1, "x")
	c.pass(time.Second)
	c.cutOff(3)
	old, c.replica(3).shard.config.AwaitsRecord = c.replica(3).node.Incarnation(), true
	c.finish(t, c.start(3, Recover(5, time.Time{}))).want(t, nil)
	return c, old
}

func TestASurvivorOnNoRecordStopsNobodyAndRejoinsTheOldHistory(t *testing.T) {
	c, old := rebuiltOffRecord(t)
	c.cutOff()
	c.await(t, "host 3 is back in the old history", func() bool {
		r := c.replica(3)
		return r != nil && r.node.Incarnation() == old && r.node.Standing() == backend.Proven
	})
	for host := 1; host <= 3; host++ {
		if err := c.replica(host).stopped(); err != nil {
			t.Errorf("host %d has stopped: %v", host, err)
		}
	}
}

// Such a leader may have been paused, and the survivor may have the last copy of what its successor committed.
func TestASurvivorOnNoRecordDoesNotYieldToALeaderThatMayLackItsWrites(t *testing.T) {
	c, old := rebuiltOffRecord(t)
	origin := c.replica(3).node.Snapshot().Position
	m := raft.Message{From: 1, To: 3, Group: 1, Incarnation: old, Term: origin.Term - 1}
	raft.Heartbeat{Commit: origin.Index - 2}.Pack(&m)
	if c.deliver(m); !c.replica(3).alive() || len(c.held) > 0 && c.held[len(c.held)-1].From == 3 {
		t.Fatalf("host 3 is %+v, and has sent %v", c.replica(3).status(), c.held)
	}
}

// Its host has lost the record, under which it has acknowledged a write.
func TestASurvivorThatHasServedDoesNotYield(t *testing.T) {
	c, _ := rebuiltOffRecord(t)
	r := c.replica(3)
	r.shard.SetRecoveries(Recoveries{1: {r.node.Incarnation()}})
	write := c.writeThrough(3, "y")
	if c.pass(time.Second); write.err != nil {
		t.Fatal(write.err)
	}
	r.shard.recoveries = nil
	c.cutOff()
	c.await(t, "the old leader has stopped", func() bool { return !c.replica(1).alive() })
	if !r.alive() {
		t.Fatalf("the survivor has stopped: %v", r.stopped())
	}
}

func TestASurvivorOnNoRecordKeepsTheSnapshotThatShowsItHasNotServed(t *testing.T) {
	c, _ := lastSurvivor(t, true)
	r := c.replica(2)
	r.shard.config.AwaitsRecord = true
	c.finish(t, c.start(2, Recover(5, time.Time{}))).want(t, nil)
	if c.pass(30 * time.Second); !r.provisional() {
		t.Fatalf("it is %+v", r.status())
	}
}

func TestASurvivorOnNoRecordTakesNoNewMember(t *testing.T) {
	c, _ := rebuiltOffRecord(t)
	c.cutOff(1)
	add := c.start(3, ChangeMembers(raft.Change{Add: []backend.HostID{2}}))
	if c.pass(time.Second); len(c.replica(3).node.Members()) != 1 || !c.replica(2).alive() {
		t.Fatalf("the survivor is %+v", c.replica(3).status())
	}
	c.finish(t, add).want(t, errUnrecorded)
}

func TestASurvivorReportsNoOtherHistoryForWhatItHeardBeforeTheRecord(t *testing.T) {
	c, old := rebuiltOffRecord(t)
	r, m := c.replica(3), raft.Message{From: 1, To: 3, Group: 1, Incarnation: old, Term: 1}
	raft.Heartbeat{}.Pack(&m)
	if c.deliver(m); len(r.status().OtherHistory) != 1 {
		t.Fatalf("the survivor is %+v", r.status())
	}
	if r.shard.SetRecoveries(Recoveries{1: {r.node.Incarnation()}}); len(r.status().OtherHistory) > 0 {
		t.Fatalf("the survivor is %+v", r.status())
	}
}

func TestAReplicaThatWasGivenUpRunsAgainOnlyForALaterRecovery(t *testing.T) {
	c := newTrio(t)
	c.writeThrough(1, "x")
	c.pass(time.Second)
	lost := c.replica(1).node.Incarnation().Recovered(5)
	for host := 1; host <= 3; host++ {
		c.replica(host).shard.SetRecoveries(Recoveries{1: {lost}})
	}
	c.finish(t, c.start(1, RecoverAs(7, lost))).want(t, errGivenUp)
	for host := 1; host <= 3; host++ { // as for three runs that were killed at once
		c.replica(host).resumeGivenUp(lost.Recovered(6))
	}
	c.pass(10 * time.Second)
	for host := 1; host <= 3; host++ {
		if r := c.replica(host); r.node.Leader() != 0 || r.node.Standing() != backend.Stale {
			t.Fatalf("host %d has %+v", host, r.status())
		}
	}
	c.finish(t, c.start(2, RecoverAs(8, lost.Recovered(7)))).want(t, nil)
}
