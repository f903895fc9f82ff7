package kv

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

const (
	// surveyTimeout is all that a silent host can cost a client that asks for the slots.
	surveyTimeout = 300 * time.Millisecond
	// surveyLife is how long a survey is used, on top of twice the time that it took.
	surveyLife = 100 * time.Millisecond
)

// survey shares one call of ServerOptions.Leaders among all who ask at about the same time.
type survey struct {
	taking sync.Mutex
	latest atomic.Pointer[surveyResult]
}

type surveyResult struct {
	leaders map[afloat.GroupID]afloat.HostID
	expires time.Time
}

// recent never waits. It returns nil if no survey is fresh.
func (s *survey) recent() map[afloat.GroupID]afloat.HostID {
	if r := s.latest.Load(); r != nil && time.Now().Before(r.expires) {
		return r.leaders
	}
	return nil
}

func (s *survey) take(ask func(context.Context) map[afloat.GroupID]afloat.HostID) map[afloat.GroupID]afloat.HostID {
	s.taking.Lock()
	defer s.taking.Unlock()
	if leaders := s.recent(); leaders != nil {
		return leaders
	}
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	start, leaders := time.Now(), ask(ctx)
	if leaders == nil {
		leaders = map[afloat.GroupID]afloat.HostID{} // or each who waits would ask again in its turn
	}
	s.latest.Store(&surveyResult{leaders, time.Now().Add(surveyLife + 2*time.Since(start))})
	return leaders
}
