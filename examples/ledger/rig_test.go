package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/examples/ledger/book"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/testenv"
)

type (
	Entry   = book.Entry
	Account = book.Account
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const replicas, books = 3, 4

// cluster is real processes, each under `afloat supervise`.
type cluster struct {
	fleet.Cluster
	t           *testing.T
	ctx         context.Context
	dir         string
	runtime     string
	supervisors map[afloat.HostID]*exec.Cmd
}

// startCluster founds a fleet. With more hosts than replicas, some requests must be sent on.
func startCluster(t *testing.T, hosts int) *cluster {
	ctx, cancel := testenv.WithLimit(t.Context(), t, 5*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, dir: t.TempDir(), runtime: afloattest.RuntimeDir(t), supervisors: map[afloat.HostID]*exec.Cmd{}}
	// Without cgo, as every other program is built, so that the build cache serves them all.
	c.run("env", "CGO_ENABLED=0", "go", "build", "-o", c.dir+"/afloat", "../../cmd/afloat")
	c.run("env", "CGO_ENABLED=0", "go", "build", "-o", c.dir+"/v1", "-tags", "ledger_v1")
	c.run("env", "CGO_ENABLED=0", "go", "build", "-o", c.dir+"/v2")

	ports, release, err := local.ChoosePorts(0, hosts)
	check(t, err)
	t.Cleanup(release)
	c.Groups, c.Replicas = books, replicas
	for id := range afloat.HostID(hosts) {
		h := ports.Host(id + 1)
		h.Zone = fmt.Sprint("zone-", h.ID)
		c.Hosts = append(c.Hosts, h)
	}
	check(t, c.Save(c.dir+"/cluster.json"))
	t.Cleanup(func() {
		for id := range c.supervisors {
			c.crash(id)
		}
	})
	for _, h := range c.Hosts {
		c.start(h.ID)
	}
	plan, err := exec.Command(c.dir+"/afloat", "init", "--dry-run", "--cluster", c.dir+"/cluster.json").Output()
	check(t, err)
	_, token, _ := strings.Cut(string(plan), "\ntoken: ")
	c.afloat("init", "--token", strings.TrimSpace(token))
	c.awaitHealthy()
	return c
}

func (c *cluster) run(program string, args ...string) {
	c.t.Helper()
	if out, err := exec.CommandContext(c.ctx, program, args...).CombinedOutput(); err != nil {
		c.t.Fatalf("%s %v: %v\n%s", program, args, err, out)
	}
}

func (c *cluster) afloat(args ...string) {
	c.t.Helper()
	c.run(c.dir+"/afloat", append(args, "--cluster", c.dir+"/cluster.json")...)
}

func (c *cluster) data(id afloat.HostID) string { return fmt.Sprint(c.dir, "/host-", id) }

func (c *cluster) start(id afloat.HostID) {
	cmd := exec.Command(c.dir+"/afloat", "supervise", "--tied", "--revive=false", "--state", c.data(id)+".release",
		"--release", "v1="+c.dir+"/v1", "--release", "v2="+c.dir+"/v2", "--",
		"-cluster", c.dir+"/cluster.json", "-id", fmt.Sprint(id), "-data", c.data(id), "-runtime-dir", c.runtime,
		"-keep-log", "2048") // so little that a lost book can only come back as a snapshot
	cmd.Stderr, cmd.SysProcAttr = c.t.Output(), &syscall.SysProcAttr{Setpgid: true}
	_, err := cmd.StdinPipe() // it stops when this closes, however the test ends
	check(c.t, err)
	check(c.t, cmd.Start())
	c.supervisors[id] = cmd
}

// crash kills a host and its supervisor. Wait returns once both have let go of their output.
func (c *cluster) crash(id afloat.HostID) {
	syscall.Kill(-c.supervisors[id].Process.Pid, syscall.SIGKILL)
	c.supervisors[id].Wait()
	delete(c.supervisors, id)
}

// eventually reports whether a condition came about before the test's time ran out.
func (c *cluster) eventually(condition func() bool) bool {
	for c.ctx.Err() == nil {
		if condition() {
			return true
		}
		time.Sleep(10 * time.Millisecond)
	}
	return false
}

func (c *cluster) awaitStatus(what string, condition func(fleet.Status) bool) (st fleet.Status) {
	c.t.Helper()
	client, err := fleet.NewClient(c.Cluster, fleet.ClientOptions{})
	check(c.t, err)
	defer client.Close()
	if !c.eventually(func() bool { st, err = client.Status(c.ctx); return err == nil && condition(st) }) {
		c.t.Fatalf("gave up waiting until %s: %v %v", what, st.Problems, err)
	}
	return st
}

func (c *cluster) awaitHealthy() fleet.Status {
	c.t.Helper()
	return c.awaitStatus("the fleet is healthy", func(st fleet.Status) bool { return st.Healthy })
}

func (c *cluster) awaitAnswers() {
	c.t.Helper()
	c.awaitStatus("every host answers", func(st fleet.Status) bool {
		return !slices.ContainsFunc(st.Hosts, func(h fleet.HostStatus) bool { return !h.Up })
	})
}

func (c *cluster) expectRelease(release string) {
	c.t.Helper()
	if got := c.awaitHealthy().Progress; len(got) != 1 || got[0].Release != release {
		c.t.Fatalf("the hosts run %v, want %s", got, release)
	}
}

// insist sends a request to one host, and then to others until it has a definite answer.
func (c *cluster) insist(first afloat.HostID, method, path string, value any) (status int, body []byte) {
	return c.insistAmong(c.Hosts, first, method, path, value)
}

func (c *cluster) insistAmong(hosts []fleet.Host, first afloat.HostID, method, path string, value any) (status int, body []byte) {
	data, _ := json.Marshal(value)
	to := c.Hosts[first-1]
	c.eventually(func() bool {
		req, _ := http.NewRequestWithContext(c.ctx, method, "http://"+to.Client+path, bytes.NewReader(data))
		to = hosts[rand.IntN(len(hosts))]
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		status = resp.StatusCode
		body, err = io.ReadAll(resp.Body)
		return err == nil && status != http.StatusServiceUnavailable
	})
	return status, body
}

func (c *cluster) accounts(first afloat.HostID, book int) (accounts map[string]Account) {
	if status, body := c.insist(first, http.MethodGet, fmt.Sprint("/books/", book), nil); json.Unmarshal(body, &accounts) != nil {
		c.t.Errorf("book %d cannot be read: %d %s", book, status, body)
	}
	return accounts
}

func (c *cluster) anyHost() afloat.HostID { return c.Hosts[rand.IntN(len(c.Hosts))].ID }

// clerks book transfers without pause, one clerk to a book, and audit after each.
type clerks struct {
	*cluster
	dismiss func()
	audits  [books]atomic.Int64

	mu    sync.Mutex
	books map[int]map[string]Account // what was acknowledged
}

func (c *cluster) hireClerks() *clerks {
	k := &clerks{cluster: c, books: map[int]map[string]Account{}}
	var dismissed atomic.Bool
	var working sync.WaitGroup
	k.dismiss = func() { dismissed.Store(true); working.Wait() }
	c.t.Cleanup(k.dismiss)
	names := []string{"ada", "bob", "cyd", "dee", "eve"}
	for book := 1; book <= books; book++ {
		working.Go(func() {
			for n := 0; !dismissed.Load() && c.ctx.Err() == nil; n++ {
				pair := rand.Perm(len(names))
				k.book(book, fmt.Sprint(n), Entry{Debit: names[pair[0]], Credit: names[pair[1]], Cents: 1 + rand.Int64N(999)})
				k.audit(book)
			}
		})
	}
	return k
}

func (k *clerks) book(book int, id string, e Entry) {
	if status, body := k.insist(k.anyHost(), http.MethodPut, fmt.Sprint("/books/", book, "/transfer/", id), e); status != http.StatusNoContent {
		k.t.Errorf("transfer %s in book %d is answered %d %s", id, book, status, body)
	}
	k.note(book, e)
}

func (k *clerks) note(book int, e Entry) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.books[book] == nil {
		k.books[book] = map[string]Account{}
	}
	b := k.books[book]
	b[e.Debit] = Account{Debits: b[e.Debit].Debits + e.Cents, Credits: b[e.Debit].Credits}
	b[e.Credit] = Account{Debits: b[e.Credit].Debits, Credits: b[e.Credit].Credits + e.Cents}
}

// audit demands that debits equal credits, and cover all that was acknowledged before it began.
func (k *clerks) audit(book int) {
	k.mu.Lock()
	acknowledged := total(k.books[book])
	k.mu.Unlock()
	if sum := total(k.accounts(k.anyHost(), book)); sum.Debits != sum.Credits || sum.Debits < acknowledged.Debits {
		k.t.Errorf("book %d sums to %+v, after %+v was acknowledged", book, sum, acknowledged)
	}
	k.audits[book-1].Add(1)
}

func total(accounts map[string]Account) (sum Account) {
	for _, a := range accounts {
		sum = Account{Debits: sum.Debits + a.Debits, Credits: sum.Credits + a.Credits}
	}
	return sum
}

// work waits until every book has taken some more transfers.
func (k *clerks) work() {
	k.t.Helper()
	for i := range k.audits {
		if goal := k.audits[i].Load() + 10; !k.eventually(func() bool { return k.audits[i].Load() >= goal }) {
			k.t.Fatalf("book %d takes no transfers", i+1)
		}
	}
}
