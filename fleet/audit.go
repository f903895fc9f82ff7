package fleet

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

// A host writes each order to its audit log after answering it. An order is any request to an operators-only route, and
// any request whose body implements [audited]. A denied request is logged whatever its route.
// docs/internals/connections-and-audit.md has the rules.

const (
	// auditQuietTime is the longest time for which repeats of a logged line are suppressed.
	auditQuietTime = time.Minute
	// maxAuditedBytes limits the length of each caller-controlled part of a line.
	maxAuditedBytes = 1 << 10
	// maxRecentLines limits how many lines are remembered in order to detect repeats.
	maxRecentLines = 1 << 10
)

// audited is implemented by the request bodies that go into the audit log. No other body is ever logged, since an
// application's request may contain its data.
type audited interface {
	// auditText describes the order, or returns "" if it is only a heartbeat or a host's routine report.
	auditText() string
}

func (o order) auditText() string {
	data, _ := json.Marshal(o) //nolint:errchkjson // It was read as JSON.
	return string(data)
}

func (c command) auditText() string {
	if c.Op == opFounded || c.Op == opBeat && c.Claim.Held {
		return ""
	}
	c.Directory, c.Releases = nil, nil // They are long, and are not the caller's choice.
	data, _ := json.Marshal(c)         //nolint:errchkjson // It was read as JSON.
	return string(data)
}

func (b backupRequest) auditText() string { return fmt.Sprintf("group %d, cut %d", b.Group, b.Cut) }

func (r restoreRequest) auditText() string {
	return fmt.Sprintf("group %d, hosts %v", r.Saved.Group, r.Hosts)
}

func (h handedRecord) auditText() string { return fmt.Sprint(h.Recoveries) }

// auditedReply wraps a request's ResponseWriter, and records what the audit log needs to know about the request.
type auditedReply struct {
	http.ResponseWriter
	order  string // the auditText of the request's body
	status int    // 0 unless the handler has set one
	err    error  // what reply was given
}

type auditKey struct{}

var errCutShort = errors.New("the answer was cut short")

func (w *auditedReply) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap, Flush and Hijack let a handler use the optional features of the underlying ResponseWriter.
func (w *auditedReply) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *auditedReply) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

func (w *auditedReply) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

// noteOrder marks a request for the audit log, and records its body.
func noteOrder(r *http.Request, body audited) {
	if w, ok := r.Context().Value(auditKey{}).(*auditedReply); ok {
		w.order = body.auditText()
	}
}

// auditing serves a route, and logs the requests that are orders or are denied.
func (a *Agent) auditing(who Access, serve http.HandlerFunc) http.HandlerFunc {
	return func(plain http.ResponseWriter, r *http.Request) {
		w, began, returned := &auditedReply{ResponseWriter: plain}, time.Now(), false
		defer func() {
			if !returned { // A handler aborts its answer with a panic.
				w.err = errCutShort
			}
			if who == OperatorsOnly || w.order != "" || w.status == http.StatusForbidden {
				a.logRequest(r, w, time.Since(began))
			}
		}()
		serve(w, r.WithContext(context.WithValue(r.Context(), auditKey{}, w)))
		returned = true
	}
}

func (a *Agent) logRequest(r *http.Request, w *auditedReply, took time.Duration) {
	line := auditLine{caller: "unknown", route: r.Pattern, order: clipped(w.order), outcome: "done"}
	caller, unknown := a.caller(r)
	if a.secure && unknown == nil {
		line.caller = caller.Short()
	}
	level, why := slog.LevelInfo, ""
	if w.err != nil {
		line.outcome, why = "failed", clipped(w.err.Error())
	} else if w.status >= http.StatusBadRequest {
		line.outcome, why = "failed", http.StatusText(w.status)
	}
	target := clipped(r.URL.Path)
	if w.status == http.StatusForbidden || unknown != nil {
		// A denied request's line omits everything that the caller can vary, so unauthorized callers cannot flood the
		// log with distinct lines.
		level, line.outcome = slog.LevelWarn, "denied"
	} else {
		line.particulars = r.RemoteAddr + target
	}
	if !a.audit.isNew(line, line.outcome == "done" && r.Method != http.MethodGet) {
		return
	}
	attrs := []slog.Attr{
		slog.String("caller", line.caller), slog.String("from", r.RemoteAddr), slog.String("request", clipped(r.Method)+" "+target),
		slog.String("outcome", line.outcome), slog.Duration("took", took.Round(time.Millisecond)),
	}
	if line.order != "" {
		attrs = append(attrs, slog.String("order", line.order))
	}
	if why != "" {
		attrs = append(attrs, slog.String("err", why))
	}
	a.log.LogAttrs(r.Context(), level, "audit", attrs...)
}

func clipped(text string) string {
	if len(text) <= maxAuditedBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxAuditedBytes], "") + "…"
}

// auditLine has the fields by which a repeated line is recognized.
type auditLine struct{ caller, route, order, outcome, particulars string }

// auditRepeats remembers recently logged lines. Its zero value is ready to use.
type auditRepeats struct {
	mu         sync.Mutex
	since      time.Time
	recent     map[auditLine]bool
	lastChange auditLine
}

// isNew reports whether a line should be logged. A line for a successful change counts as a repeat only if no other
// change came between, so the log always shows which change was last.
func (s *auditRepeats) isNew(line auditLine, isChange bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.since) > auditQuietTime || len(s.recent) >= maxRecentLines {
		s.since, s.recent, s.lastChange = time.Now(), map[auditLine]bool{}, auditLine{}
	}
	repeat := s.recent[line] || line == s.lastChange && line.order != "" // Without a logged body, two equal lines may be different changes.
	if isChange {
		s.lastChange = line
	} else {
		s.recent[line] = true
	}
	return !repeat
}
