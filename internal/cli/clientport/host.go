package clientport

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/handoff"
	"github.com/afloat-raft/afloat/kv"
)

// Env holds the name of the door that a host's supervisor keeps on the client port. Such a host opens no port itself.
const Env = "AFLOAT_DOOR"

// clusterPoll is how often a host looks whether it has joined a cluster yet.
const clusterPoll = 100 * time.Millisecond

// Port is a host's side of its client port. Addr, Name, Door.Local and Door.Logger are required.
type Port struct {
	// Addr is the address to listen on. If a door that is called Name has it, as after `afloat local stop`, the host uses that door.
	Addr, Name string
	// Door describes the door inside the host, which runs unless another process has the port.
	Door kv.DoorOptions

	host    atomic.Pointer[afloat.Host] // nil until Attach
	stop    context.CancelFunc
	running sync.WaitGroup
	// polled is what a door in another process has last reported, or nil.
	polled atomic.Pointer[kv.Stats]

	// These are nil unless the door is inside.
	listener net.Listener
	door     atomic.Pointer[kv.Door]
	split    *splitter
}

// Attach serves a running host's replicas. It opens the port, unless a door's process has that.
func (p *Port) Attach(host *afloat.Host) error {
	p.Door.Local.Attach(host)
	p.host.Store(host)
	if name := os.Getenv(Env); name != "" {
		p.Name = name
	} else if l, err := net.Listen("tcp", p.Addr); err == nil {
		return p.serve(l)
	} else if !errors.Is(err, syscall.EADDRINUSE) || !IsOpen(p.Name) {
		return fmt.Errorf("listen for clients: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	p.stop = stop
	go p.pollStats(ctx) // A shutdown does not wait for this, since a frozen door would hold it up.

	line, _ := call(p.Name, callHost) // before the host says that it serves
	p.running.Go(func() {
		for {
			if line != nil {
				p.takeConnections(ctx, line)
			} else {
				pause(ctx, callPause)
			}
			if ctx.Err() != nil {
				return
			}
			line, _ = call(p.Name, callHost)
		}
	})
	return nil
}

// IsOpen reports whether a door can be called under a name.
func IsOpen(name string) bool {
	line, err := handoff.Dial(name)
	return err == nil && line.Close() == nil
}

func (p *Port) serve(l net.Listener) error {
	door, err := kv.NewDoor(p.Door)
	if err == nil {
		if err = door.Check(l); err != nil {
			err = errors.Join(err, door.Shutdown(context.Background()))
		}
	}
	if err != nil {
		return errors.Join(fmt.Errorf("listen for clients: %w", err), l.Close())
	}
	p.listener = l
	p.door.Store(door)
	toDoor := func(conn *net.TCPConn) { door.ServeConn(conn) }
	toHost := func(conn *net.TCPConn) { p.Door.Local.ServeConn(conn) }
	p.split = newSplitter(toHost, toDoor, toDoor)
	p.running.Go(func() { accept(l, p.Door.Logger, p.split.add) })
	return nil
}

// takeConnections serves what a door hands on, until the line or ctx ends.
func (p *Port) takeConnections(ctx context.Context, line *handoff.Line) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for p.host.Load().ClusterID() == 0 {
			if !pause(ctx, clusterPoll) {
				return
			}
		}
		_ = line.Send(sayCluster, []byte(p.host.Load().ClusterID().String()), nil, sendTime)
	}()
	listen(ctx, line, func(m handoff.Message) {
		if m.Kind != giveDirect {
			return
		}
		if conn, err := handoff.Open[net.Conn](m.Socket, net.FileConn); err == nil {
			p.Door.Local.ServeConn(conn)
		}
	})
}

// DoorStats returns the figures of the door on the port, whichever process it is in.
func (p *Port) DoorStats() (stats kv.Stats, err error) {
	if door := p.door.Load(); door != nil {
		return door.Stats(), nil
	}
	line, err := call(p.Name, callStats)
	if err != nil {
		return stats, err
	}
	defer line.Close()
	_ = line.SetReadDeadline(time.Now().Add(sendTime))
	m, err := line.Receive()
	if err == nil {
		err = json.Unmarshal(m.Body, &stats)
	}
	return stats, err
}

// Shutdown takes no more connections, and answers the requests that were read.
func (p *Port) Shutdown(ctx context.Context) (err error) {
	if p.stop != nil {
		p.stop()
	}
	if p.listener != nil {
		_ = p.listener.Close()
	}
	p.running.Wait()
	if door := p.door.Load(); door != nil {
		p.split.stop()
		err = door.Shutdown(ctx)
	}
	return errors.Join(err, p.Door.Local.Shutdown(ctx))
}
