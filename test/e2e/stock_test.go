package e2e

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

// These tests put stock Redis clients, plain and cluster, wrapped and with their default options, through changes and faults.
// Each client has several callers, and each caller has counters of its own, so it knows the one right
// answer to every command. Callers send single INCRs, and pipelines that add to a counter twice and
// then read it. So an error, a duplicate, a lost write and a change of order all show.

const (
	stockCallers, manyStockCallers = 4, 64
	stockPassword                  = "sesame"
	// stockScripts holds the callers that are not in Go. `make test-ci` installs their clients.
	stockScripts = "testdata/clients"
	// debianPython is the one that sees Debian's python3-redis.
	debianPython = "/usr/bin/python3"
	// stockTimeout is the longest that any of the clients waits for a reply before it sends again.
	stockTimeout = 5 * time.Second
)

// stockReport is what a client's callers saw. A script prints "ready" once it is connected, and
// this as JSON after its standard input has closed.
type stockReport struct {
	Answers  int            `json:"answers"`
	Problems map[string]int `json:"problems"`
}

// stockRig is a cluster with stock clients at work on it.
type stockRig struct {
	rig
	certs string // the folder, or "" without TLS
	// addr is the address that clients are given. It begins as host 1's.
	addr string
	// clients are stopped by these functions. After each round, a client's first caller adds to the key "progress of NAME".
	clients map[string]func() stockReport
	// rotating is the password for new connections, in a test that changes it.
	rotating atomic.Pointer[string]
}

func TestStockClientsSeeNothingOfHostsThatRollDieOrFreezeNorOfNewDoors(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			r := newStockRig(newLoneShell(t), local.Options{Hosts: 4, Replicas: 3, Groups: 8}, secure) // so each door's host lacks some keys
			r.startAllClients(stockCallers)
			r.rollForwardAndBack()
			for _, h := range r.Hosts() {
				r.check(r.Kill(r.ctx, h.ID))
				r.clientsFlow()
				r.upgradeDoor(h.ID)
				r.revive(h.ID)
			}

			r.check(r.Signal(1, syscall.SIGSTOP))
			time.Sleep(stockTimeout + time.Second) // the length of the fault
			r.clientsFlow()
			r.check(r.Signal(1, syscall.SIGCONT))

			r.operate("rollout forward", "--yes")
			r.operate("rollout commit", "--yes") // from here on, a slot's queued commands share a log entry
			for _, h := range r.Hosts() {
				r.upgradeDoor(h.ID)
			}
			r.check(r.Kill(r.ctx, 2))
			r.clientsFlow()
			r.revive(2)
			r.check(r.Stop(r.ctx, 1))
			r.expectNoProblem()
		})
	}
}

func TestGoRedisSeesNoErrorAndNoDuplicateInTransfersAndARollout(t *testing.T) {
	r := newStockRig(newShell(t), local.Options{}, false)
	r.startGoRedis("cluster", 16)
	r.startGoRedis("plain", 16)
	r.startDialing()
	r.transferLeaders(2)
	r.rollForwardAndBack()
	r.expectNoProblem()
}

func TestStockClientsSeeNoErrorAndNoDuplicate(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("this is a heavy load; run `make test-full`")
	}
	for name, change := range map[string]func(*stockRig){
		"transfers": func(r *stockRig) { r.transferLeaders(10) },
		"rollout": func(r *stockRig) {
			// With enough data, a host gives its leaders away for a copy, and gets them back without restarting.
			r.operate("bench", "--preload", "--keys", 60_000, "--sizes", "1KiB", "--for", "1s", "--quiet", r.passwordFlag())
			r.rollForwardAndBack()
		},
	} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, TLS %t", name, secure), func(t *testing.T) {
				// One at a time, since each is a heavy load; and a copy gives way to that load, so it needs more patience.
				ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
				t.Cleanup(cancel)
				r := newStockRig(shell{t, ctx}, local.Options{Hosts: 10, Groups: 64}, secure)
				r.startAllClients(manyStockCallers)
				change(r)
				r.expectNoProblem()
			})
		}
	}
}

// With little data a host leads again within moments of its restart.
func TestGoRedisSeesNoErrorInAQuickRolloutOverTLS(t *testing.T) {
	r := newStockRig(newShell(t), local.Options{}, true)
	r.startGoRedis("cluster", 2*manyStockCallers)
	r.rollForwardAndBack()
	r.expectNoProblem()
}

// The door must answer before a client's own timeout has it send again. Errors are right here, but a duplicate is not.
func TestNoStockClientCountsTwiceWhileThereIsNoQuorum(t *testing.T) {
	r := newStockRig(newLoneShell(t), local.Options{Hosts: 3, Groups: 4}, false)
	r.startAllClients(stockCallers)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		r.check(errors.Join(r.Signal(2, signal), r.Signal(3, signal)))
		if signal == syscall.SIGSTOP {
			time.Sleep(stockTimeout + time.Second) // the length of the fault
		}
	}
	r.clientsFlow()
	for name, stop := range r.clients {
		for problem, times := range stop().Problems {
			if !strings.Contains(problem, "UNKNOWN") && !strings.Contains(problem, "not run") {
				r.Errorf("%s, %d times: %s", name, times, problem)
			}
		}
	}
}

