package fleet

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
)

// This file has the host's side of [Client.Archive]. The two large replies are encoded with gob, since they carry a
// record for each replica every few seconds.

const (
	// archiveNote names the store's note of how far the archive has come. It is saved at most once every
	// archiveNoteGap.
	archiveNote, archiveNoteGap = "archive", 10 * time.Minute
	// A host reads the logs of logsAtOnce groups at a time, and waits up to commitWait for a cut's last entry to be
	// committed, and up to applyWait for it to be applied.
	logsAtOnce, commitWait, applyWait = 8, 2 * time.Second, 10 * time.Second
)

// archivePart is what a host remembers of the archiver.
type archivePart struct {
	began time.Time

	mu sync.Mutex
	// pause is the host's latest pause, and pauseID is the archiver's id for it.
	pause   *afloat.Pause
	pauseID uint64
	// upTo is the time of the archive's last usable restore point, and is zero until the archiver has called. noted is
	// when upTo was last saved in the store.
	upTo, noted time.Time
	// behind is a group whose lack of a quorum keeps the archive's new restore points from being usable, or 0, as the
	// archiver last reported.
	behind afloat.GroupID
	// cuts counts the cuts that this process has been told of.
	cuts atomic.Uint64
}

// archiveRequest is the body of each request of the archiver.
type archiveRequest struct {
	Pause uint64        `json:"pause,string,omitzero"`
	Limit time.Duration `json:"limit_ns,omitzero"`
	// Lag is the age of the last usable restore point. Behind, unless it is 0, is the first group whose lack of a
	// quorum keeps later restore points from being usable.
	Lag    time.Duration  `json:"lag_ns,omitzero"`
	Behind afloat.GroupID `json:"behind,omitzero"`
	// Logs are the ranges to send. Gap is the time between starting one range and starting the next, which spreads the
	// load.
	Logs []logRange    `json:"logs,omitzero"`
	Gap  time.Duration `json:"gap_ns,omitzero"`
}

// pausedHost is a host's reply to a request to resume. It says where the host's logs ended during the pause.
type pausedHost struct {
	Ends []afloat.LogEnd
	// Program is the identity of the host's program as its `serve-replay` command would report it, regardless of its
	// Config.
	Program string
	// Up is how long the host has run. Version 0.1.0 does not say.
	Up time.Duration
}

// logRange asks for a group's entries after After, up to Last. If the two are equal, it only asks for confirmation that
// Last is committed.
type logRange struct {
	Group       afloat.GroupID     `json:"group"`
	Incarnation afloat.Incarnation `json:"incarnation,string"`
	After       backend.Position   `json:"after"`
	Last        backend.Position   `json:"last"`
}

// logPage is one message in the reply to a request for logs. It has a group's next entries, up to Last, or an error
// that ends that group's range.
type logPage struct {
	Group   afloat.GroupID
	Entries []byte
	Last    backend.Position
	Error   string
	// Gap means that the error is [afloat.ErrNotInLog]. Differs means that the log has another entry in the place of the
	// range's After.
	Gap, Differs bool
}

func (a *Agent) mountArchive() {
	a.archive.began = time.Now()
	mount := func(path string, serve func(http.ResponseWriter, *http.Request, *archiveRequest) error) {
		a.Mount("POST /v1/archive/"+path, OperatorsOnly, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var req archiveRequest
			err := readBody(r, maxReplyBytes, &req)
			if err == nil {
				err = serve(w, r, &req)
			}
			if err != nil {
				reply(w, nil, err)
			}
		}))
	}
	mount("ready", func(http.ResponseWriter, *http.Request, *archiveRequest) error { return nil })
	mount("pause", a.servePause)
	mount("resume", a.serveResume)
	mount("log", a.serveLogs)
	mount("stored", a.serveStored)
	mount("forget", func(http.ResponseWriter, *http.Request, *archiveRequest) error {
		a.archive.mu.Lock()
		defer a.archive.mu.Unlock()
		a.archive.upTo, a.archive.noted, a.archive.behind = time.Time{}, time.Time{}, 0
		return a.host.Storage().SaveNote(archiveNote, []byte("none"))
	})
}

func (a *Agent) servePause(_ http.ResponseWriter, _ *http.Request, req *archiveRequest) error {
	pause, err := a.host.Pause(req.Limit)
	a.archive.mu.Lock()
	defer a.archive.mu.Unlock()
	a.archive.pause, a.archive.pauseID = pause, req.Pause
	return err
}

// pauseCalled returns the last pause if it has that id, and otherwise nil.
func (a *Agent) pauseCalled(id uint64) *afloat.Pause {
	a.archive.mu.Lock()
	defer a.archive.mu.Unlock()
	if a.archive.pauseID != id {
		return nil
	}
	return a.archive.pause
}

func (a *Agent) serveResume(w http.ResponseWriter, _ *http.Request, req *archiveRequest) error {
	pause := a.pauseCalled(req.Pause)
	if pause == nil {
		return errors.New("the host has restarted, or another archiver has paused it since")
	}
	ends, err := pause.Resume()
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_ = gob.NewEncoder(w).Encode(pausedHost{ends, afloat.Release{}.Identity(), time.Since(a.archive.began)}) // A write error only means that the archiver has gone.
	return nil
}

