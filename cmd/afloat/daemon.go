package main

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	// logPatience is how long writing a log line may block before the program continues without waiting for it.
	logPatience = 100 * time.Millisecond
	// lastLinesPatience is how long an exiting program waits for its last log lines to be read.
	lastLinesPatience = 5 * time.Second
	// maxUnreadLogBytes is how much log output is buffered for a reader that has stalled. Further lines are dropped,
	// and counted.
	maxUnreadLogBytes = 1 << 20
)

// runAsDaemon makes a long-running command independent of its terminal and of the reader of its log, and returns its
// logger.
func runAsDaemon(cmd *cobra.Command, level slog.Level) *slog.Logger {
	// Go exits at a write to a closed standard error unless SIGPIPE is caught, even if the signal was ignored at the
	// start.
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGPIPE)
	if !signal.Ignored(syscall.SIGHUP) { // under nohup its children must go on ignoring it
		signal.Notify(caught, syscall.SIGHUP)
	}
	if cmd.ErrOrStderr() == runtimeStderr {
		_ = unblockCrashReports() // where that cannot be done, a crash waits for the log's reader
	}
	log := &impatientLog{out: cmd.ErrOrStderr()}
	cmd.Root().SetErr(log)
	return slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: level}))
}

// impatientLog is a log writer that never blocks for long. It normally writes each line before it returns, so that a
// crash loses none. If the reader has stalled, it buffers the lines instead.
type impatientLog struct {
	out io.Writer

	mu           sync.Mutex
	unread       [][]byte
	unreadBytes  int
	droppedLines int
	written      chan struct{} // closed once nothing is unread, and then nil
}

func (l *impatientLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	stalled := l.written != nil
	if !stalled {
		l.written = make(chan struct{})
		go l.writeOut()
	}
	if l.unreadBytes < maxUnreadLogBytes {
		l.unread, l.unreadBytes = append(l.unread, bytes.Clone(line)), l.unreadBytes+len(line)
	} else {
		l.droppedLines++
	}
	l.mu.Unlock()
	if !stalled {
		l.await(logPatience)
	}
	return len(line), nil
}

// writeOut writes the buffered lines, each with a single write, since other processes may share the pipe.
func (l *impatientLog) writeOut() {
	for line, more := l.next(); more; line, more = l.next() {
		_, _ = l.out.Write(line) // there is nowhere to report this
	}
}

// next returns the next line to write. more is false once the buffer is empty.
func (l *impatientLog) next() (line []byte, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case len(l.unread) > 0:
		line, l.unread = l.unread[0], l.unread[1:]
		l.unreadBytes -= len(line)
	case l.droppedLines > 0:
		line = fmt.Appendf(nil, "time=%s level=WARN msg=\"the log was not read, and lines were dropped\" lines=%d\n", time.Now().Format(time.RFC3339), l.droppedLines)
		l.droppedLines = 0
	default:
		close(l.written)
		l.written = nil
	}
	return line, l.written != nil
}

// await returns once all buffered lines are written, or after the timeout, patience.
func (l *impatientLog) await(patience time.Duration) {
	l.mu.Lock()
	written := l.written
	l.mu.Unlock()
	if written != nil {
		select {
		case <-written:
		case <-time.After(patience):
		}
	}
}
