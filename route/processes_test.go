//go:build unix

package route_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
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
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/route"
)

// counter adds its step for each command. It answers a query with its sum, and the host that it is on.
type counter struct{ sum, step, host uint64 }

func (c *counter) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		c.sum += c.step
		cmd.Result = binary.BigEndian.AppendUint64(nil, c.sum)
	}
	return nil
}

func (c *counter) Query(context.Context, []byte) ([]byte, error) {
	return binary.Append(nil, binary.BigEndian, []uint64{c.sum, c.host})
}

func (c *counter) Restore(_ afloat.Point, r io.Reader) error {
	return binary.Read(r, binary.BigEndian, &c.sum)
}

func (c *counter) Snapshot(afloat.Point) func(io.Writer) error {
	sum := c.sum
	return func(w io.Writer) error { return binary.Write(w, binary.BigEndian, sum) }
}

// asHost makes the test's own program a host with two kinds, until its input ends.
const asHost = "ROUTE_TEST_HOST"

func TestMain(m *testing.M) {
	var id afloat.HostID
	if _, err := fmt.Sscan(os.Getenv(asHost), &id); err != nil {
		os.Exit(m.Run())
	}
	kind := func(name string, step uint64) afloat.Kind {
		return afloat.Kind{Name: name, New: func(afloat.GroupID) afloat.StateMachine { return &counter{step: step, host: uint64(id)} }}
	}
	cluster, err := fleet.LoadCluster("cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	slog.SetLogLoggerLevel(slog.LevelWarn)
	agent, err := fleet.Start(afloat.Config{ID: id, Dir: fmt.Sprint("host-", id), RuntimeDir: os.Args[1], Kinds: []afloat.Kind{kind("ones", 1), kind("tens", 10)}},
		fleet.Options{Cluster: cluster})
	if err != nil {
		log.Fatal(err)
	}
	route.Serve(agent, nil)
	io.Copy(io.Discard, os.Stdin)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startProcesses founds one group of the kind "ones" on three of four hosts. It returns a function that runs the operator's tool.
func startProcesses(ctx context.Context, t *testing.T) (*route.Client, *fleet.Client, map[afloat.HostID]*os.Process, func(args string) (string, error)) {
	dir, runtime, hosts := t.TempDir(), afloattest.RuntimeDir(t), map[afloat.HostID]*os.Process{}
	check(t, exec.CommandContext(ctx, "env", "CGO_ENABLED=0", "go", "build", "-o", dir+"/afloat", "../cmd/afloat").Run())
	ports, release, err := local.ChoosePorts(0, 4)
	check(t, err)
	t.Cleanup(release)
	cluster := fleet.Cluster{Groups: 1, Replicas: 3}
	for id := range afloat.HostID(4) {
		cluster.Hosts = append(cluster.Hosts, ports.Host(id+1))
		cluster.Hosts[id].Zone = fmt.Sprint("zone-", id+1)
	}
	check(t, cluster.Save(dir+"/cluster.json"))
	for _, h := range cluster.Hosts {
		cmd := exec.Command(os.Args[0], runtime)
		cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), fmt.Sprint(asHost, "=", h.ID)), t.Output()
		_, err := cmd.StdinPipe()
		check(t, err)
		check(t, cmd.Start())
		t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
		hosts[h.ID] = cmd.Process
	}
	admin, err := fleet.NewClient(cluster, fleet.ClientOptions{})
	check(t, err)
	plan, err := admin.PlanInit(ctx)
	check(t, err)
	_, err = admin.Init(ctx, plan.Token)
	check(t, err)
	client, err := route.Dial(ctx, admin)
	check(t, err)
	return client, admin, hosts, func(args string) (string, error) {
		out, err := exec.CommandContext(ctx, dir+"/afloat", append(strings.Fields(args), "--cluster", dir+"/cluster.json")...).CombinedOutput()
		return string(out), err
	}
}

