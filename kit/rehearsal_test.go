package kit

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/rehearsal"
	"github.com/afloat-raft/afloat/replay"
	"github.com/afloat-raft/afloat/status"
)

func TestMain(m *testing.M) {
	replay.Main(newTill().Scratch)
	os.Exit(m.Run())
}

// till is a service that takes a fee of one cent from level 2 on, and credits it to the key that the payment names, if it names one.
type till struct {
	*Service
	pay *Command[sale, int]
}

type sale struct {
	To, FeesTo string
	Cents      int
}

func newTill() till {
	s := &Service{Name: "scripted", Level: 2}
	cents := NewValue[int](s, "cents")
	add := func(tx *Tx, more int) int {
		have, _ := cents.Get(tx)
		cents.Put(tx, have+more)
		return have + more
	}
	credit := NewMessage(s, "credit", func(tx *Tx, more int) { add(tx, more) })
	pay := NewCommand(s, "pay", func(tx *Tx, p sale) (int, error) {
		credit.Send(tx, p.To, p.Cents)
		if tx.Level() >= 2 {
			if add(tx, -1); p.FeesTo != "" {
				credit.Send(tx, p.FeesTo, 1)
			}
		}
		return add(tx, -p.Cents), nil
	})
	NewMigration(s, "recount", 2, func(tx *Tx) {
		if tx.Key() == "unforeseen" {
			panic("a key of another form")
		}
	})
	NewTimer(s, "never", func(*Tx, string) {})
	NewInvariant(s, "money is kept", func(step *Trace) error {
		before, after := cents.Change(step)
		arrived, _ := credit.Received(step)
		made := after - before - arrived
		for _, sent := range credit.Sent(step) {
			made += sent
		}
		if made != 0 {
			return fmt.Errorf("%d cents are made", made)
		}
		return nil
	})
	return till{s, pay}
}

// whileSelling calls f while a client pays, and checks that no answer shows a fee.
func (h *hosts) whileSelling(s till, payer string, p sale, f func()) {
	ctx, stop := context.WithCancel(h.ctx)
	var client sync.WaitGroup
	defer client.Wait()
	defer stop()
	client.Go(func() {
		for n := 1; ctx.Err() == nil; n++ {
			if left, err := s.pay.Do(h.ctx, h.client, payer, fmt.Sprint(n), p); err != nil || left != -n*p.Cents {
				h.t.Errorf("payment %d leaves %d, %v", n, left, err)
				return
			}
		}
	})
	f()
}

func TestACommitIsRefusedIfItsRehearsalBreaksAnInvariant(t *testing.T) {
	h, s := startHosts(t, 3, 2), newTill()
	h.rollTo(s.Service)
	h.whileSelling(s, "ada", sale{To: "bob", Cents: 5}, func() {
		err := h.admin.Commit(h.ctx, fleet.Rollout{})
		if err == nil || !strings.Contains(err.Error(), "broken invariant in command pay: money is kept: -1 cents are made") {
			t.Fatalf("the commit gives %v", err)
		}
		if plan := must(h.admin.PlanCommit(h.ctx, fleet.Rollout{})); plan.Blocked() == nil || plan.Committed || plan.Rehearsal.Faults[0].Sort != status.BrokenInvariant {
			t.Fatal(plan)
		}
	})
	var plan fleet.Plan
	h.whileSelling(s, "eve", sale{To: "bob", FeesTo: "bank", Cents: 5}, func() { plan = must(h.admin.PlanCommit(h.ctx, fleet.Rollout{})) })
	r := plan.Rehearsal
	if plan.Blocked() != nil || !slices.Equal(r.Raises, []rehearsal.Raise{{Kind: "scripted", From: 1, To: 2}}) || !slices.Contains(r.Unseen, "timer never") ||
		r.Rules[0].OtherResults != r.Rules[0].Runs || !strings.Contains(plan.String(), `next  sends credit to "bank": 1`) {
		t.Fatal(plan)
	}
	check(t, h.admin.Commit(h.ctx, fleet.Rollout{Planned: &plan}))
	if left := must(s.pay.Do(h.ctx, h.client, "zoe", "1", sale{To: "bob", FeesTo: "bank", Cents: 5})); left != -6 {
		t.Fatalf("after the commit, a payment leaves %d", left)
	}
}

func TestARehearsalRunsTheNextLevelsMigrationAndMeetsItsPanic(t *testing.T) {
	h, s := startHosts(t, 3, 1), newTill()
	h.rollTo(s.Service)
	h.whileSelling(s, "ada", sale{To: "unforeseen", FeesTo: "bank", Cents: 5}, func() {
		if err := h.admin.Commit(h.ctx, fleet.Rollout{}); err == nil || !strings.Contains(err.Error(), "migration recount") || !strings.Contains(err.Error(), "a key of another form") {
			t.Fatalf("the commit gives %v", err)
		}
	})
}

func TestTheCommitOfAnIdleFleetRehearsesItsLastPayments(t *testing.T) {
	h, s := startHosts(t, 3, 2), newTill()
	h.rollTo(s.Service)
	must(s.pay.Do(h.ctx, h.client, "ada", "1", sale{To: "bob", Cents: 5}))
	if err := h.admin.Commit(h.ctx, fleet.Rollout{}); err == nil || !strings.Contains(err.Error(), "broken invariant in command pay") {
		t.Fatalf("the commit gives %v", err)
	}
}

func TestAFleetThatNoClientHasUsedIsCommittedWithoutAFlag(t *testing.T) {
	h := startHosts(t, 3, 30)
	h.rollTo(newTill().Service)
	must(h.client.Cut(h.ctx)).Close() // Every group gets an entry that runs no rule.
	check(t, h.admin.Commit(h.ctx, fleet.Rollout{}))
}
