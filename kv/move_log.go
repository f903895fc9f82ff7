package kv

import (
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// maxLoggedMoves bounds a [moveLog]. A log that is full begins again, so that each peer is sent the whole list once.
const maxLoggedMoves = 4 * route.Slots

// moveLog has the moves that a host knows of, and the order in which it has learned them. So a peer can be sent only
// what it has not had yet. It is safe for concurrent use.
type moveLog struct {
	mu     sync.Mutex // held to replace latest
	latest atomic.Pointer[loggedMoves]
}

// loggedMoves is one version of a [moveLog]. It is never modified.
type loggedMoves struct {
	known route.Moves
	// learned has the moves in the order of their arrival, since the log was begun under the random name log.
	learned []route.Moved
	log     string
	// outdated is closed when there is a later version.
	outdated chan struct{}
}

// logPosition says how much of some host's [moveLog] a peer has had. The zero value means nothing.
type logPosition struct {
	Log    string `json:"log"`
	Length int    `json:"length"`
}

func newMoveLog() *moveLog {
	l := new(moveLog)
	l.latest.Store(beginMoveLog(nil))
	return l
}

func beginMoveLog(known route.Moves) *loggedMoves {
	return &loggedMoves{known: known, log: rand.Text(), outdated: make(chan struct{})}
}

func (l *moveLog) known() route.Moves { return l.latest.Load().known }

// learn merges moves into those that are known.
func (l *moveLog) learn(heard route.Moves) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.latest.Load()
	switch known, news := last.known.Update(heard); {
	case len(news) == 0:
	case len(last.learned) >= maxLoggedMoves:
		close(l.latest.Swap(beginMoveLog(known)).outdated)
	default:
		close(l.latest.Swap(&loggedMoves{known, append(last.learned, news...), last.log, make(chan struct{})}).outdated)
	}
}

// learnFromRefusal learns from the encoded [move.State] of a group that has refused a slot. That may also show known
// moves to be undone, as [move.Learn] says.
func (l *moveLog) learnFromRefusal(refuser afloat.GroupID, encoded []byte) {
	s, err := move.Decode(encoded)
	if err != nil {
		return
	}
	l.learn(s.Moves)
	l.mu.Lock()
	defer l.mu.Unlock()
	if left := move.Learn(l.known(), refuser, encoded); !slices.Equal(left, l.known()) {
		close(l.latest.Swap(beginMoveLog(left)).outdated)
	}
}

func (v *loggedMoves) end() logPosition { return logPosition{v.log, len(v.learned)} }

// since returns the moves that were learned after a position, or all that are known if that is none of this log's.
func (v *loggedMoves) since(p logPosition) (moves route.Moves) {
	if p.Log != v.log || p.Length < 0 || p.Length > len(v.learned) {
		return v.known
	}
	moves, _ = moves.Update(v.learned[p.Length:])
	return moves
}
