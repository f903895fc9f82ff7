package e2e

import (
	"io"
	"syscall"
	"testing"
	"time"
)

func TestAHostThatCrashesEndsThoughItsLogIsNotRead(t *testing.T) {
	s := newShell(t)
	host, _, reader, writer := s.hostLoggingToAPipe()
	go writer.Write(make([]byte, 4<<20)) // it keeps the pipe full
	_, err := io.CopyN(io.Discard, reader, 1<<20)
	s.check(err)
	time.Sleep(time.Second)
	s.check(host.Process.Signal(syscall.SIGABRT))
	overdue := time.AfterFunc(5*time.Second, func() { _ = host.Process.Kill() })
	if _ = host.Wait(); !overdue.Stop() {
		t.Error("the host neither serves nor ends, so nothing would revive it")
	}
}
