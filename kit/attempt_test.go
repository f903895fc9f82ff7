package kit

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
)

// frozenHost is a way to the groups that keeps a copy of every write, as the socket of a frozen host does.
type frozenHost struct {
	*memoryFleet
	held []func()
	// answer, unless nil, is asked first. With an error the write goes no further than the frozen host.
	answer func() error
}

func (f *frozenHost) Write(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	f.held = append(f.held, func() { f.memoryFleet.Write(ctx, group, req) })
	if f.answer != nil {
		if err := f.answer(); err != nil {
			return nil, err
		}
	}
	return f.memoryFleet.Write(ctx, group, req)
}

// thawEverySecond passes the held writes on again and again, for two minutes.
func (f *frozenHost) thawEverySecond(d desk) {
	for range 120 {
		d.Advance(time.Second)
		for _, write := range f.held {
			write()
		}
	}
}

// forEachSkew runs a test with a client whose clock is ahead of the groups' time, right, and behind. It shows the year 2000.
func forEachSkew(t *testing.T, test func(*testing.T, desk, *frozenHost, *Client)) {
	for _, year := range []int{1990, 2000, 2030} {
		t.Run(fmt.Sprint(year), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScripted(1, 0)
				d := desk{NewSandbox(s.Service, time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)), s, t}
				defer d.Close()
				host := &frozenHost{memoryFleet: d.fleet}
				test(t, d, host, &Client{groups: host})
			})
		})
	}
}

func TestALateAttemptDoesNotRunAConfirmedCommandAgain(t *testing.T) {
	forEachSkew(t, func(t *testing.T, d desk, host *frozenHost, client *Client) {
		_, err := d.run.Do(t.Context(), client, "key", "1", []Step{countA})
		check(t, err)
		d.Advance(d.KeepIDs)
		host.thawEverySecond(d)
		d.want("2", "a=1 ", nil, scan)
	})
}

func TestARetryAtTheEndOfKeepIDsDoesNotRunThoughItIsHeldUp(t *testing.T) {
	forEachSkew(t, func(t *testing.T, d desk, host *frozenHost, client *Client) {
		d.want("1", "", nil, countA)
		d.Advance(d.KeepIDs)
		_, err := d.run.Do(t.Context(), client, "key", "tells the time", nil)
		check(t, err)
		host.answer = func() error { return afloat.ErrUnknown }
		if _, err := d.run.Do(t.Context(), client, "key", "1", []Step{countA}); !errors.Is(err, afloat.ErrUnknown) {
			t.Fatal(err)
		}
		host.thawEverySecond(d)
		d.want("2", "a=1 ", nil, scan)
	})
}

func TestALateAttemptDoesNotRunACommandWhoseIDWasCalledReused(t *testing.T) {
	forEachSkew(t, func(t *testing.T, d desk, host *frozenHost, client *Client) {
		d.want("1", "", nil, scan)
		d.Advance(d.KeepIDs + attemptLife)
		if _, err := d.run.Do(t.Context(), client, "key", "1", []Step{countA}); !errors.Is(err, afloat.ErrIDReused) {
			t.Fatal(err)
		}
		host.thawEverySecond(d)
		d.want("2", "", nil, scan)
	})
}

func TestALateAttemptDoesNotRunACommandThatWasRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Service{Name: "bank", KeepIDs: time.Minute}
		cents := NewValue[int](s, "cents")
		add := NewCommand(s, "add", func(tx *Tx, more int) (int, error) {
			have, _ := cents.Get(tx)
			if cents.Put(tx, have+more); have+more < 0 {
				return 0, errNo
			}
			return have + more, nil
		})
		box := NewSandbox(s, newYear)
		defer box.Close()
		host := &frozenHost{memoryFleet: box.fleet}
		if _, err := add.Do(t.Context(), &Client{groups: host}, "ada", "pay", -5); !errors.Is(err, errNo) {
			t.Fatal(err)
		}
		must(add.Do(t.Context(), box.Client(), "ada", "fund", 5))
		host.thawEverySecond(desk{Sandbox: box})
		if have := must(add.Do(t.Context(), box.Client(), "ada", "look", 0)); have != 5 {
			t.Fatalf("ada has %d cents", have)
		}
	})
}

