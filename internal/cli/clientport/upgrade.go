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

// A door is upgraded by starting a successor, which gets the listeners. The port is never closed, and the old process
// accepts until the successor has said that it can serve. Then unencrypted connections move, each between two commands.
// The state of a TLS connection cannot leave its process, so the old one serves those until their clients close them.

const (
	// predecessorEnv is set if descriptor 3 is a line to the door's previous process.
	predecessorEnv, predecessorFD = "AFLOAT_DOOR_PREDECESSOR", 3
	// orphanTime is how long a door that has handed over goes on serving while no door has the port. A revival takes less.
	orphanTime = time.Second
)

// bequest is what a door tells its successor, as JSON.
type bequest struct {
	// Name is the one under which the door is called.
	Name string `json:"name"`
	// Cluster is the one to serve, or 0 if that is open.
	Cluster afloat.ClusterID `json:"cluster,omitempty"`
	// Reached says that the door serves that cluster. Its successor must then reach the hosts before it takes over.
	Reached bool `json:"reached"`
}

// upgrade is a request for a successor.
type upgrade struct {
	// outdated says that this process can no longer serve its host, so the successor need not prove that it can.
	outdated bool
	// cluster is the one that the successor is to serve, or 0 for the same.
	cluster afloat.ClusterID
}

// awaitSuccessor starts one at each request, and returns the first that is ready. It returns nil once ctx has ended.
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
	giveUp := func() { _, _ = cmd.Process.Kill(), line.Close() } // it has accepted nothing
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

// bequeath returns nil once the successor is ready.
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

// inherit takes the listeners of the door's previous process. It returns a nil line if there is none.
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

// takeOver returns nil once this process may accept.
func (p *process) takeOver(ctx context.Context, predecessor *handoff.Line, b bequest) error {
	if b.Reached {
		ctx, cancel := context.WithTimeout(ctx, startTime/2)
		defer cancel()
		if err := p.door.Ready(ctx); err != nil {
			return fmt.Errorf("reach the hosts: %w", err)
		}
	}
	// A predecessor that gives up kills this process before it closes the line. So if the line ends, the predecessor has died.
	if predecessor.Send(sayReady, nil, nil, sendTime) == nil {
		_, _ = predecessor.Receive()
	}
	if err := p.notePID(); err != nil {
		p.log.Error("the door serves without a pidfile", "err", err)
	}
	return nil
}

// takeIn serves a connection from the predecessor, or passes it on if this process has handed over in its turn.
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

// passOn may be called only after leave has begun.
func (p *process) passOn(kind handoff.Kind, state []byte, conn socket) error {
	if p.successor == nil {
		return errors.New("the door has no successor")
	}
	return p.successor.Send(kind, state, conn, startTime)
}

// handOver returns when this process has no connection left, and its predecessor will send none.
func (p *process) handOver(ctx context.Context, inherited <-chan struct{}) {
	p.callers.hangUp() // they call again, and reach the successor
	go p.stopWithLastDoor(ctx)
	// No connection moves under TLS. So the line ends early, and the successor need not outlive this process.
	if p.Door.TLS != nil {
		go p.stopOnceOutdated(ctx)
		<-inherited
		_ = p.successor.Close()
	} else { // A connection that reads no replies cannot move either.
		defer time.AfterFunc(StopTime, func() { p.stopOnceOutdated(ctx) }).Stop()
	}
	_ = p.door.HandOver(ctx, func(conn net.Conn, state []byte) error { return p.passOn(giveClient, state, conn.(socket)) })
	<-inherited
}

// stopOnceOutdated stops a process that has handed over, once its settings no longer hold. The hosts would
// refuse it for good, or it would serve those whom the new settings shut out. Its clients then connect to the successor.
func (p *process) stopOnceOutdated(ctx context.Context) {
	for !p.replaced && (p.Outdated == nil || !p.Outdated()) {
		if !pause(ctx, orphanTime) {
			return
		}
	}
	p.log.Info("the door's old process stops, since the settings have changed", "pid", os.Getpid())
	p.stop()
}

// stopWithLastDoor stops this process once no door has had the port for orphanTime. Nobody else knows of it any more.
func (p *process) stopWithLastDoor(ctx context.Context) {
	for absent := time.Duration(0); absent < orphanTime && pause(ctx, callPause); absent += callPause {
		if line, err := call(p.callers.name, callPredecessor); err == nil {
			listen(context.Background(), line, p.heed) // the line lasts as long as this process, so that a door that stops can wait for it
			absent = 0
		}
	}
	p.stop()
}
