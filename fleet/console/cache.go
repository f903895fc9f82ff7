package console

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// minRest is the minimum time for which an answer is cached. It is a little less than the page's polling interval.
	minRest = 900 * time.Millisecond
	// maxAnswers limits how many different queries are sent to the fleet in that time.
	maxAnswers = 32
	askTimeout = 10 * time.Second
)

// question queries the fleet, and returns the answer and how long it may be cached.
type question func(context.Context) (value any, rest time.Duration, err error)

// cache shares answers among viewers, both while they are being fetched and while they are fresh. Failures are cached
// too, so a fleet in trouble gets no extra requests.
type cache struct {
	now     func() time.Time
	mu      sync.Mutex
	entries map[string]*entry
}

type entry struct {
	expires time.Time // under cache.mu; zero until the answer is there
	ready   chan struct{}
	answer  answer
}

func newCache(now func() time.Time) *cache { return &cache{now: now, entries: map[string]*entry{}} }

func (c *cache) serve(w http.ResponseWriter, r *http.Request, key string, ask question) {
	e, first := c.find(key)
	if e == nil {
		failure(http.StatusTooManyRequests, errors.New("too many different pages are open; this one will try again")).write(w, r)
		return
	}
	if first {
		c.fill(r.Context(), e, ask)
	}
	select {
	case <-e.ready:
		e.answer.write(w, r)
	case <-r.Context().Done():
	}
}

// find returns the cache entry for key, or nil if the cache is full. If first is true, the caller must fill the entry.
func (c *cache) find(key string) (e *entry, first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	maps.DeleteFunc(c.entries, func(_ string, e *entry) bool { return !e.expires.IsZero() && !now.Before(e.expires) })
	if first = c.entries[key] == nil && len(c.entries) < maxAnswers; first {
		c.entries[key] = &entry{ready: make(chan struct{})}
	}
	return c.entries[key], first
}

// fill fetches the answer for an entry. It continues if its viewer disconnects, since others may be waiting. It runs
// within that viewer's request, so a panic fails one page, and does not crash the host.
func (c *cache) fill(ctx context.Context, e *entry, ask question) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
	defer cancel()
	var rest time.Duration
	e.answer = answer{status: http.StatusInternalServerError}
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		e.expires = c.now().Add(max(rest, minRest))
		close(e.ready)
	}()
	value, rest, err := ask(ctx)
	if err != nil {
		e.answer = failure(http.StatusServiceUnavailable, err)
	} else {
		e.answer = encode(http.StatusOK, value)
	}
}

// answer is a reply that is encoded once for all viewers. Only a successful reply is also compressed, since a
// compressor takes a megabyte, and an error must be cheap.
type answer struct {
	status         int
	plain, gzipped []byte
}

func encode(status int, value any) answer {
	plain, err := json.Marshal(value)
	if err != nil {
		return failure(http.StatusInternalServerError, err)
	}
	if status != http.StatusOK {
		return answer{status: status, plain: plain}
	}
	var gzipped bytes.Buffer
	w := gzip.NewWriter(&gzipped)
	_, _ = w.Write(plain) // a buffer takes everything
	_ = w.Close()
	return answer{status, plain, gzipped.Bytes()}
}

func failure(status int, err error) answer {
	return encode(status, map[string]string{"error": err.Error()})
}

func (a answer) write(w http.ResponseWriter, r *http.Request) {
	body := a.plain
	if a.gzipped != nil && strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		body = a.gzipped
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(a.status)
	_, _ = w.Write(body) // a write error only means that the viewer has gone
}
