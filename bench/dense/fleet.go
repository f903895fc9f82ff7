package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
)

// fleet is the hosts' processes, as the program that measures them sees them.
type fleet struct {
	settings
	ctx       context.Context //nolint:containedctx // its end kills the processes
	root      string
	processes []*process // by host id

	mu sync.Mutex
	// failure is the first error. No order is given after it, so a step need not check each.
	failure error
	// acknowledged counts the writes that must have been applied, and unknown those that may have been.
	acknowledged, unknown float64
}

type process struct {
	*exec.Cmd
	orders  *json.Encoder
	replies *json.Decoder
}

// order goes to a host, and reply comes back, each as a line of JSON.
type order struct {
	Do   string
	Host int
	Path string
}

type reply struct {
	Err     string
	Figures figures
}

type figures map[string]float64

func (f *fleet) found() (err error) {
	if f.root, err = os.MkdirTemp(f.dir, "dense"); err != nil {
		return err
	}
	if f.marks, err = os.MkdirTemp("/dev/shm", "dense"); err != nil {
		return err
	}
	var addresses []string
	var listeners []net.Listener
	for range 2 * f.hosts { // for Raft, and then for the admin ports
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		addresses, listeners = append(addresses, l.Addr().String()), append(listeners, l)
	}
	for _, l := range listeners {
		f.fail(l.Close())
	}
	f.peers, f.processes = strings.Join(addresses, ","), make([]*process, f.hosts+1)
	f.each(f.start)
	if !f.settings.fleet {
		f.tell(1, order{Do: "init"})
	}
	return f.err()
}

// fail notes an error, unless it is nil.
func (f *fleet) fail(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failure = cmp.Or(f.failure, err)
}

func (f *fleet) err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.failure
}

func (f *fleet) start(id int) figures {
	program, err := os.Executable()
	if id == f.hosts {
		program = cmp.Or(f.lastHost, program)
	}
	cmd := exec.CommandContext(f.ctx, program, os.Args[1:]...)
	cmd.Args = append(cmd.Args, "-host", fmt.Sprint(id), "-peers", f.peers, "-dir", f.store(id), "-marks", f.marks)
	cmd.Env, cmd.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", f.cores)), os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err = errors.Join(f.err(), err, inErr, outErr); err == nil {
		err = cmd.Start()
	}
	if f.fail(err); err != nil {
		return nil
	}
	f.processes[id] = &process{cmd, json.NewEncoder(in), json.NewDecoder(out)}
	return f.tell(id, order{Do: "count"})
}

func (f *fleet) store(id int) string { return fmt.Sprint(f.root, "/host-", id) }

func (f *fleet) kill(id int) figures {
	if p := f.processes[id]; p != nil {
		_, _ = p.Process.Kill(), p.Wait() // It may have ended by itself, and a killed process has no status worth reading.
		f.processes[id] = nil
	}
	return nil
}

func (f *fleet) close() error {
	for id := range f.processes {
		f.kill(id)
	}
	return errors.Join(os.RemoveAll(f.root), os.RemoveAll(f.marks))
}

// tell gives a host an order, and waits for its figures.
func (f *fleet) tell(id int, o order) figures {
	r := reply{Figures: figures{}}
	if f.err() != nil && (o.Do != "profile" && o.Do != "unwatch" || f.processes[id] == nil) { // Those two tell most about a step that has failed.
		return r.Figures
	}
	if p := f.processes[id]; p.orders.Encode(o) != nil || p.replies.Decode(&r) != nil {
		r.Err = "its process has ended"
	}
	if r.Err != "" {
		f.fail(fmt.Errorf("host %d: %s: %s", id, o.Do, r.Err))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.acknowledged, f.unknown = f.acknowledged+r.Figures["acknowledged"], f.unknown+r.Figures["failed"]
	delete(r.Figures, "acknowledged")
	return r.Figures
}

// tellAll gives every host an order at once, and adds up their figures.
func (f *fleet) tellAll(do string) figures {
	return f.each(func(id int) figures { return f.tell(id, order{Do: do}) })
}

func (f *fleet) each(do func(id int) figures) figures {
	results, sum := make([]figures, f.hosts), figures{}
	var all sync.WaitGroup
	for i := range results {
		all.Go(func() { results[i] = do(i + 1) })
	}
	all.Wait()
	for _, result := range results {
		for name, value := range result {
			sum[name] += value
		}
	}
	return sum
}
