package kit

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

func (h *hosts) awaitService(what string, condition func(*fleet.ServiceReport) bool) {
	h.t.Helper()
	h.await(what, func() bool {
		st, err := h.admin.Status(h.ctx)
		return err == nil && condition(st.Service)
	})
}

func TestStatusShowsAMessageThatWaitsAndAMigrationToItsEnd(t *testing.T) {
	h, next := startHosts(t, 3, 2), newMigrating()
	const keys = 20
	for i := range keys {
		must(h.run.Do(h.ctx, h.client, fmt.Sprint(i), "1", []Step{countA}))
	}
	h.rollTo(next.Service)
	h.raise(1)
	must(h.run.Do(h.ctx, h.client, keyIn(1, 2), "2", []Step{{"send", keyIn(2, 2), 0}}))
	h.awaitService("the raised group has migrated, and its message waits", func(s *fleet.ServiceReport) bool {
		return len(s.Migrations) == 2 && s.Migrations[0].Percent == 50 && s.Outbox.Messages == 1 && s.Outbox.Age > 0
	})
	h.raise(2)
	h.awaitService("both have migrated", func(s *fleet.ServiceReport) bool {
		return s.Migrations[0].Percent == 100 && s.Migrations[0].Keys == keys && s.Migrations[1].Percent == 0 && s.Outbox == fleet.Outbox{} && s.DiskBytes > 0
	})
	next.wantVisits(t, h.client, keys, "b")
}

func TestAMonitorCountsRunsOnceAndSeesWhatIsLate(t *testing.T) {
	d := newStepped(t, newScripted(1, 0))
	m, group := newMonitor(d.Service, d.fleet.DB), d.moveOf("key").From
	look := func() *fleet.ServiceReport {
		m.sample()
		return m.summary()
	}
	d.want("before it leads", "", nil, countA)
	m.setLeads(group, true)
	look()
	check(t, d.events.Retain(t.Context(), d.Client(), 60))
	check(t, d.events.Skip(t.Context(), d.Client(), "bad\xffname"))
	for i := range 5 {
		d.want(fmt.Sprint(i), "", nil, Step{"publish", "", i}, Step{"set", "a", 1})
		d.want(fmt.Sprint(i), "", nil, Step{"publish", "", i}, Step{"set", "a", 1})
	}
	d.want("no", "", errNo, Step{"send", keyIn(group%sandboxGroups+1, sandboxGroups), 0}, refuse)
	d.want("yes", "", nil, Step{"send", keyIn(group%sandboxGroups+1, sandboxGroups), 0})
	look()
	m.groups[group].timeSeen = time.Now().Add(-time.Hour)
	r := look()
	if !slices.Contains(r.Handlers, fleet.HandlerRuns{Sort: "command", Name: "run", Runs: 7, Refusals: 1}) {
		t.Errorf("the handlers have run %+v", r.Handlers)
	}
	if lag := r.Consumers[0]; lag.Consumer != `"bad\xffname"` || lag.Events != 5 || lag.Lost != 2 || lag.Age < time.Hour {
		t.Errorf("the consumer has %+v", lag)
	}
	if r.Outbox.Messages != 1 || r.Outbox.Age < 59*time.Minute || r.TimersLate < 59*time.Minute || r.TimersLate >= time.Hour {
		t.Errorf("after an hour the outbox has %+v, and the timers are %v late", r.Outbox, r.TimersLate)
	}
	check(t, d.events.Drop(t.Context(), d.Client(), "bad\xffname"))
	if r := look(); len(r.Consumers) > 0 {
		t.Errorf("a consumer that was dropped is shown: %+v", r.Consumers)
	}
}

// countedReads counts a client's linearizable reads.
type countedReads struct {
	groups
	reads atomic.Int64
}

func (c *countedReads) Read(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
	c.reads.Add(1)
	return c.groups.Read(ctx, group, query)
}

// Without news, the consumer would wait for longer than the test may take.
func TestAnIdleConsumerReadsNothingAndHearsOfEventsThroughAStopAndASplit(t *testing.T) {
	h := startHosts(t, 3, 2)
	counted := &countedReads{groups: h.client.groups}
	var handled atomic.Int64
	ctx, stop := context.WithCancel(h.ctx)
	ended := make(chan error)
	defer func() { stop(); <-ended }()
	go func() {
		ended <- h.events.Follow(ctx, &Client{groups: counted, admin: h.admin}, "reader", func(events []Event[int]) error {
			handled.Add(int64(len(events)))
			return nil
		})
	}()
	published := int64(0)
	publish := func() {
		for i := range 8 {
			published++
			must(h.run.Do(h.ctx, h.client, fmt.Sprint(i), fmt.Sprint(published), []Step{{"publish", "", 0}}))
		}
		h.await("the consumer has the events", func() bool { return handled.Load() == published })
	}
	publish()
	h.await("the consumer has read nothing for longer than it would pause between polls", func() bool {
		before := counted.reads.Load()
		time.Sleep(maxPoll + maxPoll/4)
		return counted.reads.Load() == before
	})
	publish()
	must(h.client.Split(h.ctx, 1))
	check(t, h.running[1].Agent().Host().Drain(h.ctx))
	check(t, h.running[1].Close())
	publish()
}

func TestAHostReportsAGroupsSlotsOnlyOnceTheyHaveStoppedMoving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newStepped(t, newScripted(1, 0))
		m, moved := newMonitor(d.Service, d.fleet.DB), d.moveOf("key")
		m.setLeads(moved.To, true)
		go m.run(t.Context(), d.fleet, func(context.Context, afloat.GroupID) uint16 { return 1 }, func() bool { return false })
		ranges := func(after time.Duration) int {
			time.Sleep(after + samplePause + samplePause/2)
			return len(m.report.Load().Slots[moved.To])
		}
		before := ranges(steadyAfter)
		d.move(moved)
		if during, after := ranges(0), ranges(steadyAfter); before != 1 || during != 0 || after != 2 {
			t.Fatalf("the host reports %d ranges before a move, %d just after it, and %d later", before, during, after)
		}
	})
}

func TestInitNamesTheStateOfAnEarlierFleet(t *testing.T) {
	h := startHosts(t, 3, 1)
	must(h.run.Do(h.ctx, h.shop, "key", "1", nil))
	h.awaitHealthy()
	for _, host := range h.running {
		must(h.show.Ask(h.ctx, host.Client(), "key", struct{}{}))
	}
	for id, host := range h.running {
		check(t, host.Close())
		check(t, os.RemoveAll(fmt.Sprint(h.dir, "/store-", id)))
	}
	for _, host := range h.cluster.Hosts {
		h.start(host.ID, h.Service)
	}
	admin := must(fleet.NewClient(h.cluster, fleet.ClientOptions{}))
	token := must(admin.PlanInit(h.ctx)).Token
	ctx, stop := context.WithCancel(h.ctx)
	var founding sync.WaitGroup
	defer founding.Wait()
	defer stop()
	founding.Go(func() { _, _ = admin.Init(ctx, token) })
	h.await("status names the files", func() bool {
		st, _ := admin.Status(h.ctx)
		return strings.Contains(fmt.Sprint(st.Problems), "files")
	})
}
