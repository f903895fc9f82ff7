//go:build known_failures

package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestARecoveredGroupServesAfterItsSecondVoterHasRebooted(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := rebootInRegrowth(t)
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		f.ctx = ctx
		f.countTo(2)
	})
}

func TestTheDirectoryServesThoughItsRecoveryWasKilledAsItToldTheHosts(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := killAsItIsRecorded(t)
		time.Sleep(5 * time.Second)
		_, err := f.agent(2).Host().Group(DirectoryGroup).Read(f.ctx, nil)
		f.must(err)
	})
}
