package fleet

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// startCellsOfThree starts hosts 1 to 3, 4 to 6 and so on as cells with one group each. The waves are the hosts' places
// in their cells.
func startCellsOfThree(t *testing.T, cells int) *testFleet {
	f := newFleet(t, 3*cells, cells, 3)
	f.tellsNames, f.file.Placement.Directory = true, []afloat.HostID{1, 2, 3}
	for first := afloat.HostID(1); len(f.file.Placement.Groups) < cells; first += 3 {
		f.file.Placement.Groups = append(f.file.Placement.Groups, []afloat.HostID{first, first + 1, first + 2})
	}
	f.up("v1").awaitHealth()
	return f
}

// clientHeldAt returns a client whose orders of one kind first pass through hold, whose error fails the order.
func (f *testFleet) clientHeldAt(what string, hold func(context.Context, afloat.HostID) error) *Client {
	c := f.newClient(ClientOptions{})
	c.http.Transport = brokenPathTransport{func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		for _, h := range f.file.Hosts {
			if r.URL.Path == "/v1/"+what && f.isFor(r, h.ID) {
				if err := hold(r.Context(), h.ID); err != nil {
					return nil, err
				}
			}
		}
		return next.RoundTrip(r)
	}, c.http.Transport}
	return c
}

func awaitClosed(ctx context.Context, gate <-chan struct{}) error {
	select {
	case <-gate:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// turnLog follows a run's events, and fails the test if two hosts of a cell are in hand at once.
type turnLog struct {
	t                   *testing.T
	begun, inHand, done []afloat.HostID
}

func (l *turnLog) note(e Event) {
	switch {
	case e.Phase == PhaseChecking && !slices.Contains(l.inHand, e.Host):
		if slices.ContainsFunc(l.inHand, func(id afloat.HostID) bool { return (id-1)/3 == (e.Host-1)/3 }) {
			l.t.Errorf("host %d begins while %v are in hand", e.Host, l.inHand)
		}
		if len(l.begun) > 0 && len(l.done) == 0 {
			l.t.Errorf("host %d begins before the canary has passed", e.Host)
		}
		l.begun, l.inHand = append(l.begun, e.Host), append(l.inHand, e.Host)
	case e.Phase == PhaseDone:
		l.inHand, l.done = except(l.inHand, e.Host), append(l.done, e.Host)
	}
}

func TestASlowHostDelaysOnlyItsOwnCellInEveryKindOfRollout(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startCellsOfThree(t, 2)
		verify := f.write()
		for _, kind := range []struct {
			run  func(*Client, context.Context, Rollout) error
			slow afloat.HostID
			want string
		}{{(*Client).Forward, 5, "1,4,2,3,5,6"}, {(*Client).Restart, 4, "1,2,3,4,5,6"}, {(*Client).Back, 4, "1,2,3,4,5,6"}} {
			log, othersDone := turnLog{t: t}, make(chan struct{})
			c := f.clientHeldAt("drain", func(ctx context.Context, id afloat.HostID) error {
				if id != kind.slow {
					return nil
				}
				return awaitClosed(ctx, othersDone)
			})
			f.must(kind.run(c, f.ctx, Rollout{OnEvent: func(e Event) {
				if log.note(e); e.Phase == PhaseDone && e.Host == 3 {
					close(othersDone)
				}
			}}))
			if commaList(log.done) != kind.want {
				t.Errorf("the hosts were done in the order %v", log.done)
			}
		}
		f.expectAll("v1", "flat", "any")
		verify()
	})
}

func TestWavesDoNotOverlapWithASoakOrWithChosenHosts(t *testing.T) {
	t.Parallel()
	for name, r := range map[string]Rollout{"a soak": {Soak: time.Millisecond}, "a limit of one": {Limit: 1}, "chosen hosts": {Hosts: []afloat.HostID{1, 4, 2, 5, 3}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTimed(t, func(t *testing.T) {
				f, log := startCellsOfThree(t, 2), turnLog{t: t}
				c := f.clientHeldAt("drain", func(ctx context.Context, id afloat.HostID) error {
					if id != 5 {
						return nil
					}
					return sleep(ctx, 10*time.Second)
				})
				r.OnEvent = log.note
				if f.must(c.Forward(f.ctx, r)); commaList(log.done[:4]) != "1,4,2,5" {
					t.Errorf("the hosts were done in the order %v", log.done)
				}
			})
		})
	}
}

