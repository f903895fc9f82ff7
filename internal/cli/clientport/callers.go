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

// callers are the processes that have a line to a door.
type callers struct {
	name string // under which they call

	mu     sync.Mutex
	lines  []caller // oldest first
	closed bool
	// stopBy is zero unless the predecessors have been asked to stop.
	stopBy time.Time
}

type caller struct {
	line *handoff.Line
	as   handoff.Kind
}

// add reports false after hangUp. An old process that calls during a stop is asked to stop too.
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

// hangUp ends every line, now and from now on.
func (c *callers) hangUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, have := range c.lines {
		_ = have.line.Close()
	}
	c.lines, c.closed = nil, true
}

// stopPredecessors passes a supervisor's request on to the door's old processes, which may still serve TLS connections.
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

// awaitPredecessors returns once those that were asked to stop have ended. A service manager kills what the supervisor leaves behind.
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

// recipient returns the line to the newest host, or nil.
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

// deserted reports whether the door still takes calls, and has neither a host nor a supervisor.
func (c *callers) deserted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.closed && !slices.ContainsFunc(c.lines, func(have caller) bool { return have.as != callPredecessor })
}

// giveDirect hands a marked connection on, and closes this process's descriptor. If nobody takes the connection,
// that closes it, and its caller goes to another host.
func (c *callers) giveDirect(conn socket) {
	defer conn.Close()
	if line := c.recipient(); line != nil {
		_ = line.Send(giveDirect, nil, conn, sendTime)
	}
}

// answer serves a caller in the background.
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
	default: // one is asked for already, and the host repeats itself to the successor
	}
}

func (p *process) stopIfUnattended() {
	if p.Attended && p.callers.deserted() {
		p.callers.stopPredecessors()
		p.stop()
	}
}
