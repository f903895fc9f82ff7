package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/kit"
	"github.com/afloat-raft/afloat/kit/machinetest"
)

func TestTheBankKeepsTheRulesOfAStateMachine(t *testing.T) {
	machinetest.Run(t, machinetest.Suite{
		Histories: 2,
		Build: func(d machinetest.Disk) (afloat.Kind, io.Closer, error) {
			return bank.Kind(kit.Storage{Dir: d.Dir, FS: d.FS})
		},
		Command: func(r *rand.Rand) afloat.Request {
			names := []string{mint, "ada", "bob"}
			from, id := names[r.IntN(3)], fmt.Sprint(r.IntN(50))
			p := Payment{To: names[r.IntN(3)], Cents: r.Int64N(100), Seconds: r.Uint32N(50_000)}
			return []afloat.Request{
				transfer.Request(from, "transfer-"+id, p), placeHold.Request(from, id, p), capture.Request(from, fmt.Sprint(r.Int()), id),
			}[r.IntN(3)]
		},
	})
}

func TestOneCommandStartsTheFleetAndStartsItAgain(t *testing.T) {
	testenv.NeedsRealClock(t)
	c := newCluster(t, 5, 64, 5)
	for run := range int64(2) {
		cmd := c.command()
		out, err := cmd.StdoutPipe()
		check(t, err)
		check(t, cmd.Start())
		c.hosts[0] = cmd
		if line, _ := bufio.NewReader(out).ReadString('\n'); !strings.HasPrefix(line, "Ready") {
			t.Fatalf("it says %q", line)
		}
		c.insist(http.MethodPut, fmt.Sprint("mint/transfers/", run), Payment{To: "ada", Cents: 5})
		c.await("ada has the money", func() bool {
			_, a := c.insist(http.MethodGet, "ada", Payment{})
			return a.Cents == 5*(run+1)
		})
		follower := c.command("-follow", fmt.Sprint("consumer-", run))
		out, err = follower.StdoutPipe()
		check(t, errors.Join(err, follower.Start()))
		c.hosts[1] = follower
		if line, _ := bufio.NewReader(out).ReadString('\n'); !strings.Contains(line, `"key":"mint","id":"0","value":{"to":"ada","cents":5}`) {
			t.Fatalf("the feed begins with %q", line)
		}
		c.kill(1)
		check(t, cmd.Process.Signal(syscall.SIGTERM))
		check(t, cmd.Wait())
	}
}

