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
	// The list of clients that might resend their writes has at most maxWriters entries, and keeps each for writerLife
	// after its last write.
	maxWriters, writerLife = 64, time.Hour
	// noteEvery is how often one connection updates the list at most, so that a busy one does not contend for its
	// mutex.
	noteEvery = time.Second
	// maxNameBytes bounds the name of a library, and that of a machine.
	maxNameBytes = 80
)

// UnmarkedWriter has the fields of kv.UnmarkedWriter, which documents them.
type UnmarkedWriter struct {
	Machine, Library string
	Last             time.Time
}

// unmarkedWriters lists the clients whose writes do not show that they are first attempts (mark.go), whether or not
// those writes are refused.
type unmarkedWriters struct {
	mu   sync.Mutex
	last map[UnmarkedWriter]time.Time // The keys have no time.
}

// plainName sanitises a name that will be shown to operators. It drops what libraries add in brackets, and replaces
// unusual characters.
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

// hearOfUnmarkedWriter handles CLUSTER UNMARKED machine library seconds. With that command, a proxy reports that, so
// many seconds ago, a client sent it a write that was not marked as a first attempt.
func (f *Front) hearOfUnmarkedWriter(machine, library, seconds []byte) (reply []byte) {
	age, ok := resp.ParseUint(seconds)
	if !ok || age > uint64(writerLife/time.Second) {
		return command.ReplySyntax
	}
	f.unmarked.note(UnmarkedWriter{Machine: plainName(machine), Library: plainName(library)}, time.Now().Add(-time.Duration(age)*time.Second))
	return resp.OK
}

// note records a writer's latest write. It reports whether the writer is new, and the list had room for it. If the list
// is full, the writer that has been silent for longest is dropped.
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
