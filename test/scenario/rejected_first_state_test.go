package scenario

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The first state is a file in the wrong format. The founding may be refused; if not, there must be a way to end the group.
func TestAGroupWhoseFirstStateIsRejectedIsRefusedOrCanBeDissolved(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		_, err := c.Host(1).CreateGroup(c.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: c.IDs(), Snapshot: func(w io.Writer) error {
			_, err := w.Write([]byte("short"))
			return err
		}})
		if errors.Is(err, afloat.ErrNotApplied) {
			c.Create(1, "tally")
			return
		}
		t.Log("CreateGroup says:", err)
		time.Sleep(time.Second)
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
			gone := 0
			for _, id := range c.IDs() {
				if err = c.Host(id).Group(1).Dissolve(within(t, time.Second)); errors.Is(err, afloat.ErrNoReplica) {
					gone++
				}
			}
			if gone == len(c.IDs()) {
				return
			}
		}
		t.Errorf("the group was founded, cannot serve, and cannot be dissolved: %v", err)
	})
}

// poisoned fails at every command, on every host.
type poisoned struct{ tally }

func (*poisoned) Apply([]*afloat.Command) error { return errors.New("poison") }

func TestAGroupWhoseCommandFailsEverywhereCanBeDissolved(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
			c.Kinds = []afloat.Kind{{Name: "tally", New: func(afloat.GroupID) afloat.StateMachine { return new(poisoned) }}}
		}))
		if _, err := c.Leader(1).Propose(c.Context(), []byte("+")); err == nil {
			t.Fatal("the command was applied")
		}
		c.Eventually("every host has deleted its replica", func() bool {
			gone := true
			for _, id := range c.IDs() {
				gone = errors.Is(c.Host(id).Group(1).Dissolve(within(t, time.Second)), afloat.ErrNoReplica) && gone
			}
			return gone
		})
	})
}

func TestAGroupWhoseCommandHangsEverywhereCanBeDissolved(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var pause testenv.RWMutex
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
			c.Kinds, c.RequestTimeout = kindOf(1, tally{pause: &pause}), time.Second
		}))
		pause.Lock()
		defer pause.Unlock()
		if _, err := c.Leader(1).Propose(c.Context(), []byte("+")); err == nil {
			t.Fatal("the command was applied")
		}
		c.Eventually("every host has deleted its replica", func() bool {
			gone := true
			for _, id := range c.IDs() {
				gone = errors.Is(c.Host(id).Group(1).Dissolve(within(t, 5*time.Second)), afloat.ErrNoReplica) && gone
			}
			return gone
		})
	})
}