func TestNoCellGetsASecondHostOfANewBuildBeforeEachHasComparedItsFirst(t *testing.T) {
	t.Parallel()
	runTimed(t, func(t *testing.T) {
		f, log := startCellsOfThree(t, 3), turnLog{t: t}
		takes := map[afloat.HostID]time.Duration{7: 10 * time.Second}
		c := f.clientHeldAt("drain", func(ctx context.Context, id afloat.HostID) error { return sleep(ctx, takes[id]) })
		if f.must(c.Forward(f.ctx, Rollout{OnEvent: log.note})); commaList(log.done[:3]) != "1,4,7" {
			t.Errorf("the hosts were done in the order %v", log.done)
		}
	})
}

// Hosts 5 and 8 are still in the third wave, and host 3 in the fourth, when the rollout has to stop.
func TestAHaltOrAPauseStopsEveryCellAndARerunBeginsWithTheHostsInHand(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]error{"a halt": ErrRefused, "a pause": ErrPaused} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTimed(t, func(t *testing.T) {
				f, log := startCellsOfThree(t, 3), turnLog{t: t}
				verify, ahead := f.write(), make(chan struct{})
				reach := sync.OnceFunc(func() { close(ahead) })
				c := f.clientHeldAt("drain", func(ctx context.Context, id afloat.HostID) error {
					switch {
					case id == 3:
						reach()
						return sleep(ctx, 10*time.Second)
					case id == 8:
						return errors.Join(awaitClosed(ctx, ahead), sleep(ctx, 10*time.Second)) // even after a failure
					case id != 5:
						return nil
					case awaitClosed(ctx, ahead) == nil && errors.Is(want, ErrPaused):
						_, err := f.submit(ctx, command{Op: opPause})
						return errors.Join(err, sleep(ctx, time.Second))
					}
					return final(errors.New("it will not be drained"))
				})
				f.mustFail(c.Forward(f.ctx, Rollout{OnEvent: log.note}), want)
				if len(except(log.begun, 6, 9)) != len(log.begun) {
					t.Errorf("hosts %v have begun", log.begun)
				}
				if claimed := must(f.head(f.ctx)).Claim.Hosts; !slices.Contains(claimed, 5) || len(except(claimed, 6, 9)) != len(claimed) {
					t.Errorf("the claim has hosts %v", claimed)
				}
				f.must(f.Forward(f.ctx, Rollout{}))
				f.expectAll("v2", "pebble", "flat")
				verify()
			})
		})
	}
}

func TestOtherCellsDoNotWaitUntilAHostIsTakenForDead(t *testing.T) {
	t.Parallel()
	runTimed(t, func(t *testing.T) {
		f, log := startCellsOfThree(t, 2), turnLog{t: t}
		kill := f.killAt(PhaseChecking, 5)
		var returned testenv.Once
		c := f.newClient(ClientOptions{Patience: 10 * time.Second})
		f.must(c.Forward(f.ctx, Rollout{OnEvent: func(e Event) {
			if kill(e); e.Phase == PhaseDone {
				log.note(e)
			}
			if e.Phase == PhasePassedOver {
				returned.Do(func() {
					if f.must(f.start(5, "v1")); commaList(log.done) != "1,4,2,3" {
						t.Errorf("hosts %v are done as host 5 is given up", log.done)
					}
				})
			}
		}}))
		f.expectAll("v2", "pebble", "flat")
	})
}

func TestADriverKilledAtAnyStepOfOverlappingWavesGoesOn(t *testing.T) {
	t.Parallel()
	runTimed(t, func(t *testing.T) {
		f := startCellsOfThree(t, 2)
		verify := f.write()
		f.runKilled((*Client).Forward)
		f.expectAll("v2", "pebble", "flat")
		f.runKilled((*Client).Back)
		f.expectAll("v1", "flat", "any")
		if verify(); f.restartCount() != 12 {
			t.Errorf("%d restarts, want 12", f.restartCount())
		}
	})
}

// Host 4 is in the fourth zone and host 8 in the third. Hosts 3 and 9 are their untouched peers.
func TestTheHostsThatWereInHandGoBeforeAllTheirPeers(t *testing.T) {
	s := surveyWithSyncs(nil)
	s.reports[30].Release, s.reports[30].Storage.Authority = "v2", "pebble"
	p := s.plan(course{action: actionForward, goal: Goal{"v2", "pebble"}}, []afloat.HostID{4, 8})
	if first := slices.Concat(p.Waves[:2]...); commaList(first) != "8,4" {
		t.Errorf("the waves are %v", p.Waves)
	}
}
