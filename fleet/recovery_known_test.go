//go:build known_failures

package fleet

import (
	"context"
	"errors"
	"net/http"
	"sync"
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

// The command is killed when the other hosts have the record, and the survivor has not. They are down while the lost hosts return.
func TestTheDirectoryCanBeRecoveredAfterARecoveryThatWasKilledAsItToldTheHosts(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		var stop sync.Once
		f.recordDirectoryUntil(f.ctx, func(r *http.Request) error {
			if f.isFor(r, 1) {
				return final(errors.New("killed"))
			}
			stop.Do(func() { f.stop(1) })
			return nil
		})
		f.stop(4, 5, 6, 7)
		f.startOld(2, 3, 1)
		f.must(retry(f.ctx, forever, func() error { _, err := f.agent(1).Host().Group(DirectoryGroup).Read(f.ctx, nil); return err }))
		f.startOld(4, 5, 6, 7)
		f.awaitStatus("the old history has stopped", func(st Status) bool { return st.Hosts[0].Replicas.Stopped > 0 })
		_, err := f.PlanRecovery(f.ctx, DirectoryGroup, nil)
		f.must(err)
	})
}