func TestASecondKindCountsEachWriteOnceAndItsReadOnlyReplicaShowsEach(t *testing.T) {
	testenv.NeedsRealClock(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	client, admin, hosts, operate := startProcesses(ctx, t)
	must := func(args ...any) {
		t.Helper()
		if out, err := operate(fmt.Sprint(args...)); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	for kind, remedy := range map[string]string{"tens": "rollout commit", "hundreds": "not among the Config.Kinds"} {
		if out, err := operate("group add --total 1 --kind " + kind); err == nil || !strings.Contains(out, remedy) {
			t.Fatalf("adding %s gave %v\n%s", kind, err, out)
		}
	}
	must("rollout commit --yes")
	for _, args := range []string{"--kind tens --total 2", "--kind tens --total 2", "--kind ones --total 2", "--kind tens --total 3"} {
		must("group add ", args)
	}
	const group = 2
	dir, err := admin.Directory(ctx)
	check(t, err)
	voters := dir.Groups[group-1]
	reader := dir.Hosts[slices.IndexFunc(dir.Hosts, func(h fleet.Host) bool { return !voters.Has(h.ID) })].ID
	must("group add-read-only --groups 2 --host ", reader)
	for kind, want := range map[string][]afloat.GroupID{"ones": {1, 4}, "tens": {2, 3, 5}} {
		if got, err := client.GroupsOf(ctx, kind); !slices.Equal(got, want) {
			t.Fatalf("the groups of %s are %v, %v; want %v", kind, got, err, want)
		}
	}

	// The group refuses this level. That says nothing of an earlier call with the same id.
	retry := afloat.Request{ID: afloat.RequestID{Client: 1, Seq: 1}, Level: 9}
	if _, err := client.Do(ctx, group, retry); !errors.Is(err, afloat.ErrRefused) || !errors.Is(err, afloat.ErrUnknown) || errors.Is(err, afloat.ErrNotApplied) {
		t.Fatalf("a request with its own id is refused with %v", err)
	}

	var writes, peekedAt atomic.Uint64
	var writers sync.WaitGroup
	writing, stop := context.WithCancel(ctx)
	defer writers.Wait()
	defer stop()
	for range 4 {
		writers.Go(func() {
			defer stop()
			for ; writing.Err() == nil; writes.Add(1) {
				host, err := writeAndPeek(ctx, client, group)
				if err != nil {
					t.Error(err)
					return
				}
				peekedAt.Store(host)
			}
		})
	}
	awaitPeeks := func(at func(afloat.HostID) bool) {
		t.Helper()
		for goal := writes.Load() + 50; writes.Load() < goal || !at(afloat.HostID(peekedAt.Load())); time.Sleep(time.Millisecond) {
			check(t, writing.Err())
		}
	}
	atReader := func(id afloat.HostID) bool { return id == reader }
	awaitPeeks(atReader)
	for _, frozen := range []afloat.HostID{reader, voters.Hosts[0]} {
		check(t, hosts[frozen].Signal(syscall.SIGSTOP))
		awaitPeeks(func(id afloat.HostID) bool { return id != frozen })
		check(t, hosts[frozen].Signal(syscall.SIGCONT))
		awaitPeeks(atReader)
	}
	must("group checksum --group 2")
	check(t, hosts[voters.Hosts[1]].Kill())
	awaitPeeks(atReader)
	client.SetZone(fmt.Sprint("zone-", voters.Hosts[2]))
	awaitPeeks(func(id afloat.HostID) bool { return id == voters.Hosts[2] })
	client.SetZone("")
	awaitPeeks(atReader)
	must("group remove-read-only --host ", reader)
	awaitPeeks(voters.Has)

	stop()
	for range 3000 {
		writers.Go(func() {
			if _, err := client.Do(ctx, group, afloat.Request{}); err != nil {
				t.Error(err)
			}
			writes.Add(1)
		})
	}
	var burstOver atomic.Bool
	go func() { writers.Wait(); burstOver.Store(true) }()
	for ; !burstOver.Load(); time.Sleep(5 * time.Millisecond) {
		if open, err := os.ReadDir("/dev/fd"); err != nil || len(open) > 600 {
			t.Fatalf("a burst of writes has %d files open: %v", len(open), err)
		}
	}
	data, err := client.Read(ctx, group, nil)
	if check(t, err); binary.BigEndian.Uint64(data) != 10*writes.Load() {
		t.Fatalf("%d writes of ten have made %d", writes.Load(), binary.BigEndian.Uint64(data))
	}
}

// writeAndPeek returns the host that has shown the write.
func writeAndPeek(ctx context.Context, client *route.Client, group afloat.GroupID) (host uint64, err error) {
	written, err := client.Do(ctx, group, afloat.Request{})
	if err != nil {
		return 0, err
	}
	seen, err := client.Peek(ctx, group, [...]uint64{written.Index, route.Latest}[written.Index%2], nil)
	if err != nil {
		return 0, err
	}
	if binary.BigEndian.Uint64(seen.Data) < binary.BigEndian.Uint64(written.Data) {
		return 0, fmt.Errorf("after the write %+v, a peek gave %+v", written, seen)
	}
	return binary.BigEndian.Uint64(seen.Data[8:]), nil
}
