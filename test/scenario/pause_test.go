package scenario

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// pauseBriefly tries until a pause has lasted to its end.
func pauseBriefly(t *testing.T, h *afloat.Host) (*afloat.Pause, afloat.LogEnd) {
	for t.Context().Err() == nil {
		if p, err := h.Pause(time.Minute); err == nil {
			if ends, err := p.Resume(); err == nil {
				return p, ends[0]
			}
		}
	}
	return nil, afloat.LogEnd{}
}

func TestAPauseThatNobodyEndsLapsesAndCountsForNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 1, 1, soundBuild)
		p, err := c.Host(1).Pause(time.Hour)
		for err != nil {
			p, err = c.Host(1).Pause(time.Hour)
		}
		write(t, c.Leader(1), 1)
		if ends, err := p.Resume(); err == nil {
			t.Fatalf("a pause during which a write was answered gives %+v", ends)
		}
	})
}

func TestALogWithDeletedDataIsDroppedOnceTheArchiveHasIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 1, 1, soundBuild)
		h, g := c.Host(1), c.Leader(1)
		status := func() afloat.GroupStatus {
			st, err := g.Status(t.Context())
			check(t, err)
			return st
		}
		_, before := pauseBriefly(t, h)
		for _, req := range []afloat.Request{{Command: []byte(strings.Repeat("x", 200<<10))}, {Command: []byte("x"), Frees: true}} {
			_, err := g.Do(t.Context(), req)
			check(t, err)
		}
		c.Eventually("a snapshot follows the deletion", func() bool { st := status(); return st.Snapshot == st.Last })
		if st := status(); st.First > before.Last.Index+1 && h.Storage().Status().SpacePressure == 0 {
			t.Fatalf("the log begins with entry %d, and the archive ends with %d", st.First, before.Last.Index)
		}
		p, _ := pauseBriefly(t, h)
		check(t, p.Archived(t.Context()))
		c.Eventually("the log is dropped", func() bool { st := status(); return st.First > st.Last })
	})
}

func TestReplicasKeepTheLogForAnArchiveOnlyForSomeTime(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 1, 1, with(soundBuild, func(c *afloat.Config) { c.KeepLogBytes = 512 }))
		h, g := c.Host(1), c.Leader(1)
		readFrom := func(from afloat.LogEnd) error {
			st, err := g.Status(t.Context())
			check(t, err)
			next := from.Last.Index + 1
			return g.ReadLog(context.WithoutCancel(t.Context()), from.Incarnation, from.Last, backend.Position{Index: st.Last, Term: st.LastTerm}, func(entries []backend.Entry) error {
				if entries[0].Index != next {
					t.Errorf("got entry %d, want %d", entries[0].Index, next)
				}
				next += uint64(len(entries))
				return nil
			})
		}
		writeUntilDropped := func(from afloat.LogEnd) {
			for i := 0; readFrom(from) == nil; i++ {
				if write(t, g, 10); i == 1000 {
					t.Fatalf("the log from entry %d is never dropped", from.Last.Index)
				}
			}
			wantErr(t, readFrom(from), afloat.ErrNotInLog)
		}
		write(t, g, 1)
		_, first := pauseBriefly(t, h)
		write(t, g, 100)
		p, second := pauseBriefly(t, h)
		write(t, g, 100)
		check(t, readFrom(first))

		check(t, p.Archived(t.Context()))
		writeUntilDropped(first)
		check(t, readFrom(second))
		if !testenv.RealClock {
			time.Sleep(5 * time.Minute)
			writeUntilDropped(second)
		}
	})
}
