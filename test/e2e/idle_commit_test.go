package e2e

import (
	"bytes"
	"fmt"
	"regexp"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

func TestAnIdleFleetIsRehearsedAfterItsLogsWereCompactedForAnotherBackend(t *testing.T) {
	r := newShell(t).up(local.Options{Hosts: 3, Replicas: 3, Groups: 1})
	client := r.dial()
	for i := range 200 { // A log of this size is not worth copying.
		r.check(client.Set(r.ctx, fmt.Sprint("key", i%10), bytes.Repeat(fmt.Append(nil, i), 4<<10)))
	}
	r.operate("rollout forward")
	// A few commands may follow the last snapshot by chance.
	if said := r.operate("rollout commit", "--yes"); !regexp.MustCompile(`SET: \d{2,} runs`).MatchString(said) {
		t.Fatal(said)
	}
}
