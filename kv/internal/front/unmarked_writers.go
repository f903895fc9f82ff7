package front

import (
	"bytes"
	"cmp"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

const (
	// The list of unmarked writers has maxWriters at most, each for writerLife after its last write.
	maxWriters, writerLife = 64, time.Hour
	// noteEvery spares a busy connection the list's mutex.
	noteEvery = time.Second
	// maxNameBytes bounds the name of a library, and that of a machine.
	maxNameBytes = 80
)

// UnmarkedWriter has the fields of kv.UnmarkedWriter, which documents them.
type UnmarkedWriter struct {
	Machine, Library string
	Last             time.Time
}

// unmarkedWriters are the clients whose writes are refused, or would be unless unmarked writes were allowed.
type unmarkedWriters struct {
	mu   sync.Mutex
	last map[UnmarkedWriter]time.Time // The keys have no time.
}

// plainName leaves out what libraries add in brackets. A name is shown to operators, so it keeps only plain characters.
func plainName(name []byte) string {
	name, _, _ = bytes.Cut(name[:min(len(name), maxNameBytes)], []byte("("))
	return string(bytes.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || strings.ContainsRune("-.:@", r) {
			return r
		}
		return '_'
	}, name))
}

func (c *conn) noteUnmarkedWrite() {
	if c.arrived.Sub(c.noted) < noteEvery {
		return
	}
	c.noted = c.arrived
	machine, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	if c.front.unmarked.note(UnmarkedWriter{Machine: machine, Library: c.Library}, c.arrived) {
		c.front.Logger.Warn("a client sends writes that might count twice; see docs/reference/redis.md",
			"machine", machine, "library", c.Library, "refused", !c.front.AllowUnmarkedWrites)
	}
}

// hearOfUnmarkedWriter is CLUSTER UNMARKED machine library seconds, by which a door says that it had such a write so long ago.
func (f *Front) hearOfUnmarkedWriter(machine, library, seconds []byte) (reply []byte) {
	age, ok := resp.ParseUint(seconds)
	if !ok || age > uint64(writerLife/time.Second) {
		return command.ReplySyntax
	}
	f.unmarked.note(UnmarkedWriter{Machine: plainName(machine), Library: plainName(library)}, time.Now().Add(-time.Duration(age)*time.Second))
	return resp.OK
}

// note reports whether the writer is new to a list that has room. In a full list it replaces the longest silent one.
func (u *unmarkedWriters) note(w UnmarkedWriter, at time.Time) (isNew bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.last == nil {
		u.last = map[UnmarkedWriter]time.Time{}
	}
	last, known := u.last[w]
	if at.After(last) {
		u.last[w] = at
	}
	if len(u.last) <= maxWriters {
		return !known
	}
	delete(u.last, slices.MinFunc(slices.Collect(maps.Keys(u.last)), func(a, b UnmarkedWriter) int { return u.last[a].Compare(u.last[b]) }))
	return false
}

func (u *unmarkedWriters) list() (writers []UnmarkedWriter) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.last, func(_ UnmarkedWriter, last time.Time) bool { return time.Since(last) > writerLife })
	for w, last := range u.last {
		writers = append(writers, UnmarkedWriter{w.Machine, w.Library, last})
	}
	slices.SortFunc(writers, func(a, b UnmarkedWriter) int {
		return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Library, b.Library))
	})
	return writers
}
