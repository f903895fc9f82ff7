package fleet

import (
	"encoding/json"
	"time"
)

// A host that keeps dying is up at some moments, and one report cannot tell it from a sound one. So each host counts its
// own deaths, whatever their cause, and whoever restarts it.

const (
	// startsNote is the key under which the store has the host's lastStart, until the host is stopped on purpose.
	startsNote = "starts"
	// A host counts as settled once it has run for settledAfter. It is in a crash loop after loopDeaths deaths without that.
	settledAfter, loopDeaths = time.Minute, 2
)

type lastStart struct {
	Build string    `json:"build"`
	At    time.Time `json:"at"`
	// Deaths counts the runs of this build that have ended without being stopped, since the host last settled.
	Deaths int `json:"deaths"`
}

// next returns the record of the start that follows, if the last run was not stopped on purpose.
func (s lastStart) next(build string, now time.Time) lastStart {
	switch {
	case s.Build != build:
		return lastStart{build, now, 0}
	case now.Sub(s.At) >= settledAfter:
		return lastStart{build, now, 1}
	}
	return lastStart{build, now, s.Deaths + 1}
}

func (s lastStart) loops() bool { return s.Deaths >= loopDeaths && time.Since(s.At) < settledAfter }

// noteStart records this start. The count only informs status, so the host runs without it if the disk fails.
func (a *Agent) noteStart() {
	var last lastStart
	note, _ := a.host.Storage().Note(startsNote)
	_ = json.Unmarshal(note, &last) // After a stop on purpose, the note is empty.
	a.lastStart = last.next(a.config.Release.Identity(), time.Now())
	note, err := json.Marshal(a.lastStart)
	if err == nil {
		err = a.host.Storage().SaveNote(startsNote, note)
	}
	if err != nil {
		a.log.Warn("the store could not note this start, so status may miss a crash loop", "err", err)
	}
}

// noteStop records that the host is being stopped on purpose.
func (a *Agent) noteStop() {
	if err := a.host.Storage().SaveNote(startsNote, nil); err != nil {
		a.log.Warn("the next start will take this stop for a crash", "err", err)
	}
}
