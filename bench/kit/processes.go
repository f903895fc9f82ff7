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
}

func (s hostSpec) stateDir() string { return fmt.Sprint(s.Dir, "/state-", s.ID) }

func (s hostSpec) settings(listeners [2]net.Listener) (afloat.Config, fleet.Options) {
	return afloat.Config{ID: s.ID, Dir: fmt.Sprint(s.Dir, "/store-", s.ID), RuntimeDir: s.Marks, Listener: listeners[0]},
		fleet.Options{Cluster: s.Cluster, Listener: listeners[1]}
}

// serveHost runs one host on the listeners that it has inherited, until its standard input ends.
func serveHost(encoded string) (err error) {
	var spec hostSpec
	var listeners [2]net.Listener
	err = json.Unmarshal([]byte(encoded), &spec)
	for i := 0; i < len(listeners) && err == nil; i++ {
		listeners[i], err = net.FileListener(os.NewFile(uintptr(3+i), "listener"))
	}
	l := new(kitLedger)
	if err == nil {
		err = l.start(spec, listeners)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, os.Stdin)
	}
	l.close()
	return err
}

// processLedger has each host in a process of its own. The callers reach them through kit.Dial.
type processLedger struct {
	kitLedger
	hosts  []*exec.Cmd
	inputs []io.Closer
}

func (l *processLedger) start(spec hostSpec, listeners [2]net.Listener) error {
	encoded, _ := json.Marshal(spec)
	cmd := exec.Command(os.Args[0], os.Args[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), hostVariable+"="+string(encoded)), os.Stderr
	for _, listener := range listeners {
		file, err := listener.(*net.TCPListener).File() //nolint:forcetypeassert // they listen on TCP
		if err = errors.Join(err, listener.Close()); err != nil {
			return err
		}
		defer file.Close() //nolint:gocritic // both are needed until the start
		cmd.ExtraFiles = append(cmd.ExtraFiles, file)
	}
	input, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err == nil {
		l.hosts, l.inputs, processes = append(l.hosts, cmd), append(l.inputs, input), append(processes, cmd.Process.Pid)
	}
	return err
}

func (l *processLedger) connect(ctx context.Context, cluster fleet.Cluster) (err error) {
	l.dialed, err = kit.Dial(ctx, cluster)
	return err
}

func (l *processLedger) close() {
	for i, cmd := range l.hosts {
		_ = l.inputs[i].Close()
		_ = cmd.Wait()
	}
}
