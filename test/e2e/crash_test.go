package e2e

import (
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// The supervisors of a local cluster end with their hosts, so none of them can tell of a crash.
func TestAHostKnowsThatItHasCrashedThoughNoSupervisorTellsIt(t *testing.T) {
	r := newShell(t).up(local.Options{Hosts: 3, Groups: 2})
	r.kill(2)
	r.revive(2)
	r.check(r.Signal(1, syscall.SIGABRT))
	r.eventually("host 1 has ended", func() bool { return !r.Running(1) })
	r.revive(1)
	if text := r.awaitStatusText("host 1 has crashed on v1"); strings.Contains(text, "host 2 has crashed") {
		t.Errorf("a kill counts as a crash:\n%s", text)
	}
}
