package transport

import (
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// throttledLog keeps an unknown caller or a dead peer from filling the log. Each message text has its own rate limit,
// so that a flood of one does not hide the others.
type throttledLog struct {
	logger *slog.Logger

	mu    sync.Mutex
	lines map[string]*allowance // by constant text, and so bounded
}

type allowance struct {
	limiter *rate.Limiter
	skipped int
}

func newThrottledLog(logger *slog.Logger) *throttledLog {
	return &throttledLog{logger: logger, lines: map[string]*allowance{}}
}

func (l *throttledLog) warn(text string, args ...any) {
	l.mu.Lock()
	a := l.lines[text]
	if a == nil {
		a = &allowance{limiter: rate.NewLimiter(rate.Every(5*time.Second), 5)}
		l.lines[text] = a
	}
	if !a.limiter.Allow() {
		a.skipped++
		l.mu.Unlock()
		return
	}
	if a.skipped > 0 {
		args, a.skipped = append(args, "similar_lines_skipped", a.skipped), 0
	}
	l.mu.Unlock()
	l.logger.Warn(text, args...)
}