func newStockRig(s shell, o local.Options, secure bool) *stockRig {
	r := &stockRig{clients: map[string]func() stockReport{}}
	if secure {
		r.certs = s.TempDir()
		s.check(os.WriteFile(r.certs+"/password", []byte(stockPassword), 0o600))
		o.HostArgs = []string{r.passwordFlag()}
		o.Prepare = func(c *fleet.Cluster) {
			c.Certs = r.certs
			s.check(c.Save(r.certs + "/cluster.json"))
			s.succeeds(newProgram, "certs", "--cluster", r.certs+"/cluster.json")
		}
	}
	r.rig = s.up(o)
	r.addr = r.ClientAddrs()[0]
	return r
}

func (r *stockRig) passwordFlag() string {
	if r.certs == "" {
		return "--password-file="
	}
	return "--password-file=" + r.certs + "/password"
}

// transferLeaders moves the leaders of a dozen groups to and fro, sometimes back at once and sometimes after a rest.
func (r *stockRig) transferLeaders(rounds int) {
	dir, err := r.Fleet().Directory(r.ctx)
	r.check(err)
	for round := range rounds {
		for _, g := range dir.Groups[:12] {
			for _, to := range []afloat.HostID{g.Hosts[1], g.Hosts[0], g.Hosts[2]}[:1+(round+1)%3] {
				r.operate("group transfer", "--group", g.Group, "--host", to)
			}
		}
		time.Sleep(time.Duration(round%3) * 700 * time.Millisecond)
	}
}

func (r *stockRig) rollForwardAndBack() {
	for _, way := range []string{"forward", "back"} {
		r.operate("rollout "+way, "--soak", "200ms", "--yes")
	}
}

// clientsFlow waits until every client has completed a round that it began after this call.
func (r *stockRig) clientsFlow() {
	r.Helper()
	o := kv.ClientOptions{Addrs: r.ClientAddrs()}
	o.TLS, o.Password = r.credentials()
	client, err := kv.Dial(r.ctx, o)
	r.check(err)
	defer client.Close()
	progress := func(name string) int {
		value, _, err := client.Get(r.ctx, "progress of "+name)
		r.check(err)
		rounds, _ := strconv.Atoi(string(value))
		return rounds
	}
	before := map[string]int{}
	for name := range r.clients {
		before[name] = progress(name)
	}
	for name := range r.clients {
		if name != onlyConnects {
			r.eventually(name+" makes progress", func() bool { return progress(name) >= before[name]+2 })
		}
	}
}

func (r *stockRig) credentials() (*tls.Config, string) {
	if r.certs == "" {
		return nil, ""
	}
	credential, err := certs.Load(filepath.Join(r.certs, "client"))
	r.check(err)
	return credential.ClientConfig(), r.password()
}

func (r *stockRig) password() string { return *cmp.Or(r.rotating.Load(), new(stockPassword)) }

func (r *stockRig) expectNoProblem() {
	r.clientsFlow()
	for _, name := range slices.Sorted(maps.Keys(r.clients)) {
		report := r.clients[name]()
		if r.Logf("%s got %d answers", name, report.Answers); report.Answers == 0 {
			r.Fail()
		}
		for problem, times := range report.Problems {
			r.Errorf("%s, %d times: %s", name, times, problem)
		}
	}
}

func (r *stockRig) startAllClients(callers int) {
	for _, mode := range []string{"plain", "cluster"} {
		r.startGoRedis(mode, callers)
		r.startScript("node", "callers.js", "ioredis", mode, callers)
		r.startScript("node", "callers.js", "node-redis", mode, callers)
		r.startScript(debianPython, "callers.py", "redis-py", mode, callers)
		r.startScript(debianPython, "callers.py", "redis-py-8", mode, callers)
	}
	r.clientsFlow()
}

func (r *stockRig) startScript(program, script, library, mode string, callers int) {
	if _, err := exec.LookPath(program); err != nil {
		r.Fatalf("%v; `make test-ci` installs it", err)
	}
	host, port, _ := net.SplitHostPort(r.addr)
	name, args := library+" "+mode, []any{filepath.Join(stockScripts, script), library, mode, host, port, callers}
	if r.certs != "" {
		args = append(args, filepath.Join(r.certs, "client", "ca.crt"), r.password())
	}
	cmd := r.command(program, args...)
	cmd.Stderr = r.Output()
	stdin, err := cmd.StdinPipe()
	r.check(err)
	stdout, err := cmd.StdoutPipe()
	r.check(err)
	r.check(cmd.Start())
	r.Cleanup(func() { _ = cmd.Wait() }) // the test's context has ended it by then
	out := bufio.NewReader(stdout)
	if line, _ := out.ReadString('\n'); line != "ready\n" {
		r.Fatalf("%s did not start; `make test-ci` installs it", name)
	}
	r.clients[name] = func() (report stockReport) {
		r.check(stdin.Close())
		r.check(json.NewDecoder(out).Decode(&report))
		return report
	}
}

