package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/examples/ledger/book"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/lab/runbook"
)

// The books stay on the hosts, with transfers that the backups lack. A host that believed
// its book would keep those, and skip as many of the later ones.
func TestRestoreLedgerFromBackups(t *testing.T) {
	const page = "../../docs/operating/host-backups.md"
	c, backups := startCluster(t, 3), t.TempDir()
	client, err := fleet.NewClient(c.Cluster, fleet.ClientOptions{})
	check(t, err)
	defer client.Close()
	status, err := client.Status(c.ctx)
	check(t, err)
	cluster := status.ClusterID.String()
	run := func(step runbook.Step, host afloat.HostID) {
		t.Helper()
		step.Run(c.ctx, t, c.dir+"/afloat", "AFLOAT_CLUSTER="+c.dir+"/cluster.json", "BACKUPS="+backups, "HOSTS=1 2 3", "LOST=1000000 1 2 3 4", "CLUSTER_ID="+cluster,
			fmt.Sprint("HOST=", host), "STORE="+c.data(host)+"/store", "RUNTIME="+c.runtime)
	}

	c.pay(1, "before", 5)
	run(runbook.Steps(t, page, "Taking backups", 1)[0], 0)
	c.pay(1, "mistake", 50)
	c.expectEverywhere(`{"bank":{"debits":55,"credits":0},"before":{"debits":0,"credits":5},"mistake":{"debits":0,"credits":50}}`)

	t.Log("One host is restored, which loses nothing.")
	steps := runbook.Steps(t, page, "Restoring one host", 2)
	c.crash(3)
	run(steps[0], 3)
	c.start(3)
	c.awaitAnswers()
	run(steps[1], 3)
	c.awaitHealthy()
	c.expectEverywhere(`{"bank":{"debits":55,"credits":0},"before":{"debits":0,"credits":5},"mistake":{"debits":0,"credits":50}}`)

	t.Log("The fleet is restored as a new cluster, which undoes the mistake.")
	drawn, err := runbook.Steps(t, page, "Choosing the cluster", 1)[0].Try(c.ctx, c.dir+"/afloat", "BACKUPS="+backups, "HOST=1")
	check(t, err)
	cluster = strings.TrimSpace(string(drawn))
	steps = runbook.Steps(t, page, "Restoring a group, or the whole fleet", 3)
	newer := map[afloat.HostID]string{} // where each host's present book is to be kept
	for _, h := range c.Hosts {
		c.crash(h.ID)
		taken, _ := filepath.Glob(c.data(h.ID) + "/book-1.aside-*")
		newer[h.ID] = fmt.Sprint(c.data(h.ID), "/book-1.aside-", len(taken)+1)
	}
	for _, h := range c.Hosts {
		run(steps[0], h.ID)
		c.start(h.ID)
	}
	c.awaitAnswers()
	run(steps[1], 0)
	run(steps[2], 0)
	c.awaitHealthy()
	c.expectEverywhere(`{"bank":{"debits":5,"credits":0},"before":{"debits":0,"credits":5}}`)
	c.afloat("host", "drain", "--host", "1") // so that it follows, and cannot tell a new write from one that its book has
	c.pay(2, "later", 100)
	c.expectEverywhere(`{"bank":{"debits":105,"credits":0},"before":{"debits":0,"credits":5},"later":{"debits":0,"credits":100}}`)

	for _, h := range c.Hosts {
		old, _, err := book.Open(newer[h.ID])
		check(t, err)
		accounts, err := old.Query(c.ctx, nil)
		if !strings.Contains(string(accounts), `"mistake":{"debits":0,"credits":50}`) {
			t.Errorf("the book that host %d has set aside holds %s (%v)", h.ID, accounts, err)
		}
		check(t, old.Close())
	}
}

// The stores are lost, and the books of the old cluster stay on the hosts, with transfers that the backup lacks.
func TestRestoreLedgerFromABackupOfTheFleet(t *testing.T) {
	c, backups := startCluster(t, 3), t.TempDir()
	c.pay(1, "before", 5)
	c.afloat("backup", "--to", backups)
	c.pay(1, "mistake", 5)
	for _, h := range c.Hosts {
		c.crash(h.ID)
		check(t, os.RemoveAll(c.data(h.ID)+"/store"))
	}
	for _, h := range c.Hosts {
		c.start(h.ID)
	}
	c.afloat("restore", "--from", backups, "--yes")
	c.awaitHealthy()
	c.pay(2, "later", 10)
	c.expectEverywhere(`{"bank":{"debits":15,"credits":0},"before":{"debits":0,"credits":5},"later":{"debits":0,"credits":10}}`)
}

// pay books a cent to an account in book 1, so many times.
func (c *cluster) pay(through afloat.HostID, account string, times int) {
	c.t.Helper()
	for n := range times {
		path := fmt.Sprint("/books/1/transfer/", account, "-", n)
		if status, body := c.insist(through, http.MethodPut, path, Entry{Debit: "bank", Credit: account, Cents: 1}); status != http.StatusNoContent {
			c.t.Fatalf("%s is answered %d %s", path, status, body)
		}
	}
}

// expectEverywhere demands one answer for book 1 from each host's own replica.
func (c *cluster) expectEverywhere(want string) {
	c.t.Helper()
	for _, h := range c.Hosts {
		if status, body := c.insistAmong([]fleet.Host{h}, h.ID, http.MethodGet, "/books/1", nil); string(body) != want {
			c.t.Fatalf("host %d answers %d\n%s\nand the book is\n%s", h.ID, status, body, want)
		}
	}
}
