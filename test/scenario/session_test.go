package scenario

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// crowd has so many new clients write once each, which makes the group forget as many earlier ones.
func crowd(t *testing.T, g *afloat.Group, clients int) {
	const callers = 50
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for range clients / callers {
				if _, err := g.NewSession().Propose(t.Context(), nil); err != nil {
					t.Errorf("a new client's first write: %v", err)
					return
				}
			}
		})
	}
	all.Wait()
}

// Once the group has forgotten anyone, it takes a second try, with the index that the refusal gives.
func TestANewClientWithAnAfterOfZeroIsServed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		send := func(through afloat.HostID, id afloat.RequestID) (afloat.Result, error) {
			return c.Host(through).Group(1).NewSession().Do(c.Context(), afloat.Request{ID: id})
		}
		for _, host := range c.IDs() {
			_, err := send(host, afloat.RequestID{Client: uint64(host), Seq: 1})
			check(t, err)
		}
		crowd(t, c.Leader(1), 4200)
		for _, host := range c.IDs() {
			refusal, err := send(host, afloat.RequestID{Client: 10 + uint64(host), Seq: 1})
			wantErr(t, err, afloat.ErrTooOld)
			_, err = send(host, afloat.RequestID{Client: 10 + uint64(host), Seq: 2, After: refusal.Index})
			check(t, err)
		}
		wantCount(t, c.Leader(1), 4206)
	})
}

func TestNewSessionsAndThoseThatTheGroupHasForgottenAreServed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		old := c.Host(3).Group(1).NewSession()
		_, err := old.Propose(t.Context(), nil)
		check(t, err)
		crowd(t, c.Host(1).Group(1), 5000)
		crowd(t, c.Host(2).Group(1), 5000)
		_, err = old.Propose(t.Context(), nil)
		check(t, err)
		wantCount(t, c.Leader(1), 10_002)
	})
}

func TestARetryOfAnAppliedRequestDoesNotSayNotApplied(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) { c.RequestTimeout = time.Second }))
		g := c.Leader(1)
		session := g.NewSession()
		payment, err := session.Prepare(t.Context(), afloat.Request{})
		check(t, err)
		_, err = g.Do(t.Context(), payment)
		check(t, err)
		retry := func(ctx context.Context, cause error) {
			t.Helper()
			for _, do := range []func(context.Context, afloat.Request) (afloat.Result, error){g.Do, session.Do} {
				_, err := do(ctx, payment)
				if wantErr(t, err, cause, afloat.ErrUnknown); errors.Is(err, afloat.ErrNotApplied) {
					t.Fatalf("the payment was applied, and its retry says: %v", err)
				}
			}
		}
		crowd(t, g, 4200)
		retry(t.Context(), afloat.ErrTooOld)
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		retry(cancelled, context.Canceled)
		for _, id := range c.IDs() {
			c.Kill(id)
		}
		retry(t.Context(), afloat.ErrStopped)
		_, err = session.Propose(t.Context(), nil)
		wantErr(t, err, afloat.ErrStopped, afloat.ErrNotApplied)
	})
}

// The application has learned to compress between the two attempts, and the group has not.
func TestARetryThatAsksForAHigherLevelDoesNotSayNotApplied(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, newBuild)
		session := c.Leader(1).NewSession()
		payment, err := session.Prepare(t.Context(), afloat.Request{Command: []byte("pay 5")})
		check(t, err)
		_, err = session.Do(t.Context(), payment)
		check(t, err)
		payment.Compress = true
		_, err = session.Do(t.Context(), payment)
		if wantErr(t, err, afloat.ErrLevel, afloat.ErrRefused); errors.Is(err, afloat.ErrNotApplied) {
			t.Fatalf("the payment was applied, and its retry says: %v", err)
		}
		_, err = session.Do(t.Context(), afloat.Request{Compress: true})
		wantErr(t, err, afloat.ErrLevel, afloat.ErrNotApplied)
	})
}

func TestAnIDThatIsUsedForAnotherCommandIsAnError(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		req, err := c.Leader(1).NewSession().Prepare(t.Context(), afloat.Request{Command: []byte("pay 5")})
		check(t, err)
		_, err = c.Leader(1).Do(t.Context(), req)
		check(t, err)
		req.Command = []byte("pay 6")
		for _, id := range c.IDs() {
			wantCount(t, c.Host(id).Group(1), 1)
			check(t, c.Host(id).Group(1).Snapshot(t.Context()))
			c.Restart(id, oldBuild)
			_, err = c.Host(id).Group(1).Do(t.Context(), req)
			wantErr(t, err, afloat.ErrIDReused, afloat.ErrNotApplied)
		}
	})
}

func TestARequestThatClaimsToFollowAFutureIndexDoesNotRun(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		for _, id := range c.IDs() {
			_, err := c.Host(id).Group(1).Do(t.Context(), afloat.Request{ID: afloat.RequestID{Client: 1, Seq: 1, After: 1 << 40}})
			wantErr(t, err, afloat.ErrInvalid)
		}
		wantCount(t, c.Leader(1), 0)
	})
}