const onlyConnects = "a client that only connects"

// startDialing stands in for redis-py, whose pipelines fail if a connection is refused.
func (r *stockRig) startDialing() {
	ctx, stop := context.WithCancel(r.ctx)
	r.Cleanup(stop)
	reported := make(chan stockReport, 1)
	go func() {
		report := stockReport{Problems: map[string]int{}}
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			for _, addr := range r.ClientAddrs() {
				if socket, err := net.Dial("tcp", addr); err != nil {
					report.Problems[err.Error()]++
				} else if socket.Close() == nil {
					report.Answers++
				}
			}
		}
		reported <- report
	}()
	r.clients[onlyConnects] = func() stockReport {
		stop()
		return <-reported
	}
}

// newGoRedis returns a client in the mode "plain" or "cluster".
func (r *stockRig) newGoRedis(mode string) redis.UniversalClient {
	return goredis.Wrap(r.newBareGoRedis(mode))
}

func (r *stockRig) newBareGoRedis(mode string) redis.UniversalClient {
	secure, password := r.credentials()
	var provider func() (user, password string)
	if r.rotating.Load() != nil {
		provider = func() (string, string) { return "", r.password() }
	}
	if mode == "plain" {
		return redis.NewClient(&redis.Options{Addr: r.addr, TLSConfig: secure, Password: password, CredentialsProvider: provider})
	}
	return redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{r.addr}, TLSConfig: secure, Password: password, CredentialsProvider: provider})
}

func (r *stockRig) startGoRedis(mode string, callers int) {
	r.startCallers("go-redis "+mode, r.newGoRedis(mode), callers)
}

// withONCE ends the name of a client that is not wrapped, and gives each write a request id.
const withONCE = " with ONCE"

func (r *stockRig) startCallers(name string, client redis.UniversalClient, callers int) {
	reports := make([]stockReport, callers)
	var stopping atomic.Bool
	var running sync.WaitGroup
	stop := func() {
		stopping.Store(true)
		running.Wait()
	}
	r.Cleanup(func() {
		stop()
		client.Close()
	})
	for caller := range callers {
		running.Go(func() { reports[caller] = r.callGoRedis(client, name, caller, &stopping) })
	}
	r.clients[name] = func() stockReport {
		stop()
		sum := stockReport{Problems: map[string]int{}}
		for _, report := range reports {
			sum.Answers += report.Answers
			for problem, times := range report.Problems {
				sum.Problems[problem] += times
			}
		}
		return sum
	}
}

// callGoRedis is one caller.
func (r *stockRig) callGoRedis(client redis.UniversalClient, name string, caller int, stopping *atomic.Bool) stockReport {
	prefix := fmt.Sprint(name, ":", caller)
	report, counts := stockReport{Problems: map[string]int{}}, map[string]int{}
	id, seq := rand.Uint64()|1, 0
	words := func(command, key string) []any {
		if seq++; command == "INCR" && strings.HasSuffix(name, withONCE) {
			return []any{"ONCE", id, seq, max(seq-8, 0), 0, command, key} // No pipeline has as many commands as are kept.
		}
		return []any{command, key}
	}
	for round := 0; !stopping.Load(); round++ {
		var commands []*redis.Cmd
		var want []int
		add := func(do func(context.Context, ...any) *redis.Cmd, command, key string) {
			if command == "INCR" {
				counts[key]++
			}
			commands = append(commands, do(r.ctx, words(command, key)...))
			want = append(want, counts[key])
		}
		key := func() string { return prefix + ":" + strconv.Itoa(rand.IntN(1000)) }
		if first := key(); round%2 == 0 {
			add(client.Do, "INCR", first)
		} else {
			pipeline := client.Pipeline()
			for _, k := range []string{first, key(), key(), key(), first} {
				add(pipeline.Do, "INCR", k)
			}
			add(pipeline.Do, "GET", first)
			_, _ = pipeline.Exec(r.ctx) // each command has its own error
		}
		for i, command := range commands {
			got, err := command.Int()
			if err == nil && got != want[i] {
				err = fmt.Errorf("an answer was off by %d", got-want[i])
			}
			if err != nil {
				report.Problems[fmt.Sprintf("%v, in a batch of %d", err, len(commands))]++
				prefix += "+" // its counters are in doubt
				break
			}
			report.Answers++
		}
		if caller == 0 {
			if err := client.Do(r.ctx, words("INCR", "progress of "+name)...).Err(); err != nil {
				report.Problems[err.Error()]++
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
	return report
}
