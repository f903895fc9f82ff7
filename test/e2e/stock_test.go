package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// These tests put stock Redis clients, with their default options, through planned changes.
// Each client has many callers, and each caller has counters of its own, so it knows the one right
// answer to every command. Callers send single INCRs, and pipelines that add to a counter twice and
// then read it. So an error, a duplicate, a lost write and a change of order all show.

const (
	stockCallers  = 128
	stockPassword = "sesame"
	// stockScripts holds the callers that are not in Go. `make test-full` installs their clients.
	stockScripts = "testdata/clients"
	// debianPython is the one that sees Debian's python3-redis.
	debianPython = "/usr/bin/python3"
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
	certs   string // the folder, or "" without TLS
	clients map[string]func() stockReport
	// restarted is set once hosts may have restarted.
	restarted atomic.Bool
}

func TestGoRedisSeesNoErrorAndNoDuplicateInTransfersAndARollout(t *testing.T) {
	r := newStockRig(newShell(t), local.Options{}, false)
	r.startGoRedis(16)
	r.startDialing()
	r.transferLeaders(2)
	r.rollForwardAndBack()
	r.expectNoProblem()
}

func TestStockClientsSeeNoErrorAndNoDuplicate(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("this needs Node and Python clients; run `make test-full`")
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
				r.startGoRedis(stockCallers)
				r.startScript("ioredis", "node", stockScripts+"/callers.js", "ioredis")
				r.startScript("node-redis", "node", stockScripts+"/callers.js", "node-redis")
				r.startScript("redis-py", debianPython, stockScripts+"/callers.py")
				change(r)
				r.expectNoProblem()
			})
		}
	}
}

// With little data a host leads again within moments of its restart, when go-redis still trusts the connections that were closed.
func TestGoRedisSeesNoErrorInAQuickRolloutOverTLS(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("each restart waits 5 s for go-redis; set AFLOAT_LONG=1")
	}
	r := newStockRig(newShell(t), local.Options{}, true)
	r.startGoRedis(stockCallers)
	r.rollForwardAndBack()
	r.expectNoProblem()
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
	r.restarted.Store(true)
	for _, way := range []string{"forward", "back"} {
		r.operate("rollout "+way, "--soak", "200ms", "--yes")
	}
}

func (r *stockRig) expectNoProblem() {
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

func (r *stockRig) startScript(name, program string, args ...any) {
	if _, err := exec.LookPath(program); err != nil {
		r.Fatalf("%v; `make test-full` installs it", err)
	}
	host, port, _ := net.SplitHostPort(r.ClientAddrs()[0])
	args = append(args, host, port, stockCallers)
	if r.certs != "" {
		args = append(args, filepath.Join(r.certs, "client", "ca.crt"), stockPassword)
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
		r.Fatalf("%s did not start; `make test-full` installs it", name)
	}
	r.clients[name] = func() (report stockReport) {
		r.check(stdin.Close())
		r.check(json.NewDecoder(out).Decode(&report))
		return report
	}
}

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
	r.clients["a client that only connects"] = func() stockReport {
		stop()
		return <-reported
	}
}

func (r *stockRig) startGoRedis(callers int) {
	o := &redis.ClusterOptions{Addrs: r.ClientAddrs()[:1]}
	if r.certs != "" {
		credential, err := certs.Load(filepath.Join(r.certs, "client"))
		r.check(err)
		o.TLSConfig, o.Password = credential.ClientConfig(), stockPassword
	}
	client := redis.NewClusterClient(o)
	client.OnNewNode(func(node *redis.Client) { node.AddHook(attemptLog{node.Options().Addr}) })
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
		running.Go(func() { reports[caller] = r.callGoRedis(client, fmt.Sprint("go-redis:", caller), &stopping) })
	}
	r.clients["go-redis"] = func() stockReport {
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
func (r *stockRig) callGoRedis(client *redis.ClusterClient, prefix string, stopping *atomic.Bool) stockReport {
	report, counts := stockReport{Problems: map[string]int{}}, map[string]int{}
	for round := 0; !stopping.Load(); round++ {
		var commands []*redis.Cmd
		var want []int
		attempts := make(chan string, 64)
		add := func(do func(context.Context, ...any) *redis.Cmd, command, key string) {
			if command == "INCR" {
				counts[key]++
			}
			commands = append(commands, do(r.ctx, command, key))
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
			_, _ = pipeline.Exec(context.WithValue(r.ctx, attemptLog{}, attempts)) // each command has its own error
		}
		unsent := false
		for i, command := range commands {
			got, err := command.Int()
			if r.certs != "" && r.restarted.Load() && len(commands) > 1 && errors.Is(err, io.EOF) {
				// No server can spare a pipeline this (see docs/kv.md), but it must have had no effect.
				if unsent {
					continue
				}
				if err = r.expectUnsent(client, commands, counts); err == nil {
					unsent = true
					continue
				}
			}
			if err == nil && got != want[i] {
				err = fmt.Errorf("an answer was off by %d", got-want[i])
			}
			if err != nil {
				report.Problems[fmt.Sprintf("%v, in a batch of %d", err, len(commands))]++
				for len(attempts) > 0 {
					r.Logf("its pipeline had tried %s", <-attempts)
				}
				prefix += "+" // its counters are in doubt
				break
			}
			report.Answers++
		}
		time.Sleep(20 * time.Millisecond)
	}
	return report
}

// expectUnsent checks a pipeline of which some commands met closed connections. The others must have
// succeeded, and each counter must show those alone. It corrects counts to match.
func (r *stockRig) expectUnsent(client *redis.ClusterClient, commands []*redis.Cmd, counts map[string]int) error {
	r.Log("a go-redis pipeline ran out of attempts on closed TLS connections")
	for _, command := range commands {
		switch err := command.Err(); {
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case err != nil && command.Name() == "incr":
			counts[fmt.Sprint(command.Args()[1])]--
		}
	}
	for _, command := range commands {
		key := fmt.Sprint(command.Args()[1])
		if got, err := client.Get(r.ctx, key).Int(); got != counts[key] || err != nil && !errors.Is(err, redis.Nil) {
			return fmt.Errorf("after a pipeline got EOF, a counter was off by %d (%w)", got-counts[key], err)
		}
	}
	return nil
}

// attemptLog is a go-redis hook that changes nothing. It reports each failed attempt of a
// pipeline to a channel in the context, since the caller is shown only the last.
type attemptLog struct{ addr string }

func (attemptLog) DialHook(next redis.DialHook) redis.DialHook          { return next }
func (attemptLog) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (l attemptLog) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, commands []redis.Cmder) error {
		err := next(ctx, commands)
		if attempts, ok := ctx.Value(attemptLog{}).(chan string); ok && commands[0].Err() != nil {
			select {
			case attempts <- fmt.Sprint(l.addr, ": ", commands[0].Err()):
			default:
			}
		}
		return err
	}
}
