package fleet

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Hosts 5 and 6 were named as dead in a recovery, and return with their disks. The group has left its survivor since, so they
// meet no replica of the new history. But they do reach the directory, which tells them that theirs was given up.
func TestHostsThatARecoveryGaveUpDoNotServeTheOldHistoryAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
		f.up("v1").awaitHealth()
		f.stop(5, 6)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 5, 6)))
		f.must(f.repair())
		f.must(f.RemoveHost(f.ctx, 4, nil))
		f.stop(4)
		written, err := f.add(1, afloat.RequestID{Client: 1, Seq: 1, Done: 1})
		f.must(err)

		if f.start(5, "v1") != nil || f.start(6, "v1") != nil {
			return // they are refused
		}
		time.Sleep(12 * time.Second) // more than a long poll of the directory
		ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
		defer cancel()
		data, err := f.agent(5).Host().Group(1).Read(ctx, nil)
		if err == nil && binary.BigEndian.Uint64(data) < written {
			st, err := f.Status(f.ctx)
			f.must(err)
			t.Fatalf("write %d was acknowledged, and then a linearizable read on host 5 gives %d. Status: healthy %v, problems %q, notices %q",
				written, binary.BigEndian.Uint64(data), st.Healthy, st.Problems, st.Notices)
		}
	})
}

// startRecovered returns a fleet whose directory is on hosts 1 to 3. Group 1 was on hosts 4 to 6, and has been recovered from host 4.
func startRecovered(t *testing.T, prepare func(*testFleet)) *testFleet {
	t.Helper()
	f := newFleet(t, 6, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
	prepare(f)
	f.up("v1").awaitHealth()
	f.stop(5, 6)
	f.must(f.Recover(f.ctx, f.planRecovery(1, 5, 6)))
	return f
}

// expectStopped demands that a host's replica of group 1 is there, and has stopped.
func (f *testFleet) expectStopped(id afloat.HostID) {
	f.t.Helper()
	if st, err := f.agent(id).Host().Group(1).Status(f.ctx); err != nil || st.Stopped == "" {
		f.t.Fatalf("host %d has the replica %+v (%v)", id, st, err)
	}
}

func TestHostsThatWereGivenUpStopAsTheyStartAndRememberIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(*testFleet) {})
		f.stop(4)
		for _, id := range []afloat.HostID{5, 6} {
			f.must(f.start(id, "v1"))
			f.expectStopped(id)
		}
		if st, err := f.Status(f.ctx); err != nil || !strings.Contains(st.Next, "two histories of group 1: look at hosts 5, 6") {
			t.Fatalf("status says %q (%v)", st.Problems, err)
		}

		f.stop(1, 2, 3, 5, 6)
		for _, id := range []afloat.HostID{5, 6} {
			f.must(f.start(id, "v1"))
			f.expectStopped(id)
		}

		f.must(errors.Join(f.start(1, "v1"), f.start(2, "v1"), f.start(3, "v1"), f.start(4, "v1")))
		f.must(errors.Join(f.AddReplica(f.ctx, 1, 5), f.AddReplica(f.ctx, 1, 6)))
		f.awaitHealth()
	})
}

// They reach nobody when they start, so they lead the old history. They stop once the directory's hosts are back.
func TestHostsThatWereGivenUpStopWhenTheyHearOfIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(*testFleet) {})
		f.stop(1, 2, 3, 4)
		f.must(errors.Join(f.start(5, "v1"), f.start(6, "v1")))
		_, err := f.count(1)
		f.must(err)
		f.Client = f.newClient(ClientOptions{})
		f.must(errors.Join(f.start(1, "v1"), f.start(2, "v1"), f.start(3, "v1")))
		f.awaitStatus("both have stopped", func(st Status) bool {
			if !strings.Contains(st.Next, "two histories") {
				t.Fatalf("status says %q", st.Problems)
			}
			return st.Hosts[4].Replicas.Stopped+st.Hosts[5].Replicas.Stopped == 2
		})
	})
}

// The survivor is lost too, and all that is left is a backup from before the recovery.
func TestAGroupIsRecoveredAgainFromABackupOfTheHistoryThatWasGivenUp(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(*testFleet) {})
		f.stop(4)
		c := f.config(5, "v1")
		c.Cluster, c.Kinds = f.file.Name, append(c.Kinds, DirectoryKind())
		var backup bytes.Buffer
		f.must(afloat.ExportStore(c, &backup))
		f.discard(5)
		f.must(errors.Join(importIntoItsCluster(c, &backup), f.start(5, "v1")))
		f.accept(5)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 4, 6)))
		f.write()()

		f.stop(5) // so that only the directory can tell host 4
		f.must(f.start(4, "v1"))
		f.expectStopped(4)
	})
}

func TestStatusIsNotHealthyWhileItSeesTwoHistoriesOfAGroup(t *testing.T) {
	const old = afloat.Incarnation(7)
	dir := Cluster{Hosts: hostsIn(4, 3), Groups: 1, Replicas: 3}.draft().next()
	for name, other := range map[string]Report{
		"a leader":           {Led: []Replica{{Group: 1, Incarnation: old, Leader: 4, Term: 9}}},
		"a rival's leader":   {Led: []Replica{{Group: 1, Incarnation: old.Recovered(1), Leader: 4, Term: 9}}},
		"a stopped replica":  {Adrift: []Replica{{Group: 1, Incarnation: old, Last: backend.Position{Index: 5}, Stopped: "given up"}}},
		"a report of a peer": {OtherHistory: map[afloat.GroupID][]afloat.HostID{1: {4}}},
	} {
		s, ours := newSurvey(dir), Report{Led: []Replica{{Group: 1, Incarnation: old.Recovered(2), Leader: 1, Term: 2}}}
		ours.ID, other.ID = 1, 4
		s.add(&ours)
		s.add(&other)
		s.down[2], s.down[3] = errSlow, errSlow
		if st := s.status(); st.Healthy || !strings.Contains(st.Problems[0], "two histories of group 1: look at host 4") || s.leads[1].Leader != 1 {
			t.Errorf("%s: host %d is taken for the leader, and the problems are %q", name, s.leads[1].Leader, st.Problems)
		}
	}
}

// The first recovery is cut off before the directory hears of it, and the second gives its survivor up. That leads its group alone, so it meets nobody.
func TestTheSurvivorOfAnUnrecordedRecoveryStopsOnceAnotherIsRecorded(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 8, 1, 5)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6, 7, 8}}, []afloat.HostID{1, 2, 3}
		f.up("v1").awaitHealth()
		f.stop(6, 7, 8)
		plan := f.planRecovery(1, 6, 7, 8)
		first, second := plan.Survivor, plan.Others[0]
		f.recoverAndBeKilled(plan)
		f.stop(first, second)
		f.must(f.start(second, "v1"))
		f.accept(second)
		f.must(f.Recover(f.ctx, f.planRecovery(1, first, 6, 7, 8)))

		f.must(f.start(first, "v1"))
		f.expectStopped(first)
		if st, err := f.Status(f.ctx); err != nil || !strings.Contains(st.Next, fmt.Sprintf("two histories of group 1: look at host %d.", first)) {
			t.Fatalf("status says %q (%v)", st.Problems, err)
		}
		f.must(f.AddReplica(f.ctx, 1, first))
		f.write()()
	})
}
