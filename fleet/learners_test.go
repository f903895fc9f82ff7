package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// enrol starts one more host, and accepts its store.
func (f *testFleet) enrol(id afloat.HostID, zone string) {
	f.t.Helper()
	f.join(id, zone, "v1")
	f.awaitStatus("the host has enrolled", func(st Status) bool { return slices.Contains(st.Directory.hostIDs(), id) })
	f.accept(id)
}

// addLearner does what an application does for a read replica.
func (f *testFleet) addLearner(group afloat.GroupID, id afloat.HostID) {
	f.t.Helper()
	change := afloat.Change{Add: []afloat.HostID{id}, Addresses: map[afloat.HostID]string{id: f.agent(id).Self().Raft}}
	f.must(f.agent(f.membersOf(group).Leader).Host().Group(group).Change(f.ctx, change))
	f.must(retry(f.ctx, forever, func() error { _, err := f.agent(id).Host().Group(group).Read(f.ctx, nil); return err }))
}

// membersOf returns the view of a group's leader, as a quorum has confirmed it.
func (f *testFleet) membersOf(group afloat.GroupID) (lead *Replica) {
	f.t.Helper()
	f.must(retry(f.ctx, forever, func() error {
		s, err := f.surveyAll(f.ctx)
		if err != nil {
			return err
		}
		if lead = f.confirmedLeads(f.ctx, s, []afloat.GroupID{group})[group]; lead == nil {
			return errAgain
		}
		return nil
	}))
	return lead
}

func (f *testFleet) expectMembers(group afloat.GroupID, voters, learners string) {
	f.t.Helper()
	lead := f.membersOf(group)
	if commaList(slices.Sorted(slices.Values(lead.Voters))) != voters || commaList(slices.Sorted(slices.Values(lead.Learners))) != learners {
		f.t.Fatalf("group %d has the voters %v and the learners %v; want %s and %s", group, lead.Voters, lead.Learners, voters, learners)
	}
}

// startWithLearner returns two groups on hosts 1 to 3. Host 4 holds only a learner of group 1, which the application has added.
func startWithLearner(t *testing.T) *testFleet {
	t.Helper()
	f := startFleet(t, 3, 2, 3, "v1")
	f.enrol(4, "c")
	f.addLearner(1, 4)
	return f
}

func (f *testFleet) repairAsPlanned(dead ...afloat.HostID) (Relocation, error) {
	f.t.Helper()
	plan, err := f.PlanRepair(f.ctx, dead)
	f.must(err)
	return plan, f.Repair(f.ctx, plan, nil)
}

func TestARepairThatPlansNoChangeDeletesNoReplica(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithLearner(t)
		if plan, err := f.repairAsPlanned(); err != nil || len(plan.Placements) > 0 {
			t.Fatalf("the repair returned %v, with the plan\n%s", err, plan)
		}
		f.expectMembers(1, "1,2,3", "4")
		if st := f.awaitHealth(); !strings.Contains(fmt.Sprint(st.Notices), "host 4 in group 1") {
			t.Errorf("status has the notices %q", st.Notices)
		}
	})
}

func TestNoCommandChoosesTheHostOfTheApplicationsLearnersForAVote(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithLearner(t)
		f.must(f.Rebalance(f.ctx, Rebalance{}))
		f.mustFail(f.RemoveHost(f.ctx, 3, nil), ErrRefused, "no running host")
		f.stop(3)
		_, err := f.repairAsPlanned()
		f.mustFail(err, nil, "no running host is left")
		f.expectMembers(1, "1,2,3", "4")
		f.expectMembers(2, "1,2,3", "")

		f.enrol(5, "c")
		_, err = f.repairAsPlanned(3)
		f.must(err)
		f.expectMembers(1, "1,2,5", "4")
		f.expectMembers(2, "1,2,5", "")
	})
}

// Host 4 votes in group 2, so it may be chosen, but not for group 1.
func TestALearnerOnAHostThatAlsoVotesGetsNoVote(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithLearner(t)
		f.must(f.AddReplica(f.ctx, 2, 4))
		f.must(f.Rebalance(f.ctx, Rebalance{}))
		f.expectMembers(1, "1,2,3", "4")
		f.mustFail(f.Rebalance(f.ctx, Rebalance{Replicas: 4}), ErrRefused, "group 1", "learners")
		f.mustFail(f.drive(f.ctx, "move", Goal{}, nil, func(ctx context.Context, d *driver) error { // by a plan that has not seen the learner
			return d.move(ctx, []Placement{{Group: 1, Hosts: []afloat.HostID{1, 2, 4}}})
		}), ErrRefused, "was given no vote")
		f.stop(3)
		_, err := f.repairAsPlanned()
		f.mustFail(err, nil, "no running host is left", "group 1")
		f.expectMembers(1, "1,2,3", "4")
	})
}

