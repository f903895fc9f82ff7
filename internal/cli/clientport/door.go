package clientport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/buildinfo"
	"github.com/afloat-raft/afloat/internal/cli/handoff"
	"github.com/afloat-raft/afloat/kv"
)

// DoorOptions configure the process of a Redis proxy (door). Listen, Program and Door.Logger are required.
type DoorOptions struct {
	Door kv.DoorOptions
	// Listen is the address for clients.
	Listen string
	// Name, from [Name], attaches the proxy to a host, which then gets the connections from kv.Clients directly. A
	// proxy without a name is standalone, and serves those connections itself.
	Name string
	// Attended makes the proxy stop once its host and its supervisor are both gone.
	Attended bool
	// ClusterIDFile, if set, is where a host's proxy saves the id of its cluster.
	ClusterIDFile string
	// Outdated, if set, reports whether the proxy's settings have changed. It is called whenever a host connects, and
	// if it returns true, the proxy upgrades itself. A process that has already handed over calls it every second, and
	// stops if it returns true.
	Outdated func() bool

	// Each signal on Upgrade starts Program, with this process's arguments, to take over the port.
	Program string
	Upgrade <-chan os.Signal
	// PIDFile, if set, holds the id of the process that accepts clients.
	PIDFile string

	// Metrics, if set, is an address on which MetricsOf's handler is served.
	Metrics   string
	MetricsOf func(*kv.Door) http.Handler
}

// These are the keys of process.listeners, and name each listener's purpose in an upgrade.
const forClients, forCalls, forMetrics = "clients", "calls", "metrics"

// process is the state of one process of the proxy. During an upgrade, two such processes run.
type process struct {
	DoorOptions
	log       *slog.Logger
	door      *kv.Door
	split     *splitter
	listeners map[string]net.Listener
	accepting sync.WaitGroup
	callers   callers
	reached   atomic.Bool // the proxy has learned the topology from a host

	stop     context.CancelFunc
	upgrades chan upgrade
	replaced bool // it has handed over because it could no longer serve

	// leaving is read-locked while a connection from the predecessor is adopted, so that none is adopted after this
	// process has stopped accepting.
	leaving   sync.RWMutex
	left      bool
	successor *handoff.Line // nil unless there is one
}

// RunDoor runs the proxy until ctx ends, or until a successor has taken over and the last connection has moved or
// closed.
func RunDoor(ctx context.Context, o DoorOptions) (err error) {
	p := &process{DoorOptions: o, log: o.Door.Logger, listeners: map[string]net.Listener{}, upgrades: make(chan upgrade, 1)}
	ctx, p.stop = context.WithCancel(ctx)
	defer p.stop()
	defer p.callers.hangUp() // runs last, so that a supervisor sees its line close only once the proxy has stopped
	defer p.callers.awaitPredecessors()
	defer p.closeListeners()

	predecessor, bequest, err := p.inherit()
	if err == nil && predecessor == nil {
		err = p.openListeners()
	}
	if err != nil {
		return err
	}
	p.aim(bequest.Cluster)
	if p.door, err = kv.NewDoor(p.Door); err != nil {
		return err
	}
	defer p.shutDown()
	if err := p.door.Check(p.listeners[forClients]); err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	// Scrapers send the clients' password, so the metrics port needs the same check as the client port. Otherwise the
	// password could cross the network unencrypted, or be guessed there.
	if l := p.listeners[forMetrics]; l != nil && (p.Door.Passwords != nil || p.Door.Password != "") {
		if err := p.door.Check(l); err != nil {
			return fmt.Errorf("listen for metrics, which ask for the door's password: %w", err)
		}
	}
	if predecessor != nil {
		err = p.takeOver(ctx, predecessor, bequest)
	} else if err = p.notePID(); err == nil {
		err = p.openForCalls()
	}
	if err != nil {
		return err
	}
	p.serve()
	inherited := make(chan struct{})
	go func() {
		defer close(inherited)
		if predecessor != nil {
			listen(ctx, predecessor, p.takeIn)
		}
	}()

	refused := make(chan error, 1)
	go func() {
		if err := p.awaitHosts(ctx); err != nil {
			refused <- err
			p.stop()
		}
	}()

	successor := p.awaitSuccessor(ctx)
	p.leave(successor)
	if successor == nil {
		select {
		case err = <-refused:
		default:
			p.log.Info("the door is stopping")
		}
		return errors.Join(err, p.removePID())
	}
	p.handOver(ctx, inherited)
	return nil
}

