package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/afloat-raft/afloat"
)

// This file has the host's side of [Client.BackupFleet].

// Cuts lets a backup capture all groups of a kind at one consistent cut, which is needed if they exchange messages.
// Package kit implements it. The kind must also set [afloat.Kind.SnapshotAtCut]. Each method may be called on any
// host, and more than once.
//
// To make the cut one moment for clients too, a backup holds all other writes while it calls Begin on the leader of the
// kind's first group, and Pass on each group's leader. Their own writes pass if they are made with the given context.
type Cuts interface {
	// Begin returns the number of a new consistent snapshot across groups (a cut), which no group has reached before
	// the call. It is not 0.
	Begin(ctx context.Context) (cut uint64, err error)
	// Pass commits a command that makes a group's replicas retain their current state as that of the cut, unless they
	// have passed the cut already.
	Pass(ctx context.Context, group afloat.GroupID, cut uint64) error
	// Release lets the group's replicas drop the state that they retained for the cut. It is not called if the backup's
	// process is killed.
	Release(ctx context.Context, group afloat.GroupID, cut uint64) error
}

// Version linearizably reads a counter that rises whenever a group gives data to another group, or takes some. A
// backup saves groups again until no counter has changed since their saves, so that no data is missed or saved twice.
type Version func(context.Context, *afloat.Group) (uint64, error)

// backupRequest is the body of each request of a backup.
type backupRequest struct {
	Group afloat.GroupID `json:"group,omitzero"`
	Kind  string         `json:"kind,omitzero"`
	Cut   uint64         `json:"cut,string,omitzero"`
	// Versioned and Version are set in replies. They say whether the kind has a [Version], and what the group's version
	// is.
	Versioned bool   `json:"versioned,omitzero"`
	Version   uint64 `json:"version,omitzero"`
	// Dissolved is set in a reply. It says that the host has seen the group's end.
	Dissolved bool `json:"dissolved,omitzero"`
	// Age is how long ago the backup that has just succeeded began. It is a duration and not a time, since the
	// operator's clock may differ from the host's.
	Age time.Duration `json:"age_ns,omitzero"`
}

// groupTrailer is the HTTP trailer that follows a group's backup, and holds a groupOutcome. A backup without it is
// incomplete.
const groupTrailer = "Afloat-Group-Backup"

type groupOutcome struct {
	afloat.GroupBackup
	Error string `json:"error,omitempty"`
}

// backupNote is the name under which the store keeps the time of the last backup.
const backupNote = "backup"

func (a *Agent) mountBackups() {
	a.Mount("POST /v1/backup/group", OperatorsOnly, http.HandlerFunc(a.serveGroupBackup))
	a.Mount("POST /v1/backup/traffic", OperatorsOnly, answering(a.serveTraffic))
	mountBackupSteps(a, map[string]func(context.Context, *backupRequest) error{
		"cut": a.beginCut, "release": a.releaseCut, "version": a.readVersion, "wake": a.wakeGroup, "dissolved": a.readDissolved, "done": a.noteBackup,
	})
	mountBackupSteps(a, map[string]func(context.Context, *momentRequest) error{"hold": a.holdWrites, "pass": a.passCuts})
}

// mountBackupSteps mounts endpoints whose reply is their request, as the step has changed it.
func mountBackupSteps[Request backupRequest | momentRequest](a *Agent, steps map[string]func(context.Context, *Request) error) {
	for path, act := range steps {
		a.Mount("POST /v1/backup/"+path, OperatorsOnly, answering(func(r *http.Request) (any, error) {
			req := new(Request)
			if err := readBody(r, maxOrderBytes, req); err != nil {
				return nil, err
			}
			return req, act(afloat.Unhindered(r.Context()), req)
		}))
	}
}

// beginCut begins a consistent snapshot across all groups of the request's state machine type, and sets req.Cut. It
// leaves that at 0 if the type has no [Cuts].
func (a *Agent) beginCut(ctx context.Context, req *backupRequest) (err error) {
	req.Versioned = a.options.Versions[req.Kind] != nil
	if cuts := a.options.Cuts[req.Kind]; cuts != nil {
		req.Cut, err = cuts.Begin(ctx)
	}
	return err
}

func (a *Agent) readVersion(ctx context.Context, req *backupRequest) (err error) {
	version := a.options.Versions[req.Kind]
	if version == nil {
		return fmt.Errorf("%w: this host has no version for kind %q", ErrRefused, req.Kind)
	}
	req.Version, err = version(ctx, a.host.Group(req.Group))
	return err
}

func (a *Agent) releaseCut(ctx context.Context, req *backupRequest) error {
	if cuts := a.options.Cuts[req.Kind]; cuts != nil {
		return cuts.Release(ctx, req.Group, req.Cut)
	}
	return nil
}

func (a *Agent) noteBackup(_ context.Context, req *backupRequest) error {
	return a.host.Storage().SaveNote(backupNote, time.Now().Add(-req.Age).AppendFormat(nil, time.RFC3339Nano))
}

// LastBackup returns when the last backup of the fleet began, of those that succeeded while this host was up. It is zero if there was none.
func (a *Agent) LastBackup() time.Time {
	note, _ := a.host.Storage().Note(backupNote)
	began, _ := time.Parse(time.RFC3339Nano, string(note))
	return began
}

func (a *Agent) serveGroupBackup(w http.ResponseWriter, r *http.Request) {
	var req backupRequest
	err := readBody(r, maxOrderBytes, &req)
	if cuts := a.options.Cuts[req.Kind]; err == nil && cuts != nil && req.Cut != 0 {
		err = cuts.Pass(r.Context(), req.Group, req.Cut)
	}
	if err != nil {
		reply(w, nil, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Trailer", groupTrailer)
	out := &steadyWriter{w: w, control: http.NewResponseController(w)}
	_ = out.control.SetReadDeadline(time.Time{})
	_ = out.control.SetWriteDeadline(time.Time{})
	var outcome groupOutcome
	if outcome.GroupBackup, err = a.host.Group(req.Group).Backup(r.Context(), out, req.Cut); err != nil {
		outcome.Error = err.Error()[:min(len(err.Error()), maxTrailerBytes/6)] // JSON escapes a byte into at most six.
	}
	trailer, _ := json.Marshal(outcome) //nolint:errchkjson // plain values
	_, _ = out.Write(nil)               // This sends the header, if no byte has.
	w.Header().Set(groupTrailer, string(trailer))
}