func TestASessionRidesOutElectionsAndCountsEachWriteOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 5, with(oldBuild, func(c *afloat.Config) { c.RequestTimeout = 200 * time.Millisecond }))
		// That timeout is for the session to ride out. The calls before and after it have no such help, so they ask again.
		answered := func(err error) bool {
			if !errors.Is(err, afloat.ErrUnavailable) {
				check(t, err)
			}
			return err == nil
		}
		c.Eventually("host 1 leads", func() bool { return answered(transfer(c, 1)) })
		session := c.Host(1).Group(1).NewSession()
		const callers, each = 16, 50
		var all sync.WaitGroup
		var results sync.Map
		c.Isolate(1, 2) // the leader takes the writes, and cannot commit them
		for range callers {
			all.Go(func() {
				for range each {
					result, err := session.Propose(t.Context(), nil)
					if err != nil {
						t.Error(err)
						return
					}
					if _, seen := results.LoadOrStore(binary.BigEndian.Uint64(result), true); seen {
						t.Errorf("two writes were both number %v", result)
					}
				}
			})
		}
		c.Eventually("another host leads", func() bool { return c.Host(3).Group(1).Leader() > 2 })
		c.Heal()
		all.Wait()
		c.Eventually("a read is answered", func() bool {
			got, err := c.Leader(1).Read(t.Context(), nil)
			if err == nil && binary.BigEndian.Uint64(got) != callers*each {
				t.Fatalf("the count is %d, want %d", binary.BigEndian.Uint64(got), callers*each)
			}
			return answered(err)
		})
	})
}

func TestAPreparedRequestKeepsItsAnswerUntilItIsReleased(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 1, 1, oldBuild)
		session, other := c.Leader(1).NewSession(), c.Leader(1).NewSession()
		payment, err := session.Prepare(t.Context(), afloat.Request{})
		check(t, err)
		foreign, err := other.Prepare(t.Context(), afloat.Request{})
		check(t, err)
		for range 3 {
			res, err := session.Do(t.Context(), payment)
			if check(t, err); binary.BigEndian.Uint64(res.Data) != 1 {
				t.Fatalf("the payment's answer is %v", res.Data)
			}
			session.Release(foreign.ID)
			_, err = session.Propose(t.Context(), nil)
			check(t, err)
		}
		session.Release(payment.ID)
		session.Release(payment.ID)
		_, err = session.Propose(t.Context(), nil)
		check(t, err)
		_, err = session.Do(t.Context(), payment)
		wantErr(t, err, afloat.ErrTooOld)
		wantCount(t, c.Leader(1), 5)
	})
}

func TestASessionReportsARefusalThatNoOtherIDWouldCure(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 1, 1, oldBuild)
		_, err := c.Leader(1).NewSession().Do(c.Context(), afloat.Request{Level: 9})
		wantErr(t, err, afloat.ErrLevel, afloat.ErrNotApplied)
	})
}

// The session cannot tell this write from one that was applied before it was forgotten.
func TestASessionNeitherRenamesNorDeniesAWriteThatWasOnceInDoubt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) { c.RequestTimeout = time.Second }))
		check(t, transfer(c, 1))
		g := c.Host(1).Group(1)
		session := g.NewSession()
		_, err := session.Propose(t.Context(), nil)
		check(t, err)
		before, ended := statusOf(t, g).Last, make(chan error, 1)
		c.Isolate(1)
		go func() {
			_, err := session.Propose(c.Context(), nil)
			ended <- err
		}()
		c.Eventually("the write is appended, or the leader has gone", func() bool { return statusOf(t, g).Last > before || g.Leader() != 1 })
		if statusOf(t, g).Last == before {
			t.Skip("the leader stepped down before the write reached it")
		}
		_, err = g.Propose(t.Context(), nil) // which is given up no sooner than the session's first attempt
		if err == nil {
			t.Fatal("a leader that is cut off took a write")
		}
		c.Eventually("another host leads", func() bool { return c.Host(2).Group(1).Leader() > 1 })
		crowd(t, c.Host(2).Group(1), 4200)
		c.Heal()
		if err = <-ended; !errors.Is(err, afloat.ErrTooOld) || errors.Is(err, afloat.ErrNotApplied) {
			t.Fatalf("the write ended with %v", err)
		}
		wantCount(t, c.Leader(1), 4201)
	})
}

// hiccup is a context that seems to have ended, but only the first time that it is asked.
type hiccup struct {
	context.Context //nolint:containedctx // it is one
	asked           atomic.Bool
}

func (h *hiccup) Err() error {
	if h.asked.Swap(true) {
		return nil
	}
	return context.Canceled
}

// Its retries would each take effect.
func TestASessionSendsNoWriteThatItCouldNotGiveAnID(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 1, 1, oldBuild)
		if _, err := c.Leader(1).NewSession().Propose(&hiccup{Context: t.Context()}, nil); err == nil {
			t.Error("the write succeeded")
		}
		wantCount(t, c.Leader(1), 0)
	})
}