func TestAnOperatorWhoNamesALearnersHostDeletesThatLearnerOrGivesItAVote(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithLearner(t)
		f.addLearner(2, 4)
		f.must(f.RemoveReplica(f.ctx, 1, 4))
		f.expectMembers(1, "1,2,3", "")
		f.expectMembers(2, "1,2,3", "4")
		f.must(f.AddReplica(f.ctx, 2, 4))
		f.expectMembers(2, "1,2,3,4", "")

		f.addLearner(1, 4)
		f.stop(4)
		plan, err := f.repairAsPlanned(4)
		if f.must(err); !strings.Contains(plan.String(), "host 4: loses its replicas of group 1") {
			t.Errorf("the plan is\n%s", plan)
		}
		f.expectMembers(1, "1,2,3", "")
	})
}

// addAndBeKilled cuts a command off as soon as it has added a learner.
func (f *testFleet) addAndBeKilled(command func(context.Context, *Client) error) {
	f.t.Helper()
	c := f.newClient(ClientOptions{})
	ctx, kill := context.WithCancel(f.ctx)
	defer kill()
	attachCord(c).cutAfter(1, kill)
	if command(ctx, c) == nil {
		f.t.Fatal("the command was not cut off")
	}
}

func TestALaterCommandKnowsTheLearnersThatAKilledOneAdded(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithLearner(t)
		f.enrol(5, "c")
		f.addAndBeKilled(func(ctx context.Context, c *Client) error { return c.AddReplica(ctx, 1, 5) })
		f.expectMembers(1, "1,2,3", "4,5")
		f.must(f.Restart(f.ctx, Rollout{Hosts: []afloat.HostID{5}})) // which takes the claim, and has that host in hand
		f.awaitStatus("the change is unfinished", func(st Status) bool { return strings.Contains(fmt.Sprint(st.Problems), "unfinished in group 1") })

		plan, err := f.repairAsPlanned()
		if f.must(err); !strings.Contains(plan.String(), "1 groups change") || !strings.Contains(plan.String(), "host 5: loses its replicas of group 1") {
			t.Errorf("the plan is\n%s", plan)
		}
		f.expectMembers(1, "1,2,3", "4")

		f.stop(3)
		f.addAndBeKilled(func(ctx context.Context, c *Client) error {
			plan, err := c.PlanRepair(ctx, nil)
			return errors.Join(err, c.Repair(ctx, plan, nil))
		})
		_, err = f.repairAsPlanned()
		f.must(err)
		f.expectMembers(1, "1,2,5", "4")
		if h, err := f.head(f.ctx); err != nil || len(h.Claim.Working) > 0 {
			t.Errorf("the claim is %+v (%v)", h.Claim, err)
		}
	})
}

func TestARepairChangesNothingThatItsPlanDidNotShow(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.enrol(4, "c")
		plan, err := f.PlanRepair(f.ctx, nil)
		f.must(err)
		f.addLearner(1, 4)
		f.must(f.agent(1).Host().Group(1).Change(f.ctx, afloat.Change{Promote: []afloat.HostID{4}}))
		f.mustFail(f.Repair(f.ctx, plan, nil), nil, "did not foresee", "group 1")
		f.expectMembers(1, "1,2,3,4", "")
		if plan, err = f.repairAsPlanned(); err != nil || len(plan.Removals[4]) != 1 {
			t.Fatalf("the repair returned %v, with the plan\n%s", err, plan)
		}
		f.expectMembers(1, "1,2,3", "")

		// The plan gives host 3's replicas to host 4, which then stops. Host 5 could take them, but nobody was shown that.
		f.enrol(5, "c")
		f.stop(3)
		plan, err = f.PlanRepair(f.ctx, nil)
		f.must(err)
		f.stop(4)
		f.mustFail(f.Repair(f.ctx, plan, nil), nil, "repair again")
		f.expectMembers(1, "1,2,3", "")
	})
}
