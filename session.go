package afloat

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/internal/replica"
)

const (
	// sessionWindow is how many of a session's ids may be in use at once. Beyond that, the
	// oldest is released. It is well within what a group remembers of one client.
	sessionWindow = 8192
	// freshFor is how long the index from a session's last answer is recent enough to serve as RequestID.After.
	freshFor = 100 * time.Millisecond
	// The pause before a retry doubles from minRetryPause to maxRetryPause.
	minRetryPause, maxRetryPause = time.Millisecond, 100 * time.Millisecond
)

// Session makes writes take effect exactly once: it gives each a [RequestID], and retries it under that id. It is
// safe for concurrent use, is cheap to create, and need not be closed.
//
// A group remembers the 4,096 sessions that wrote last; see [Kind].ReserveLevel. Any number may exist, and one that
// was forgotten can still send new writes. But a retry that arrives after its session was forgotten gets [ErrTooOld]
// instead of its result, so share a session where that is easy.
type Session struct {
	group  *Group
	client uint64

	mu sync.Mutex
	// No request with a sequence number up to released will be sent again. inUse[i] says whether the one numbered
	// released+1+i still may be.
	released uint64
	inUse    []bool
	// index is a log index that the group was seen to have committed, and indexAt is when it was seen.
	index   uint64
	indexAt time.Time
	// base is the offset that is added to an index to make RequestID.After, as last learned from the group: see
	// [statemachine.Requests].
	base atomic.Uint64
}

// NewSession returns a session that writes to the group through this host.
func (g *Group) NewSession() *Session { return &Session{group: g, client: max(rand.Uint64(), 1)} }

// Propose is Do for a plain command.
func (s *Session) Propose(ctx context.Context, command []byte) ([]byte, error) {
	res, err := s.Do(ctx, Request{Command: command})
	return res.Data, err
}

// Do retries a write until it has an answer or ctx ends. It retries through elections and overload, so give ctx a
// deadline. An error that matches [ErrNotApplied] is final. After [ErrUnknown] the write may have taken effect, and
// sending it again is safe only if it came from [Session.Prepare].
func (s *Session) Do(ctx context.Context, req Request) (Result, error) {
	if req.ID != (RequestID{}) {
		res, _, err := s.retry(ctx, req)
		return res, err
	}
	for {
		prepared, err := s.Prepare(ctx, req)
		if err != nil {
			return Result{}, err
		}
		res, uncertain, err := s.retry(ctx, prepared)
		s.Release(prepared.ID)
		if err == nil || uncertain {
			return res, err
		}
		// No attempt has had any effect. So if the id was refused as too old, or as ahead of the group's log, it is
		// safe to retry with a new id.
		afterIsAhead := res.Index != 0 && res.Index+s.base.Load() <= prepared.ID.After
		if !errors.Is(err, ErrTooOld) && !afterIsAhead {
			return res, replica.OfAllAttempts(err)
		}
		_ = s.group.run(ctx, replica.CommitIndex(new(atomic.Uint64), &s.base)) // If this fails, so will the next attempt.
	}
}

// retry repeats a request while that may help. It reports whether any attempt may have taken effect.
func (s *Session) retry(ctx context.Context, req Request) (res Result, uncertain bool, err error) {
	for pause := minRetryPause; ; pause = min(2*pause, maxRetryPause) {
		if res, err = s.group.Do(ctx, req); res.Index != 0 {
			s.sawCommitted(res.Index)
		}
		refused := errors.Is(err, ErrRefused)
		uncertain = uncertain || !refused
		mayPass := errors.Is(err, ErrBusy) || errors.Is(err, ErrUnavailable) || (errors.Is(err, ErrUnknown) && !refused)
		if !mayPass || ctx.Err() != nil {
			if uncertain {
				err = replica.AfterDoubt(err)
			}
			return res, uncertain, err
		}
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
		}
	}
}

// Prepare returns req with a new id. Whoever holds that request can send it any number
// of times, through [Session.Do] or through [Group.Do] on any host, and it takes effect
// once. Store it, or hand it to a client, to retry after this process has gone.
func (s *Session) Prepare(ctx context.Context, req Request) (Request, error) {
	s.mu.Lock()
	fresh := time.Since(s.indexAt) < freshFor
	s.mu.Unlock()
	if !fresh {
		var index atomic.Uint64
		if err := s.group.run(ctx, replica.CommitIndex(&index, &s.base)); ctx.Err() != nil {
			return req, fmt.Errorf("%w: %w", ctx.Err(), ErrUnavailable)
		} else if err != nil {
			return req, err
		}
		s.sawCommitted(index.Load())
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.inUse) == sessionWindow {
		s.release(s.released + 1)
	}
	s.inUse = append(s.inUse, true)
	req.ID = RequestID{Client: s.client, Seq: s.released + uint64(len(s.inUse)), Done: s.released + 1, After: s.index + s.base.Load()}
	return req, nil
}

// Release says that a prepared request will not be sent again, so that the group can
// drop its result. That is optional: an id is released anyway after 8,192 later ones.
func (s *Session) Release(id RequestID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if id.Client == s.client {
		s.release(id.Seq)
	}
}

func (s *Session) release(seq uint64) {
	if seq > s.released && seq-s.released <= uint64(len(s.inUse)) {
		s.inUse[seq-s.released-1] = false
	}
	for len(s.inUse) > 0 && !s.inUse[0] {
		s.inUse = s.inUse[1:]
		s.released++
	}
}

// sawCommitted records a committed index. It keeps the latest one seen, and not the highest, because a forced recovery
// can shorten a group's log.
func (s *Session) sawCommitted(index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index, s.indexAt = index, time.Now()
}
