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

// Env is the environment variable with the name of the proxy that a host's supervisor runs on the client port. If it is
// set, the host opens no client port itself.
const Env = "AFLOAT_DOOR"

// clusterPoll is how often a host checks whether it has joined a cluster yet.
const clusterPoll = 100 * time.Millisecond

// Port is a host's side of its client port. Addr, Name, Door.Local and Door.Logger are required.
type Port struct {
	// Addr is the address to listen on. If a proxy whose socket is called Name already holds it, as after `afloat local
	// stop`, the host uses that proxy.
	Addr, Name string
	// Door configures the proxy inside the host, which runs unless another process holds the port.
	Door kv.DoorOptions

	host    atomic.Pointer[afloat.Host] // nil until Attach
	stop    context.CancelFunc
	running sync.WaitGroup
	// polled has the last statistics from a proxy in another process, or nil.
	polled atomic.Pointer[kv.Stats]

	// These are nil unless the proxy runs inside the host.
	listener net.Listener
	door     atomic.Pointer[kv.Door]
	split    *splitter
}

// Attach starts serving clients from a running host's replicas. It opens the port, unless the proxy's process holds it.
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
	go p.pollStats(ctx) // Shutdown does not wait for this goroutine, since a frozen proxy would delay it.

	line, _ := call(p.Name, callHost) // connect before the host reports that it is up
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

// IsOpen reports whether a proxy is listening on the Unix socket name.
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

// takeConnections sends the proxy the host's cluster id, and serves the connections that the proxy passes over line,
// until the line or ctx ends.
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

// DoorStats returns the statistics of the port's proxy, whichever process it runs in.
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

// Shutdown stops accepting connections, and answers the requests that were already read.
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