// The six hosts are two cells, so half of the messages go to a group that the sender's host does not hold.
func TestTheMoneyAddsUpThroughKillsAWrongClockAndARestore(t *testing.T) {
	testenv.NeedsRealClock(t)
	c := newCluster(t, 6, 64, 3)
	skews := map[afloat.HostID]time.Duration{1: 200 * time.Hour}
	startAll := func(c *cluster) {
		for _, h := range c.Hosts {
			c.start(h.ID, skews[h.ID])
		}
	}
	startAll(c)
	client := c.found()
	const week, savers = 7 * 24 * 60 * 60, 64
	for i := range savers {
		c.insist(http.MethodPut, fmt.Sprint("mint/transfers/", i), Payment{To: fmt.Sprint("saver-", i), Cents: 1})
		c.await("a hold is placed for a week", func() bool {
			status, _ := c.insist(http.MethodPut, fmt.Sprint("saver-", i, "/holds/", rand.Int()), Payment{To: mint, Cents: 1, Seconds: week})
			return status == http.StatusOK
		})
	}
	k, booksOfFeed := c.hireClerks(), c.followPayments(client)

	for _, h := range c.Hosts {
		k.work()
		if c.kill(h.ID); h.ID == 1 { // Its groups have two right clocks left, and go on. It comes back slow.
			k.work()
			skews[1] = -200 * time.Hour
		} else if h.ID == 4 {
			check(t, os.RemoveAll(c.dir+"/host-4/state"))
		}
		c.start(h.ID, skews[h.ID])
		c.awaitHealthy()
	}
	k.work()
	for _, h := range c.Hosts {
		c.kill(h.ID)
	}
	skews = map[afloat.HostID]time.Duration{5: 200 * time.Hour}
	startAll(c)
	k.work()
	backup, err := c.admin.BackupFleet(c.ctx, t.TempDir(), nil)
	check(t, err)
	k.work()
	k.dismiss()

	k.books[mint] -= savers
	if books := c.settle(client); !maps.Equal(books, k.books) {
		t.Fatalf("the fleet has\n%v, and the clerks were told\n%v", books, k.books)
	}
	c.await("the feed has each payment once", func() bool { return maps.Equal(booksOfFeed(), k.books) })
	for i := range savers {
		if _, a := c.insist(http.MethodGet, fmt.Sprint("saver-", i), Payment{}); a.Held != 1 {
			t.Errorf("saver %d has %+v, though its hold was for a week", i, a)
		}
	}
	for _, h := range c.Hosts {
		c.kill(h.ID)
	}

	restored := newCluster(t, 3, 64, 3)
	startAll(restored)
	check(t, restored.admin.Restore(restored.ctx, backup, nil))
	client, err = kit.Dial(restored.ctx, restored.Cluster)
	check(t, err)
	total := int64(savers)
	books := restored.settle(client)
	for _, cents := range books {
		total += cents
	}
	if total != 0 || books[mint] != k.books[mint] {
		t.Fatalf("after the restore the accounts add up to %d, and the mint has %d", total, books[mint])
	}
	t.Log(k.payments, "payments")
}

// In turn, a split loses its giver's leader, its taker's leader, and every host. The program that has asked for it is killed too.
func TestTheMoneyAddsUpThroughKillsDuringSplits(t *testing.T) {
	testenv.NeedsRealClock(t)
	c := newCluster(t, 6, 3, 3)
	for _, h := range c.Hosts {
		c.start(h.ID, 0)
	}
	client := c.found()
	k, booksOfFeed := c.hireClerks(), c.followPayments(client)
	lastIndex := func(group afloat.GroupID) (leader afloat.HostID, last uint64) {
		replicas, _ := c.admin.Replicas(c.ctx, group)
		for id, st := range replicas {
			if st.Leader == id {
				leader, last = id, st.Last
			}
		}
		return leader, last
	}
	for giver := afloat.GroupID(1); giver <= 3; giver++ {
		k.work()
		taker := giver + 3
		check(t, c.admin.AddGroups(c.ctx, int(taker), nil))
		c.awaitHealthy()
		giversLeader, _ := lastIndex(giver)
		takersLeader, empty := lastIndex(taker)
		c.hosts[0] = c.command("-split", fmt.Sprint(giver))
		check(t, c.hosts[0].Start())
		c.await("the taker is given its first page", func() bool {
			_, last := lastIndex(taker)
			return last >= empty+2
		})
		victims := [][]afloat.HostID{{giversLeader}, {takersLeader}, {1, 2, 3, 4, 5, 6}}[giver-1]
		for _, id := range append(victims, 0) {
			c.kill(id)
		}
		if len(victims) == 1 {
			k.work()
		}
		for _, id := range victims {
			c.start(id, 0)
		}
		c.awaitHealthy()
		if slots, err := client.Slots(c.ctx); err != nil || len(slots.RangesOf(taker)) != 1 {
			t.Fatalf("after the split of group %d, the slots are %v, %v", giver, slots, err)
		}
	}
	if said, err := c.command("-split", "4").Output(); err != nil || string(said) != "Group 7 has taken half of group 4.\n" {
		t.Fatalf("a split says %q, %v", said, err)
	}
	k.work()
	k.dismiss()
	if books := c.settle(client); !maps.Equal(books, k.books) {
		t.Fatalf("the fleet has\n%v, and the clerks were told\n%v", books, k.books)
	}
	c.await("the feed has each payment once", func() bool { return maps.Equal(booksOfFeed(), k.books) })
}