func (a *Agent) serveStored(_ http.ResponseWriter, r *http.Request, req *archiveRequest) (err error) {
	if pause := a.pauseCalled(req.Pause); pause != nil {
		err = pause.Archived(r.Context())
	}
	part := &a.archive
	part.cuts.Add(1)
	part.mu.Lock()
	upTo, due := time.Now().Add(-req.Lag), part.noted.IsZero() || time.Since(part.noted) >= archiveNoteGap
	if part.upTo, part.behind = upTo, req.Behind; due {
		part.noted = time.Now()
	}
	part.mu.Unlock()
	if due {
		err = errors.Join(err, a.host.Storage().SaveNote(archiveNote, upTo.AppendFormat(nil, time.RFC3339Nano))) // even after a failure
	}
	return err
}

// ArchivedUpTo returns the time of the latest point to which the continuous archive can restore the fleet, as far as
// this host has heard. It is zero if there is no archive.
func (a *Agent) ArchivedUpTo() time.Time {
	a.archive.mu.Lock()
	upTo := a.archive.upTo
	a.archive.mu.Unlock()
	if upTo.IsZero() {
		note, _ := a.host.Storage().Note(archiveNote)
		upTo, _ = time.Parse(time.RFC3339Nano, string(note))
	}
	return upTo
}

// ArchiveWaitsFor returns a group whose lack of a quorum keeps the archive's new restore points from being usable, or
// 0, as far as this host has heard.
func (a *Agent) ArchiveWaitsFor() afloat.GroupID {
	a.archive.mu.Lock()
	defer a.archive.mu.Unlock()
	return a.archive.behind
}

var errUncommitted = fmt.Errorf("the cut's last entry was not committed within %v", commitWait)

// serveLogs streams the requested ranges of logs. If one group times out waiting for its commit, it abandons all of
// them, since the host is then probably cut off, and each other group would wait as long.
func (a *Agent) serveLogs(w http.ResponseWriter, r *http.Request, req *archiveRequest) error {
	w.Header().Set("Content-Type", "application/octet-stream")
	out := &steadyWriter{w: w, control: http.NewResponseController(w)}
	_ = out.control.SetReadDeadline(time.Time{})
	var mu sync.Mutex
	encoder := gob.NewEncoder(out)
	send := func(page *logPage) error {
		mu.Lock()
		defer mu.Unlock()
		return encoder.Encode(page)
	}
	all, ctx := errgroup.WithContext(r.Context())
	all.SetLimit(logsAtOnce)
	for i, began := 0, time.Now(); i < len(req.Logs) && ctx.Err() == nil; i++ {
		if early := time.Duration(i)*req.Gap - time.Since(began); early > 0 {
			_ = sleep(ctx, early)
		}
		all.Go(func() error { return a.sendLog(ctx, req.Logs[i], send) })
	}
	_ = all.Wait() // The archiver asks another host for whatever it has not been sent.
	return nil
}

func (a *Agent) sendLog(ctx context.Context, want logRange, send func(*logPage) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	waiting := time.AfterFunc(commitWait, func() { cancel(errUncommitted) })
	defer waiting.Stop()
	err := a.host.Group(want.Group).ReadLog(ctx, want.Incarnation, want.After, want.Last, func(entries []backend.Entry) error {
		if waiting.Stop() {
			if err := a.awaitApplied(ctx, want, send); err != nil {
				return err
			}
		}
		page := logPage{Group: want.Group}
		for i := range entries {
			e := &entries[i]
			if e.Kind == backend.EntryDissolve {
				return errors.New("the group is being dissolved")
			}
			page.Entries, page.Last = backend.AppendEntry(page.Entries, e), backend.Position{Index: e.Index, Term: e.Term}
		}
		return send(&page)
	})
	switch {
	case err != nil && ctx.Err() != nil:
		return errors.Join(send(&logPage{Group: want.Group, Error: context.Cause(ctx).Error()}), context.Cause(ctx))
	case err != nil:
		return send(&logPage{Group: want.Group, Error: err.Error(), Gap: errors.Is(err, afloat.ErrNotInLog), Differs: errors.Is(err, afloat.ErrOtherEntry)})
	case want.After == want.Last:
		return send(&logPage{Group: want.Group, Last: want.Last})
	}
	return nil
}

// awaitApplied waits until this replica has applied a range, since a restore could not get past an entry on which the
// state machine stops or hangs. Meanwhile it sends empty pages, so that the archiver does not take the host for silent.
func (a *Agent) awaitApplied(ctx context.Context, want logRange, send func(*logPage) error) (err error) {
	for range applyWait / answerWait {
		turn, cancel := context.WithTimeout(ctx, answerWait)
		err = a.host.Group(want.Group).AwaitApplied(turn, want.Last.Index)
		late := turn.Err() != nil
		if cancel(); err == nil || !late || ctx.Err() != nil {
			return err
		}
		if err := send(&logPage{Group: want.Group, Last: want.After}); err != nil {
			return err
		}
	}
	return fmt.Errorf("its state machine has not applied entry %d within %v", want.Last.Index, applyWait)
}
