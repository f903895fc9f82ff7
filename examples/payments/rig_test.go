package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/kit"
)

// asProgram makes the test's own program behave as the example.
const asProgram = "PAYMENTS_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) == "" {
		os.Exit(m.Run())
	}
	go func(parent int) { // No host outlives a test that has crashed.
		for os.Getppid() == parent {
			time.Sleep(time.Second)
		}
		os.Exit(1)
	}(os.Getppid())
	if strings.HasSuffix(os.Args[0], "-wrong") { // This build sends a credit that gives a cent less.
		credit = kit.NewMessage(bank, "short credit", func(tx *kit.Tx, cents int64) { add(tx, Account{Cents: cents - 1}) })
	}
	main()
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// cluster is real processes.
type cluster struct {
	fleet.Cluster
	t            testing.TB
	ctx          context.Context
	dir, runtime string
	admin        *fleet.Client
	hosts        map[afloat.HostID]*exec.Cmd
}

func newCluster(t testing.TB, hosts, groups, replicas int) *cluster {
	ctx, cancel := testenv.WithLimit(t.Context(), t, 5*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, dir: t.TempDir(), runtime: afloattest.RuntimeDir(t), hosts: map[afloat.HostID]*exec.Cmd{}}
	ports, release, err := local.ChoosePorts(0, hosts)
	check(t, err)
	t.Cleanup(release)
	c.Groups, c.Replicas = groups, replicas
	for id := range afloat.HostID(hosts) {
		h := ports.Host(id + 1)
		h.Zone = fmt.Sprint("zone-", int(id)%replicas)
		c.Hosts = append(c.Hosts, h)
	}
	check(t, c.Save(c.dir+"/cluster.json"))
	c.admin, err = fleet.NewClient(c.Cluster, fleet.ClientOptions{})
	check(t, err)
	t.Cleanup(func() {
		for id := range c.hosts {
			c.kill(id)
		}
	})
	return c
}

func (c *cluster) command(args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], append(args, "-cluster", c.dir+"/cluster.json", "-data", c.dir, "-runtime-dir", c.runtime)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), asProgram+"=1"), c.t.Output()
	return cmd
}

func (c *cluster) start(id afloat.HostID, skew time.Duration) {
	c.hosts[id] = c.command("-id", fmt.Sprint(id), "-skew", skew.String())
	check(c.t, c.hosts[id].Start())
}

func (c *cluster) kill(id afloat.HostID) {
	c.hosts[id].Process.Kill()
	c.hosts[id].Wait()
	delete(c.hosts, id)
}

// found founds the fleet on its running hosts, and returns a client in this process.
func (c *cluster) found() *kit.Client {
	plan, err := c.admin.PlanInit(c.ctx)
	check(c.t, err)
	_, err = c.admin.Init(c.ctx, plan.Token)
	check(c.t, err)
	client, err := kit.Dial(c.ctx, c.Cluster)
	check(c.t, err)
	return client
}

func (c *cluster) await(what string, condition func() bool) {
	c.t.Helper()
	for ; !condition(); time.Sleep(10 * time.Millisecond) {
		if c.ctx.Err() != nil {
			c.t.Fatal("gave up waiting until", what)
		}
	}
}

func (c *cluster) awaitHealthy() {
	c.t.Helper()
	c.await("the fleet is healthy", func() bool {
		st, err := c.admin.Status(c.ctx)
		return err == nil && st.Healthy
	})
}

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// insist sends a request to any host until it has a definite answer.
func (c *cluster) insist(method, path string, p Payment) (status int, a Account) {
	data, _ := json.Marshal(p)
	for ; c.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		req, _ := http.NewRequestWithContext(c.ctx, method, "http://"+c.Hosts[rand.IntN(len(c.Hosts))].Client+"/accounts/"+path, bytes.NewReader(data))
		resp, err := web.Do(req)
		if err != nil {
			continue
		}
		body, err := io.ReadAll(resp.Body)
		if resp.Body.Close(); err == nil && resp.StatusCode != http.StatusServiceUnavailable {
			json.Unmarshal(body, &a)
			return resp.StatusCode, a
		}
	}
	return 0, a
}

