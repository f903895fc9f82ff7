package scenario

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// twoAccounts moves one coin at each command, under a lock. Its disk may fail between the debit and the credit.
type twoAccounts struct {
	tally
	mu       testenv.RWMutex
	from, to int
	// afterDebit and beforeQuery let a test choose the schedule.
	afterDebit  func() error
	beforeQuery func()
}

func (a *twoAccounts) Apply(batch []*afloat.Command) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for range batch {
		a.from--
		if err := a.afterDebit(); err != nil {
			return err // "a failed call may leave memory in any state"
		}
		a.to++
	}
	return nil
}

func (a *twoAccounts) Query(context.Context, []byte) ([]byte, error) {
	a.beforeQuery()
	a.mu.RLock()
	defer a.mu.RUnlock()
	return fmt.Append(nil, a.from+a.to), nil
}

// writerFunc is a log that a test can listen to.
type writerFunc func(line string)

func (f writerFunc) Write(p []byte) (int, error) { f(string(p)); return len(p), nil }

// The query has begun before Apply, and takes the lock only after Apply has returned its error.
func TestAQueryBesideAnApplyThatFailsGivesNoAnswerFromWhatThatLeft(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const readers = 4
		var begun sync.WaitGroup
		begun.Add(readers)
		failed := make(chan struct{})
		noteFailure := sync.OnceFunc(func() { close(failed); time.Sleep(50 * time.Millisecond) })
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
			id := c.ID
			c.Logger = slog.New(slog.NewTextHandler(writerFunc(func(line string) {
				if strings.Contains(line, "failed in Apply") {
					noteFailure()
				}
			}), nil))
			c.Kinds = []afloat.Kind{{Name: "tally", ConcurrentQueries: true, New: func(afloat.GroupID) afloat.StateMachine {
				a := &twoAccounts{from: 100, afterDebit: func() error { return nil }, beforeQuery: func() {}}
				if id == 1 {
					a.afterDebit = func() error { return errors.New("the disk has failed") }
					a.beforeQuery = func() { begun.Done(); <-failed }
				}
				return a
			}}}
		}))
		answers := make(chan string, readers)
		for range readers {
			c.Host(1).Group(1).SubmitRead(nil, func(res afloat.Result, err error) {
				if err != nil {
					res.Data = []byte("100")
				}
				answers <- string(res.Data)
			})
		}
		begun.Wait()
		_, _ = c.Leader(1).Propose(t.Context(), nil)
		for range readers {
			if total := <-answers; total != "100" {
				t.Fatalf("a linearizable read found %s coins of 100, and no error", total)
			}
		}
	})
}
