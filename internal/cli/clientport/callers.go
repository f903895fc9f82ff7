package clientport

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/internal/cli/handoff"
)

// socket is a connection, or its file.
type socket interface {
	syscall.Conn
	io.Closer
}

// callers tracks the processes that are connected to the proxy's Unix socket: hosts, supervisors, and earlier proxy
// processes (predecessors).
type callers struct {
	name string // the name of the Unix socket

	mu     sync.Mutex
	lines  []caller // oldest first
	closed bool
	// stopBy is zero unless the proxy's earlier processes have been asked to stop.
	stopBy time.Time
}

type caller struct {
	line *handoff.Line
	as   handoff.Kind
}

// add registers a caller, and reports false if hangUp has been called. An earlier proxy process that calls while the
// proxy is stopping is asked to stop too.
func (c *callers) add(line *handoff.Line, as handoff.Kind) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.lines = append(c.lines, caller{line, as})
		if as == callPredecessor && !c.stopBy.IsZero() {
			_ = line.Send(askStop, nil, nil, sendTime)
		}
	}
	return !c.closed
}

func (c *callers) remove(line *handoff.Line) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lines = slices.DeleteFunc(c.lines, func(have caller) bool { return have.line == line })
}

// hangUp closes the Unix connection of every calling process, and makes add refuse new ones.
func (c *callers) hangUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, have := range c.lines {
		_ = have.line.Close()
	}
	c.lines, c.closed = nil, true
}

// stopPredecessors forwards a request to stop to the proxy's earlier processes, which may still be serving TLS
// connections.
func (c *callers) stopPredecessors() {
	c.mu.Lock()
	c.stopBy = time.Now().Add(StopTime)
	lines := slices.Clone(c.lines)
	c.mu.Unlock()
	for _, have := range lines {
		if have.as == callPredecessor {
			_ = have.line.Send(askStop, nil, nil, sendTime)
		}
	}
}

// awaitPredecessors waits until the proxy's earlier processes that were asked to stop have exited, or StopTime has
// passed. Otherwise a service manager would kill them when the supervisor exits.
func (c *callers) awaitPredecessors() {
	waits := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return time.Now().Before(c.stopBy) && slices.ContainsFunc(c.lines, func(have caller) bool { return have.as == callPredecessor })
	}
	for waits() {
		time.Sleep(callPause)
	}
}

// recipient returns the Unix connection to the host that connected last, or nil.
func (c *callers) recipient() *handoff.Line {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, have := range slices.Backward(c.lines) {
		if have.as == callHost {
			return have.line
		}
	}
	return nil
}

// deserted reports whether the proxy still accepts callers, but has neither a host nor a supervisor.
func (c *callers) deserted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.closed && !slices.ContainsFunc(c.lines, func(have caller) bool { return have.as != callPredecessor })
}

// giveDirect passes a connection from a kv.Client, which needs no proxy, to the host, and closes this process's
// descriptor. If no host receives it, the connection is thereby closed, and its client tries another host.
func (c *callers) giveDirect(conn socket) {
	defer conn.Close()
	if line := c.recipient(); line != nil {
		_ = line.Send(giveDirect, nil, conn, sendTime)
	}
}

// answer serves a new connection to the proxy's Unix socket, in the background.
func (p *process) answer(conn *net.UnixConn) {
	line, err := handoff.Admit(conn)
	if err != nil {
		return
	}
	go func() {
		defer line.Close()
		first, err := line.Receive()
		if err != nil {
			return
		}
		switch first.Kind {
		case callStats:
			stats, _ := json.Marshal(p.door.Stats()) // its fields cannot fail
			_ = line.Send(callStats, stats, nil, sendTime)
			return
		case callSupervisor:
			_ = line.Send(sayPID, []byte(strconv.Itoa(os.Getpid())), nil, sendTime)
		case callHost:
			if p.Outdated != nil && p.Outdated() {
				p.log.Info("the host's settings have changed, so the door starts afresh")
				p.askUpgrade(upgrade{outdated: true})
			}
		case callPredecessor:
		default:
			return
		}
		if p.callers.add(line, first.Kind) {
			listen(context.Background(), line, p.heed)
			if p.callers.remove(line); first.Kind != callPredecessor {
				p.stopIfUnattended()
			}
		}
	}()
}

func (p *process) heed(m handoff.Message) {
	switch m.Kind {
	case askStop:
		p.callers.stopPredecessors()
		p.stop()
	case askUpgrade:
		p.askUpgrade(upgrade{})
	case sayCluster:
		p.heedCluster(m.Body)
	}
}

func (p *process) askUpgrade(u upgrade) {
	select {
	case p.upgrades <- u:
	default: // an upgrade is already pending, and the host will repeat its message to the successor
	}
}

func (p *process) stopIfUnattended() {
	if p.Attended && p.callers.deserted() {
		p.callers.stopPredecessors()
		p.stop()
	}
}
