package e2e

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

// doorBeside is a door of its own, as beside an application.
type doorBeside struct {
	installation
	addr, pidfile string
	args          []any
	process       *exec.Cmd
}

func (r *stockRig) openDoorBeside(program, addr string) *doorBeside {
	d := &doorBeside{installation: r.install(program), addr: addr, pidfile: r.TempDir() + "/pid"}
	d.args = []any{"door", "--cluster", r.File(), "--listen", addr, "--pidfile", d.pidfile, r.passwordFlag()}
	if r.certs != "" {
		d.args = append(d.args, "--tls-cert", r.certs+"/host-1/tls.crt", "--tls-key", r.certs+"/host-1/tls.key")
	}
	d.process = d.start(d.args...)
	r.awaitLine([]string{d.log}, "the door has reached the hosts")
	return d
}

func (d *doorBeside) killAndRestart() {
	d.check(d.process.Process.Signal(syscall.SIGSTOP))
	time.Sleep(100 * time.Millisecond) // the length of the fault, in which every caller sends
	d.check(d.process.Process.Kill())
	d.eventually("the door's port is free", func() bool { // A process that has been killed keeps its sockets for a moment.
		l, err := net.Listen("tcp", d.addr)
		return err == nil && l.Close() == nil
	})
	d.process = d.start(d.args...)
}

func TestWrappedStockClientsCountNothingTwiceAndRunNothingBehindAFailure(t *testing.T) {
	s := shell{t, t.Context()}
	libraries := s.supportedLibraries()
	for _, c := range []struct {
		name, door string
		secure     bool
		down       time.Duration
	}{
		{"today's door", newProgram, false, 22 * time.Second},
		{"with TLS", newProgram, true, time.Second},
		{"the baseline's door", s.buildBaseline()[1].Path, false, time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newStockRig(newLoneShell(t), local.Options{Hosts: 3, Groups: 4, Release: local.New}, c.secure)
			spare := r.spareHost()
			door := r.openDoorBeside(c.door, spare.Client)
			link := r.linkTo(door.addr, spare.Admin)
			// Time opens the slots of the baseline's door, so a starved client could run behind a mistake there.
			load := r.startLedger(r.startWrapped(libraries, link.addr, "plain", "cluster"), c.door == newProgram)
			for range 2 {
				for _, fault := range []linkFault{resetBothSides, resetOnlyClient, deliverLate} {
					link.inflict(fault, 0)
					load.flow()
				}
				door.killAndRestart()
				load.flow()
			}
			link.inflict(resetBothSides, c.down)
			load.verify()
		})
	}
}

func TestWrappedStockClientsInClusterModeOutlastTheHostsDoors(t *testing.T) {
	libraries := shell{t, t.Context()}.supportedLibraries()
	r := newStockRig(newLoneShell(t), local.Options{Hosts: 3, Groups: 4, Release: local.New}, false)
	load := r.startLedger(r.startWrapped(libraries, r.addr, "cluster"), true)
	for _, h := range r.Hosts() { // One of them is the master.
		pid, err := r.DoorPID(h.ID)
		r.check(err)
		r.check(syscall.Kill(pid, syscall.SIGSTOP))
		time.Sleep(4 * time.Second) // the length of the fault, after which the other doors name another master
		r.check(syscall.Kill(pid, syscall.SIGKILL))
		load.flow()
	}
	load.verify()
}

func TestAWrappedStockClientGoesOnAtOnceAfterAMistake(t *testing.T) {
	libraries := shell{t, t.Context()}.supportedLibraries()
	r := newStockRig(newLoneShell(t), local.Options{Hosts: 1, Groups: 2, Release: local.New}, false)
	clients := r.startWrapped(libraries, r.openDoorBeside(newProgram, r.spareHost().Client).addr, "plain", "cluster")
	var callers sync.WaitGroup
	defer callers.Wait()
	for _, c := range clients {
		add := []string{"INCRBY", c.name, "1"}
		callers.Go(func() {
			for round, mistake := range [][]string{{"INCRBY", c.name, "x"}, {"EXPIRE", c.name, "1"}, {"SET", c.name, "1", "EX", "1"}} {
				got := c.send(batch{Commands: append([][]string{mistake}, slices.Repeat([][]string{add}, 100)...), Stream: true})
				next := c.send(batch{Commands: [][]string{add}, Stream: true})
				if slices.ContainsFunc(got, func(reply string) bool { return !isFailure(reply) }) || next[0] != fmt.Sprint("=", round+1) {
					t.Errorf("%s: %q and what was behind it got %q, and the next command %q", c.name, mistake, slices.Compact(got), next)
				}
			}
		})
	}
}

// Twenty callers keep one connection busy in one slot, so it is never without an outstanding reply unless the wrapper waits.
func TestCallersThatShareIoredisOrNodeRedisGetTheirSlotBackAfterAMistake(t *testing.T) {
	libraries := slices.DeleteFunc(shell{t, t.Context()}.supportedLibraries(), func(l library) bool { return l.command[0] != "node" })
	r := newStockRig(newLoneShell(t), local.Options{Hosts: 1, Groups: 2, Release: local.New}, false)
	for _, c := range r.startWrapped(libraries, r.addr, "plain", "cluster") {
		var callers sync.WaitGroup
		for caller := range 20 {
			callers.Go(func() {
				for done := 0; done < 20 && r.ctx.Err() == nil; {
					if caller == 0 && done == 5 {
						c.send(batch{Commands: [][]string{{"EXPIRE", c.name, "1"}}, Stream: true})
					}
					if reply := c.send(batch{Commands: [][]string{{"INCR", c.name}}, Stream: true})[0]; !isFailure(reply) {
						done++
					} else if reply[0] != '-' {
						t.Errorf("%s got %s", c.name, reply)
						return
					}
				}
			})
		}
		if callers.Wait(); c.send(batch{Commands: [][]string{{"GET", c.name}}, Stream: true})[0] != "=400" {
			t.Errorf("%s has not counted to 400", c.name)
		}
	}
}

func TestAWrappedIoredisClusterClientServesWhileAGroupIsDown(t *testing.T) {
	libraries := slices.DeleteFunc(shell{t, t.Context()}.supportedLibraries(), func(l library) bool { return !strings.HasSuffix(l.name, "ioredis") })
	r := newStockRig(newShell(t), local.Options{Hosts: 6, Zones: 3, Replicas: 3, Groups: 2}, false)
	door, client := r.openDoorBeside(newProgram, r.spareHost().Client), r.dial()
	topology := client.Topology()
	for _, id := range topology.Groups[1-topology.IndexOf(kv.Slot("warm-up"))].Members {
		r.check(r.Kill(r.ctx, id))
	}
	stock := r.connect(door.addr, nil)
	stock.expect("CLUSTER INFO", "$")
	if state, _ := stock.in.ReadString('\n'); state != "cluster_state:fail\r\n" {
		t.Errorf("the door says %q", state)
	}
	r.startWrapped(libraries, door.addr, "cluster") // That reads a key of the other group.
}

func TestTheWrapperRefusesTheClusterClientOfNodeRedis(t *testing.T) {
	shell{t, t.Context()}.supportedLibraries()
	for _, version := range []string{"redis-oldest", "redis"} {
		newLoneShell(t).refuses("reorders commands", "node", stockScripts+"/relay.js", version, "cluster", "127.0.0.1", 0)
	}
}
