package fleet

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
)

// sharedAnswer serves an endpoint whose work and memory follow the number of the host's groups. It makes one answer at
// a time, however many callers there are, and gives it to all who were waiting when it began. So no caller gets an
// answer that is older than its request.
type sharedAnswer[T any] struct {
	make func(context.Context) (T, error)
	// turn is held to make an answer, and to use the fields after the counts.
	turn chan struct{}
	// asked numbers the requests, and waiting counts those under way.
	asked, waiting atomic.Int64
	// last, unless nil, was begun after the request with the number covers had come.
	last   json.RawMessage
	covers int64
}

func newSharedAnswer[T any](answer func(context.Context) (T, error)) *sharedAnswer[T] {
	return &sharedAnswer[T]{make: answer, turn: make(chan struct{}, 1)}
}

func (s *sharedAnswer[T]) serve(r *http.Request) (any, error) {
	s.waiting.Add(1)
	number := s.asked.Add(1)
	select {
	case s.turn <- struct{}{}:
	case <-r.Context().Done():
		s.waiting.Add(-1)
		return nil, r.Context().Err()
	}
	defer func() {
		if s.waiting.Add(-1) == 0 {
			s.last = nil
		}
		<-s.turn
	}()
	if s.last != nil && number <= s.covers {
		return s.last, nil
	}
	s.last, s.covers = nil, s.asked.Load()
	answer, err := s.make(r.Context())
	if err == nil {
		s.last, err = json.Marshal(answer)
	}
	return s.last, err
}
