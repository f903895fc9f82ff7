package clientport

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/handoff"
)

// The proxy is upgraded by starting a successor process, which receives the listeners. The port is never closed, and
// the old process keeps accepting until the successor has said that it can serve. Each unencrypted connection then
// moves to the successor, between two commands. The state of a TLS connection cannot leave its process, so the old
// process serves those until their clients close them.

const (
	// predecessorEnv is set if descriptor 3 is a connection to the proxy's previous process.
	predecessorEnv, predecessorFD = "AFLOAT_DOOR_PREDECESSOR", 3
	// orphanTime is how long a process that has handed over keeps serving while no proxy holds the port. Restarting a
	// proxy takes less.
	orphanTime = time.Second
)

// bequest is the state that a proxy's process passes to its successor, as JSON.
type bequest struct {
	// Name is the name of the proxy's Unix socket.
	Name string `json:"name"`
	// Cluster is the id of the cluster to serve, or 0 if that is not known yet.
	Cluster afloat.ClusterID `json:"cluster,omitempty"`
	// Reached means that the proxy is serving that cluster. The successor must then reach the hosts before it takes
	// over.
	Reached bool `json:"reached"`
}

// upgrade is a request to start a successor process.
type upgrade struct {
	// outdated means that this process can no longer serve its host, so the successor need not reach the hosts before
	// it takes over.
	outdated bool
	// cluster is the cluster that the successor is to serve, or 0 for the current one.
	cluster afloat.ClusterID
}

// awaitSuccessor starts a successor process for each request to upgrade, and returns the Unix connection to the first
// that becomes ready. It returns nil once ctx has ended.
func (p *process) awaitSuccessor(ctx context.Context) *handoff.Line {
	for {
		var u upgrade
		select {
		case <-ctx.Done():
			return nil
		case <-p.Upgrade:
		case u = <-p.upgrades:
		}
		successor, err := p.startSuccessor(ctx, bequest{Name: p.callers.name, Cluster: cmp.Or(u.cluster, p.cluster()), Reached: !u.outdated && p.reached.Load()})
		if err == nil {
			p.replaced = u.outdated
			return successor
		}
		p.log.Error("the door goes on as it is, since its successor did not start", "program", p.Program, "err", err)
	}
}

func (p *process) startSuccessor(ctx context.Context, b bequest) (*handoff.Line, error) {
	ours, theirs, err := handoff.Pair()
	if err != nil {
		return nil, err
	}
	line := handoff.NewLine(ours)
	cmd := exec.Command(p.Program, os.Args[1:]...)
	cmd.Env, cmd.ExtraFiles = append(os.Environ(), predecessorEnv+"=1"), []*os.File{theirs}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	err = cmd.Start()
	if _ = theirs.Close(); err != nil {
		return nil, errors.Join(err, line.Close())
	}
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	giveUp := func() { _, _ = cmd.Process.Kill(), line.Close() } // safe, since the successor has accepted no connection yet
	keep := context.AfterFunc(ctx, giveUp)
	err = p.bequeath(line, b)
	if !keep() {
		err = fmt.Errorf("it was not ready in time: %w", ctx.Err())
	}
	if err == nil {
		err = line.Send(sayGo, nil, nil, sendTime)
	}
	if err != nil {
		giveUp()
		return nil, errors.Join(err, cmd.Wait())
	}
	go cmd.Wait() //nolint:errcheck // only to reap it, should this process outlive it
	p.log.Info("the door hands over", "pid", os.Getpid(), "successor", cmd.Process.Pid)
	return line, nil
}

// bequeath sends the listeners and b to the successor, and returns nil once the successor is ready.
func (p *process) bequeath(successor *handoff.Line, b bequest) error {
	for purpose, l := range p.listeners {
		if err := successor.Send(giveListener, []byte(purpose), l.(socket), sendTime); err != nil {
			return err
		}
	}
	body, _ := json.Marshal(b) // a string and an id cannot fail
	if err := successor.Send(sayBequest, body, nil, sendTime); err != nil {
		return err
	}
	if m, err := successor.Receive(); err != nil || m.Kind != sayReady {
		return errors.New("it ended before it was ready; its own words are above")
	}
	return nil
}

