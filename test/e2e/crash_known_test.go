//go:build known_failures

package e2e

import (
	"syscall"
	"testing"
	"time"
)

func TestAHostEndsThoughTheReportOfItsCrashIsWhatFillsAnUnreadLog(t *testing.T) {
	s := newShell(t)
	host, _, _, writer := s.hostLoggingToAPipe()
	_, err := writer.Write(make([]byte, 52<<10)) // of a pipe's 64 KiB
	s.check(err)
	stuck := time.AfterFunc(3*time.Second, func() { _ = host.Process.Kill() })
	s.check(host.Process.Signal(syscall.SIGABRT))
	if _ = host.Wait(); !stuck.Stop() {
		t.Error("the host waits for its log's reader")
	}
}