// Only the last attempt is refused. The one before it has been answered as late, but a copy of it may have come in time.
func TestACallerIsNotToldThatNothingRanIfAnEarlierAttemptMayHave(t *testing.T) {
	forEachSkew(t, func(t *testing.T, d desk, host *frozenHost, client *Client) {
		must(d.run.Do(t.Context(), client, "key", "tells the time", nil))
		host.answer = func() error {
			host.held[len(host.held)-1]()
			d.Advance(attemptLife)
			host.answer = func() error { return afloat.ErrBusy }
			return nil
		}
		if _, err := d.run.Do(t.Context(), client, "key", "1", []Step{countA}); errors.Is(err, afloat.ErrNotApplied) || !errors.Is(err, afloat.ErrUnknown) {
			t.Fatalf("a command that has run gives %v", err)
		}
		d.want("2", "a=1 ", nil, scan)
	})
}

func TestACallOutlastsItsAttemptsAndOnlyAClientsFirstAsksForTheTime(t *testing.T) {
	forEachSkew(t, func(t *testing.T, d desk, host *frozenHost, client *Client) {
		for i := range 10 {
			must(d.run.Do(t.Context(), client, "key", fmt.Sprint(i), nil))
		}
		if len(host.held) != 11 {
			t.Fatalf("10 commands have taken %d entries", len(host.held))
		}
		host.answer = func() error {
			time.Sleep(10 * time.Minute)
			d.Advance(10 * time.Minute)
			host.answer = nil
			return nil
		}
		if got, err := d.run.Do(t.Context(), client, "key", "slow", []Step{countA, scan}); got != "a=1 " {
			t.Fatalf("after an outage the command gives %q, %v", got, err)
		}
	})
}

func TestARetryThatBeginsWithinKeepIDsDoesNotRunHoweverLongItWaits(t *testing.T) {
	forEachSkew(t, func(t *testing.T, d desk, host *frozenHost, client *Client) {
		must(d.run.Do(t.Context(), client, "key", "1", []Step{countA}))
		pass := func(span time.Duration) {
			time.Sleep(span)
			d.Advance(span)
		}
		pass(d.KeepIDs)
		host.answer = func() error {
			host.answer = nil
			pass(d.KeepIDs/2 - time.Second)
			return nil
		}
		must(d.run.Do(t.Context(), client, "key", "1", []Step{countA}))
		d.want("2", "a=1 ", nil, scan)
	})
}

func TestARetryThatIsRefusedIsNotCalledNotApplied(t *testing.T) {
	forEachSkew(t, func(t *testing.T, d desk, host *frozenHost, client *Client) {
		must(d.run.Do(t.Context(), client, "key", "1", []Step{countA}))
		host.answer = func() error { return afloat.ErrBusy }
		if _, err := d.run.Do(t.Context(), client, "key", "1", []Step{countA}); errors.Is(err, afloat.ErrNotApplied) || !errors.Is(err, afloat.ErrUnknown) {
			t.Fatalf("a command that has run gives %v", err)
		}
	})
}

// KeepIDs is an hour, so an id may expire up to 90 minutes ahead.
func TestAnExpiringIDNeverRunsTwice(t *testing.T) {
	checkExpiringIDs(t, time.Hour, 91*time.Minute)
}

func TestAnExpiringIDNeverRunsTwiceThoughKeepIDsIsRaised(t *testing.T) {
	checkExpiringIDs(t, 24*time.Hour, 25*time.Hour+time.Minute)
}

// checkExpiringIDs sets KeepIDs after an id's first attempt. An id that expires tooFar ahead must then be refused.
func checkExpiringIDs(t *testing.T, keepIDs, tooFar time.Duration) {
	t.Helper()
	for _, life := range []time.Duration{10 * time.Minute, time.Hour, 89 * time.Minute} {
		t.Run(life.String(), func(t *testing.T) {
			forEachSkew(t, func(t *testing.T, d desk, host *frozenHost, client *Client) {
				expires := d.fleet.now.Add(life)
				for range 40 {
					got, err := d.run.Do(t.Context(), client, "key", ExpiringID("rent", expires), []Step{countA, scan})
					if tooOld := !d.fleet.now.Before(expires); tooOld != errors.Is(err, afloat.ErrTooOld) || !tooOld && got != "a=1 " {
						t.Fatalf("%v after it expires, the id gives %q, %v", d.fleet.now.Sub(expires), got, err)
					}
					d.KeepIDs = keepIDs
					time.Sleep(5 * time.Minute)
					d.Advance(5 * time.Minute)
				}
				host.thawEverySecond(d)
				d.want(ExpiringID("early", d.fleet.now.Add(tooFar)), "", afloat.ErrInvalid, countA)
				d.want("2", "a=1 ", nil, scan)
			})
		})
	}
}
