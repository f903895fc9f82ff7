package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit"
)

// hostVariable holds a [hostSpec] in the environment of a process that is to be one host.
const hostVariable = "AFLOAT_BENCH_KIT_HOST"

// hostSpec says what a host is started with.
type hostSpec struct {
	ID         afloat.HostID
	Dir, Marks string
	Cluster    fleet.Cluster
	// Release is "v1" or "v2". The second has the application level 2, whose rules are the same.
	Release string
}

func (s hostSpec) stateDir() string { return fmt.Sprint(s.Dir, "/state-", s.ID) }

func (s hostSpec) storage() kit.Storage {
	return kit.Storage{Dir: s.stateDir(), CacheBytes: *cacheMiB << 20}
}

func (s hostSpec) settings(listeners [2]net.Listener) (afloat.Config, fleet.Options) {
	return afloat.Config{ID: s.ID, Dir: fmt.Sprint(s.Dir, "/store-", s.ID), RuntimeDir: s.Marks, Listener: listeners[0]},
		fleet.Options{Cluster: s.Cluster, Listener: listeners[1]}
}

// serveHost runs one host until its standard input ends. If a rollout restarts the host, the process is replaced and keeps its id.
func serveHost(encoded string) error {
	var spec hostSpec
	if err := json.Unmarshal([]byte(encoded), &spec); err != nil {
		return err
	}
	config, options := spec.settings([2]net.Listener{})
	next := make(chan string, 2)
	options.Releases, options.Running = []string{"v1", "v2"}, spec.Release
	options.Restart = func(release string) error {
		next <- release
		return nil
	}
	if spec.Release == "v2" {
		bank.Level = 2
	}
	h, err := kit.Start(bank, spec.storage(), config, options)
	if err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		next <- ""
	}()
	spec.Release = <-next
	if err := h.Close(); err != nil || spec.Release == "" {
		return err
	}
	return syscall.Exec("/proc/self/exe", os.Args, spec.environment())
}

func (s hostSpec) environment() []string {
	encoded, _ := json.Marshal(s)
	others := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, hostVariable+"=") })
	return append(others, hostVariable+"="+string(encoded))
}

// processLedger has each host in a process of its own. The callers reach them through kit.Dial.
type processLedger struct {
	kitLedger
	hosts []*hostProcess
	admin *fleet.Client
}

type hostProcess struct {
	spec  hostSpec
	cmd   *exec.Cmd
	input io.Closer
}

func (p *hostProcess) start() (err error) {
	p.cmd = exec.Command(os.Args[0], os.Args[1:]...)
	p.cmd.Env, p.cmd.Stderr = p.spec.environment(), os.Stderr
	if p.input, err = p.cmd.StdinPipe(); err == nil {
		err = p.cmd.Start()
	}
	if err == nil {
		processes = append(processes, p.cmd.Process.Pid)
	}
	return err
}

func (l *processLedger) start(spec hostSpec, listeners [2]net.Listener) error {
	p := &hostProcess{spec: spec}
	err := errors.Join(listeners[0].Close(), listeners[1].Close()) // The host takes their ports, at each start.
	if err == nil {
		err = p.start()
	}
	if err == nil {
		l.hosts = append(l.hosts, p)
	}
	return err
}

func (l *processLedger) connect(ctx context.Context, cluster fleet.Cluster) (err error) {
	if l.admin, err = fleet.NewClient(cluster, fleet.ClientOptions{}); err == nil {
		l.dialed, err = kit.Dial(ctx, cluster)
	}
	return err
}

// rollOut takes each host to the second release in turn, and commits that.
func (l *processLedger) rollOut(ctx context.Context) error {
	if err := l.admin.Forward(ctx, fleet.Rollout{To: fleet.Goal{Release: "v2"}}); err != nil {
		return err
	}
	for _, p := range l.hosts {
		p.spec.Release = "v2"
	}
	return l.admin.Commit(ctx, fleet.Rollout{})
}

// killEach kills each host in turn, starts it again at once, and waits until the fleet is healthy.
func (l *processLedger) killEach(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	began := time.Now()
	for _, p := range l.hosts {
		fmt.Printf("host %d is killed after %.1f s\n", p.spec.ID, time.Since(began).Seconds())
		retire(p.cmd.Process.Pid)
		_, _ = p.cmd.Process.Kill(), p.cmd.Wait() // Wait only tells of the kill.
		if err := p.start(); err != nil {
			return err
		}
		for healthy := false; !healthy; {
			time.Sleep(250 * time.Millisecond)
			status, err := l.admin.Status(ctx)
			if healthy = err == nil && status.Healthy; !healthy && ctx.Err() != nil {
				return fmt.Errorf("the fleet is not healthy after a kill of host %d: %w", p.spec.ID, ctx.Err())
			}
		}
	}
	return nil
}

func (l *processLedger) close() {
	for _, p := range l.hosts {
		_ = p.input.Close()
		_ = p.cmd.Wait()
	}
}
