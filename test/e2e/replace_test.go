package e2e

import (
	"strings"
	"testing"
	"time"
)

func TestReplacingAHostThatHoldsNothingDoesNotSayThatTheNewOneHasTakenOver(t *testing.T) {
	b := foundByHand(t)
	for id := 4; id <= 5; id++ {
		h := b.spareHost()
		b.spawn("--cluster", b.file, "--id", id, "--runtime-dir", b.runtime, "--data", t.TempDir(), "--raft", h.Raft, "--client", h.Client, "--admin", h.Admin)
	}
	for !strings.Contains(b.status(), "all 5 hosts are up") {
		b.check(b.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	b.refuses("held nothing", newProgram, "host", "replace", "--cluster", b.file, "--host", 4, "--with", 5)
}