// clerks pay without pause, and keep their own books of what was acknowledged.
type clerks struct {
	*cluster
	dismiss func()

	mu       sync.Mutex
	books    map[string]int64
	payments int
}

const accounts = 200

// anyAccount draws a few accounts far more often than the rest.
func anyAccount() string { return fmt.Sprint("account-", rand.IntN(1+rand.IntN(accounts))) }

func (c *cluster) hireClerks() *clerks {
	k := &clerks{cluster: c, books: map[string]int64{}}
	for i := range accounts {
		k.pay(mint, Payment{To: fmt.Sprint("account-", i), Cents: 1000})
	}
	ctx, stop := context.WithCancel(c.ctx)
	var working sync.WaitGroup
	k.dismiss = func() { stop(); working.Wait() }
	c.t.Cleanup(k.dismiss)
	for range 8 {
		working.Go(func() {
			for ctx.Err() == nil {
				k.pay(anyAccount(), Payment{To: anyAccount(), Cents: 1 + rand.Int64N(400), Seconds: uint32(rand.IntN(4) / 3)})
			}
		})
	}
	return k
}

// pay makes a transfer, or places a hold and perhaps captures it. It sends the last request twice.
func (k *clerks) pay(from string, p Payment) {
	path := fmt.Sprint(from, "/transfers/", rand.Uint64())
	if p.Seconds > 0 {
		hold := fmt.Sprint(from, "/holds/", rand.Uint64())
		if k.insist(http.MethodPut, hold, p); rand.IntN(2) == 0 {
			return
		}
		path = fmt.Sprint(hold, "/captures/", rand.Uint64())
	}
	status, a := k.insist(http.MethodPut, path, p)
	again, b := k.insist(http.MethodPut, path, p)
	if k.ctx.Err() == nil && (status != again || a != b || (status != http.StatusOK && status != http.StatusConflict) || (from != mint && a.Cents < a.Held)) {
		k.t.Errorf("%s is answered %d %+v, and then %d %+v", path, status, a, again, b)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if status == http.StatusOK {
		k.books[from] -= p.Cents
		k.books[p.To] += p.Cents
		k.payments++
	}
}

// work waits until some more payments are acknowledged.
func (k *clerks) work() {
	k.t.Helper()
	count := func() int {
		k.mu.Lock()
		defer k.mu.Unlock()
		return k.payments
	}
	goal := count() + 300
	k.await("payments go on", func() bool { return count() >= goal })
}

// settle waits until no money is on its way and no hold is left, and returns every balance.
func (c *cluster) settle(client *kit.Client) map[string]int64 {
	c.t.Helper()
	c.await("every message has arrived", func() bool {
		n, err := client.Undelivered(c.ctx)
		return err == nil && n == 0
	})
	_, a := c.insist(http.MethodGet, mint, Payment{})
	books := map[string]int64{mint: a.Cents}
	for i := range accounts {
		name := fmt.Sprint("account-", i)
		c.await("the holds of "+name+" have lapsed", func() bool {
			status, a := c.insist(http.MethodGet, name, Payment{})
			books[name] = a.Cents
			return status == http.StatusOK && a.Held == 0
		})
	}
	return books
}

// followPayments keeps books of the clerks' accounts from the feed alone, and returns a function that copies them.
func (c *cluster) followPayments(client *kit.Client) func() map[string]int64 {
	var mu sync.Mutex
	books := map[string]int64{}
	go payments.Follow(c.ctx, client, "auditor", func(events []kit.Event[Payment]) error {
		mu.Lock()
		defer mu.Unlock()
		for _, e := range events {
			if books[e.Key] -= e.Value.Cents; strings.HasPrefix(e.Value.To, "account-") {
				books[e.Value.To] += e.Value.Cents
			}
		}
		return nil
	})
	return func() map[string]int64 {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(books)
	}
}