func (p *process) openListeners() error {
	for purpose, addr := range map[string]string{forClients: p.Listen, forMetrics: p.Metrics} {
		if addr != "" {
			l, err := net.Listen("tcp", addr)
			if err != nil {
				return fmt.Errorf("listen for %s: %w", purpose, err)
			}
			p.listeners[purpose] = l
		}
	}
	return nil
}

// openForCalls opens the proxy's Unix socket. It is the last step that can fail, so a proxy that can be called has
// started successfully.
func (p *process) openForCalls() error {
	p.callers.name = p.Name
	if p.Name == "" { // only its predecessors call it
		p.callers.name = "afloat-door-" + rand.Text()
	}
	l, err := handoff.Listen(p.callers.name)
	if err != nil {
		return errors.Join(fmt.Errorf("listen for the host and the supervisor: %w", err), p.removePID())
	}
	p.listeners[forCalls] = l
	return nil
}

func (p *process) serve() {
	toDoor := func(conn *net.TCPConn) { p.door.ServeConn(conn) }
	toHost := func(conn *net.TCPConn) { p.callers.giveDirect(conn) }
	if p.Name == "" {
		toHost = toDoor
	}
	p.split = newSplitter(toHost, toDoor, func(conn *net.TCPConn) {
		defer conn.Close()
		_ = p.passOn(giveUnsorted, nil, conn)
	})
	p.accepting.Go(func() { accept(p.listeners[forClients], p.log, p.split.add) })
	p.accepting.Go(func() { accept(p.listeners[forCalls], p.log, p.answer) })
	if l := p.listeners[forMetrics]; l != nil {
		l, handler := guardMetrics(p.Door, l, p.MetricsOf(p.door))
		server := http.Server{Handler: handler, ErrorLog: slog.NewLogLogger(p.log.Handler(), slog.LevelDebug),
			ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, MaxHeaderBytes: 16 << 10}
		server.SetKeepAlivesEnabled(false) // so that each scrape reaches the newest process
		p.accepting.Go(func() { _ = server.Serve(l) })
	}
	time.AfterFunc(startTime, p.stopIfUnattended)
	p.log.Info("the door serves", "address", p.listeners[forClients].Addr(), "build", buildinfo.Name(), "pid", os.Getpid())
}

// leave stops accepting connections. Those that the proxy has not begun to serve go to successor, or are closed if that
// is nil.
func (p *process) leave(successor *handoff.Line) {
	p.leaving.Lock()
	p.left, p.successor = true, successor
	p.leaving.Unlock()
	p.closeListeners()
	p.accepting.Wait()
	p.split.stop()
}

func (p *process) closeListeners() {
	for _, l := range p.listeners {
		_ = l.Close()
	}
}

func (p *process) shutDown() {
	ctx, cancel := context.WithTimeout(context.Background(), StopTime)
	defer cancel()
	if err := p.door.Shutdown(ctx); err != nil {
		p.log.Warn("not every client got its answer", "err", err)
	}
}

// notePID writes the pidfile. A failure is an error only for a standalone proxy, since a host's proxy must serve even
// on a full disk.
func (p *process) notePID() error {
	if p.PIDFile == "" {
		return nil
	}
	err := disk.ReplaceFile(disk.OS(), p.PIDFile, fmt.Appendln(nil, os.Getpid()))
	if err == nil {
		return nil
	}
	if err = errors.Join(fmt.Errorf("write the pidfile: %w", err), p.removePID()); p.Name == "" {
		return err
	}
	p.log.Error("the door serves without a pidfile", "err", err)
	return nil
}

func (p *process) removePID() error {
	if err := os.Remove(p.PIDFile); p.PIDFile != "" && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