// inherit receives the listeners of the proxy's previous process. It returns a nil line if there is no such process.
func (p *process) inherit() (_ *handoff.Line, b bequest, _ error) {
	if os.Getenv(predecessorEnv) == "" {
		return nil, b, nil
	}
	conn, err := handoff.Open[*net.UnixConn](os.NewFile(predecessorFD, "predecessor"), net.FileConn)
	if err != nil {
		return nil, b, fmt.Errorf("$%s is set, but there is no door to take over from: %w", predecessorEnv, err)
	}
	for line := handoff.NewLine(conn); ; {
		m, err := line.Receive()
		switch {
		case err != nil:
		case m.Kind == giveListener:
			var l net.Listener
			if l, err = handoff.Open[net.Listener](m.Socket, net.FileListener); err == nil {
				p.listeners[string(m.Body)] = l
			}
		case m.Kind == sayBequest:
			err = json.Unmarshal(m.Body, &b)
			p.callers.name = b.Name
			return line, b, err
		}
		if err != nil {
			return nil, b, fmt.Errorf("take over from the running door: %w", err)
		}
	}
}

// takeOver tells the previous process that this one is ready, and returns nil once this process may accept connections.
func (p *process) takeOver(ctx context.Context, predecessor *handoff.Line, b bequest) error {
	if b.Reached {
		ctx, cancel := context.WithTimeout(ctx, startTime/2)
		defer cancel()
		if err := p.door.Ready(ctx); err != nil {
			return fmt.Errorf("reach the hosts: %w", err)
		}
	}
	// A predecessor that gives up kills this process before it closes the Unix connection. So if that connection ends,
	// the predecessor has died.
	if predecessor.Send(sayReady, nil, nil, sendTime) == nil {
		_, _ = predecessor.Receive()
	}
	if err := p.notePID(); err != nil {
		p.log.Error("the door serves without a pidfile", "err", err)
	}
	return nil
}

// takeIn serves a connection from the previous process, or forwards it if this process has already handed over too.
func (p *process) takeIn(m handoff.Message) {
	if m.Kind != giveClient && m.Kind != giveUnsorted {
		return
	}
	conn, err := handoff.Open[*net.TCPConn](m.Socket, net.FileConn)
	if err != nil {
		p.log.Error("a connection was lost in the handover", "err", err)
		return
	}
	p.leaving.RLock()
	defer p.leaving.RUnlock()
	switch {
	case p.left:
		_, _ = p.passOn(m.Kind, m.Body, conn), conn.Close()
	case m.Kind == giveUnsorted:
		p.split.add(conn)
	default:
		if err := p.door.Adopt(conn, m.Body); err != nil {
			p.log.Error("a connection was lost in the handover", "err", err)
			_ = conn.Close()
		}
	}
}

// passOn sends a connection and its state to the successor. It may be called only after leave has begun.
func (p *process) passOn(kind handoff.Kind, state []byte, conn socket) error {
	if p.successor == nil {
		return errors.New("the door has no successor")
	}
	return p.successor.Send(kind, state, conn, startTime)
}

// handOver moves this process's connections to the successor. It returns when none is left, and its own predecessor
// will send no more.
func (p *process) handOver(ctx context.Context, inherited <-chan struct{}) {
	p.callers.hangUp() // the callers reconnect, and reach the successor
	go p.stopWithLastDoor(ctx)
	// TLS connections cannot move. So close the Unix connection to the successor early, and the successor need not
	// outlive this process.
	if p.Door.TLS != nil {
		go p.stopOnceOutdated(ctx)
		<-inherited
		_ = p.successor.Close()
	} else { // A connection whose client reads no replies cannot move either.
		defer time.AfterFunc(StopTime, func() { p.stopOnceOutdated(ctx) }).Stop()
	}
	_ = p.door.HandOver(ctx, func(conn net.Conn, state []byte) error { return p.passOn(giveClient, state, conn.(socket)) })
	<-inherited
}

// stopOnceOutdated stops a process that has handed over, once its settings have changed. The hosts would otherwise
// refuse it permanently, or it would serve clients that the new settings exclude. Its clients then reconnect to the
// successor.
func (p *process) stopOnceOutdated(ctx context.Context) {
	for !p.replaced && (p.Outdated == nil || !p.Outdated()) {
		if !pause(ctx, orphanTime) {
			return
		}
	}
	p.log.Info("the door's old process stops, since the settings have changed", "pid", os.Getpid())
	p.stop()
}

// stopWithLastDoor stops this old process once no proxy has held the port for orphanTime. By then no other process
// knows of it, so nothing else would stop it.
func (p *process) stopWithLastDoor(ctx context.Context) {
	for absent := time.Duration(0); absent < orphanTime && pause(ctx, callPause); absent += callPause {
		if line, err := call(p.callers.name, callPredecessor); err == nil {
			listen(context.Background(), line, p.heed) // stay connected, so that a stopping proxy can wait for this process
			absent = 0
		}
	}
	p.stop()
}
