package kit

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
)

// slowHost takes a second for each write, and admits commands as another process's host does.
type slowHost struct {
	*memoryFleet
	service *Service
	writes  atomic.Int64
}

func (h *slowHost) Write(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	h.writes.Add(1)
	select {
	case <-time.After(time.Second):
	case <-ctx.Done():
		return nil, errors.Join(ctx.Err(), afloat.ErrUnknown)
	}
	if err := h.service.admit(&req); err != nil {
		return nil, errors.Join(err, afloat.ErrInvalid)
	}
	return h.memoryFleet.Write(ctx, group, req)
}

// withBusyLane runs a test with a client whose next commands at "key" gather for a second.
func withBusyLane(t *testing.T, test func(t *testing.T, d desk, client *Client, callers *sync.WaitGroup, host *slowHost)) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		host := &slowHost{memoryFleet: d.fleet, service: d.Service}
		client := &Client{groups: host}
		must(d.run.Do(t.Context(), client, "key", "tells the time", nil))
		var callers sync.WaitGroup
		defer callers.Wait()
		for i := range writesUnderWay {
			callers.Go(func() { must(d.run.Do(t.Context(), client, "key", fmt.Sprint("alone ", i), nil)) })
		}
		synctest.Wait()
		host.writes.Store(0)
		test(t, d, client, &callers, host)
	})
}

func TestCommandsShareEntriesAndEachGetsItsOwnAnswer(t *testing.T) {
	withBusyLane(t, func(t *testing.T, d desk, client *Client, callers *sync.WaitGroup, host *slowHost) {
		for i := range 2 * packCommands { // Each is sent twice, and every third is refused.
			name, steps := fmt.Sprintf("n%04d", i/2), []Step{countA}
			if steps = append(steps, Step{"count", name, 0}, Step{"scan", name, 0}, Step{"delete", name, 0}); i/2%3 == 0 {
				steps = append(steps, refuse)
			}
			callers.Go(func() {
				got, err := d.run.Do(t.Context(), client, "key", name, steps)
				if i/2%3 == 0 && !errors.Is(err, errNo) || i/2%3 != 0 && got != name+"=1 " {
					t.Errorf("command %s gives %q, %v", name, got, err)
				}
			})
		}
		if callers.Wait(); host.writes.Load() != 2 {
			t.Errorf("the commands have taken %d entries", host.writes.Load())
		}
		d.want("last", fmt.Sprint("a=", packCommands*2/3, " "), nil, scan)
	})
}

func TestACallerThatLeavesAPackIsToldTheTruthAndHarmsNoOther(t *testing.T) {
	withBusyLane(t, func(t *testing.T, d desk, client *Client, callers *sync.WaitGroup, _ *slowHost) {
		for patience, want := range map[time.Duration]error{time.Second / 2: afloat.ErrUnknown, 3 * time.Second / 2: afloat.ErrUnknown, time.Hour / 4: nil} {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				if _, err := d.run.Do(ctx, client, "key", patience.String(), []Step{{"count", patience.String(), 0}}); !errors.Is(err, want) || errors.Is(err, afloat.ErrNotApplied) {
					t.Errorf("after %v the call gives %v, and not %v", patience, err, want)
				}
			})
		}
		callers.Wait()
		d.want("last", "1.5s=1 15m0s=1 ", nil, scan)
	})
}

func TestACommandThatTheHostsLackSpoilsNoPack(t *testing.T) {
	withBusyLane(t, func(t *testing.T, d desk, client *Client, callers *sync.WaitGroup, _ *slowHost) {
		newer := NewCommand(new(Service), "new", func(*Tx, int) (int, error) { return 0, nil })
		callers.Go(func() {
			if _, err := newer.Do(t.Context(), client, "key", "new", 0); !errors.Is(err, afloat.ErrInvalid) {
				t.Errorf("a command that the hosts lack gives %v", err)
			}
		})
		if got, err := d.run.Do(t.Context(), client, "key", "old", []Step{countA, scan}); got != "a=1 " {
			t.Errorf("the command beside it gives %q, %v", got, err)
		}
	})
}

func TestLargeResultsAreSpreadOverEntries(t *testing.T) {
	withBusyLane(t, func(t *testing.T, d desk, client *Client, callers *sync.WaitGroup, host *slowHost) {
		long := strings.Repeat("x", 200<<10)
		d.want("long", "", nil, Step{"count", long, 0})
		for i := range 10 {
			callers.Go(func() {
				if got, err := d.run.Do(t.Context(), client, "key", fmt.Sprint(i), []Step{countA, {"scan", "x", 0}}); got != long+"=1 " {
					t.Errorf("a command gives %d bytes, %v", len(got), err)
				}
			})
		}
		if callers.Wait(); host.writes.Load() < 5 {
			t.Errorf("2 MB of results have taken %d entries", host.writes.Load())
		}
		d.want("last", "a=10 ", nil, Step{"delete", long, 0}, scan)
	})
}

func TestLargeCommandsDoNotKeepASmallOneWaiting(t *testing.T) {
	withBusyLane(t, func(t *testing.T, d desk, client *Client, callers *sync.WaitGroup, _ *slowHost) {
		for i := range 2 * writesUnderWay {
			callers.Go(func() {
				time.Sleep(time.Duration(i) * time.Second / (2 * writesUnderWay))
				for n := range 10 {
					must(d.run.Do(t.Context(), client, "key", fmt.Sprint(i, " ", n), []Step{{Name: strings.Repeat("x", packBytes)}}))
				}
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := d.run.Do(ctx, client, "key", "small", nil); err != nil {
			t.Error(err)
		}
	})
}
