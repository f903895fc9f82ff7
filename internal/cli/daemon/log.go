// Package daemon keeps a long-running process independent of whoever started it. Neither the
// reader of its log nor a terminal that hangs up can stop the process, or hold it up.
package daemon

import (
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedBytes is how much of the log is kept for a reader that has stalled. Later lines are dropped, and counted.
	maxQueuedBytes = 1 << 20
	// lineWait is how long a line waits for a reader that has kept up so far. So a crash loses no line, as a rule.
	lineWait = 10 * time.Millisecond
	// flushWait is how long an exit waits for the reader.
	flushWait = 2 * time.Second
)

// Log passes lines on in order. Its Write never fails, and never waits for longer than lineWait. It is safe for concurrent use.
type Log struct {
	out io.Writer

	mu      sync.Mutex
	queue   [][]byte
	queued  int           // the bytes in queue
	dropped int           // the lines that came after those in queue
	idle    chan struct{} // nil unless a goroutine is writing; closed when that has written everything
}

// NewLog returns a log that writes to out.
func NewLog(out io.Writer) *Log { return &Log{out: out} }

// Write takes one line.
func (l *Log) Write(line []byte) (int, error) {
	l.mu.Lock()
	if l.queued >= maxQueuedBytes {
		l.dropped++
	} else {
		l.queue, l.queued = append(l.queue, append([]byte(nil), line...)), l.queued+len(line)
	}
	keptUp := l.idle == nil
	if keptUp {
		l.idle = make(chan struct{})
		go l.writeQueue()
	}
	l.mu.Unlock()
	if keptUp {
		l.await(lineWait)
	}
	return len(line), nil
}

// Flush waits until every line is written, or gives up on a reader that has stalled.
func (l *Log) Flush() { l.await(flushWait) }

func (l *Log) await(limit time.Duration) {
	l.mu.Lock()
	idle := l.idle
	l.mu.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(limit):
		}
	}
}

// writeQueue writes each line by itself, since other processes share the pipe, and only a short write to a pipe is atomic.
func (l *Log) writeQueue() {
	for lines, dropped := l.take(); len(lines) > 0; lines, dropped = l.take() {
		for _, line := range lines {
			_, _ = l.out.Write(line) // There is nowhere to report that the log cannot be written.
		}
		if dropped > 0 {
			slog.New(slog.NewTextHandler(l.out, nil)).Warn(fmt.Sprintf("%d lines were dropped, since the log's reader did not keep up", dropped))
		}
	}
}

// take empties the queue. If that was empty already, the caller's turn at writing is over.
func (l *Log) take() (lines [][]byte, dropped int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lines, dropped = l.queue, l.dropped
	if l.queue, l.queued, l.dropped = nil, 0, 0; len(lines) == 0 {
		close(l.idle)
		l.idle = nil
	}
	return lines, dropped
}
