package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

func tellingOften(_ *Options, l *limits) { l.tellInterval = 10 * time.Millisecond }

func TestAKeeperIsToldEachNewPointAndIsNoPeerForThat(t *testing.T) {
	teller, keeper := newNotebook(11, runs.Notes{}), newNotebook(22, runs.Notes{})
	a, _ := pair(t, both(teller.use, tellingOften), keeper.use)
	for sequence := range uint64(3) {
		teller.mu.Lock()
		teller.own.Sequence = sequence
		teller.mu.Unlock()
		eventually(t, "the keeper has the point", func() bool { notes := keeper.NotesOf(1); return len(notes) == 1 && notes[0].Sequence == sequence })
	}
	if peers := a.Peers(); len(peers) > 0 {
		t.Errorf("the teller has the peers %v", peers)
	}
}

// With a pause that doubled, the twentieth dial would come after minutes.
func TestAKeeperThatIsDownIsDialledAsOftenAsItWouldBeTold(t *testing.T) {
	var dials atomic.Int64
	pair(t, both(both(newNotebook(11, runs.Notes{}).use, tellingOften), func(o *Options, l *limits) {
		l.noLinesPause = time.Hour
		o.Dial = func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			return nil, errors.New("the keeper is down")
		}
	}), plain)
	eventually(t, "it is dialled twenty times", func() bool { return dials.Load() >= 20 })
}

// One patient dial would outlast the test.
func TestAKeeperWhoseMachineIsSilentIsDialledAfreshAsOften(t *testing.T) {
	var dials atomic.Int64
	pair(t, both(both(newNotebook(11, runs.Notes{}).use, tellingOften), func(o *Options, l *limits) {
		l.dialTimeout, l.patientDialTimeout = 10*time.Millisecond, time.Hour
		o.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			dials.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
	}), plain)
	eventually(t, "it is dialled twenty times", func() bool { return dials.Load() >= 20 })
}

// brokenNotebook cannot save.
type brokenNotebook struct{ *notebook }

func (brokenNotebook) SavePeerNotes() error { return errors.New("the disk is full") }

func TestAFenceCountsOnlyAHostThatHasSavedTheNoteOnAnAcceptedStore(t *testing.T) {
	for name, test := range map[string]struct {
		amend        func(*Options, *notebook)
		noted, empty int
	}{
		"it has":                    {amend: func(*Options, *notebook) {}, noted: 1},
		"its store is not accepted": {amend: func(o *Options, _ *notebook) { o.Accepted = func() bool { return false } }, empty: 1},
		"it cannot save":            {amend: func(o *Options, n *notebook) { o.Notebook = brokenNotebook{n} }},
	} {
		t.Run(name, func(t *testing.T) {
			teller, keeper := newNotebook(11, runs.Notes{}), newNotebook(22, runs.Notes{})
			a, _ := pair(t, teller.use, both(keeper.use, func(o *Options, _ *limits) { test.amend(o, keeper) }))
			got := a.Fence([]backend.HostID{2}, 1)
			if len(got.Noted) != test.noted || len(got.Empty) != test.empty || len(got.Missed) != 1-test.noted-test.empty {
				t.Errorf("the outcome is %+v", got)
			}
			if len(got.Noted) > 0 && (keeper.saved.Load() != 1 || !slices.Equal(keeper.NotesOf(1), []runs.Point{teller.own})) {
				t.Errorf("the notes are %v, and %d are saved", keeper.NotesOf(1), keeper.saved.Load())
			}
		})
	}
}

func TestALineThatCarriesAnythingButPointsIsClosed(t *testing.T) {
	a, _ := pair(t, newNotebook(11, runs.Notes{}).use, newNotebook(22, runs.Notes{}).use)
	for _, size := range []int{1, wire.PointFrameBytes - wire.FrameHeaderBytes, 1000} {
		c, err := a.openLine(t.Context(), 2, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		frame := append(wire.BeginFrame(nil), make([]byte, size)...)
		wire.SealFrame(frame)
		c.writeOnLine(frame)
		if _, err := wire.ReadLineFrame(c.stream); !hungUp(err) {
			t.Errorf("after a body of %d bytes the line gives: %v", size, err)
		}
		c.close(nil)
	}
}
