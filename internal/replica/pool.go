package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// A window always lets one write through, and one large write can occupy a link or a disk for much of a timeout. So the
// shards of a host, which share its links and its disk, have one window of large writes for each leader's host. They
// take turns at it while it is full. Smaller writes are too many for a lock, and one more of them hardly matters.

// Pools holds the windows of large writes that a host's shards share. The zero value is ready.
type Pools struct {
	mu       sync.Mutex
	byLeader map[backend.HostID]*pool
}

func (p *Pools) of(leader backend.HostID) *pool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byLeader == nil {
		p.byLeader = map[backend.HostID]*pool{}
	}
	if p.byLeader[leader] == nil {
		p.byLeader[leader] = &pool{mu: new(sync.Mutex)}
	}
	return p.byLeader[leader]
}

// pool is a window that several groups use. Its fields may be used only between lock and unlock.
type pool struct {
	// mu is nil unless several shards may use the pool.
	mu *sync.Mutex
	window
	// inTurn is the value of sent after the last write that waited for its turn, and did not overtake the queue.
	inTurn int
	// landedAt is when a write last got through, and landedFor is the shard that had sent it.
	landedAt  time.Duration
	landedFor *Shard
	// line has the shards whose writes wait for the pool. Only the first may send.
	line []*Shard
}

func (p *pool) lock() {
	if p.mu != nil {
		p.mu.Lock()
	}
}

func (p *pool) unlock() {
	if p.mu != nil {
		p.mu.Unlock()
	}
}

// lineUp runs after a shard has sent what it could. The shard keeps its place in the line only if it still has writes
// waiting, and has not had its turn.
func (p *pool) lineUp(s *Shard, waits, hadTurn bool) {
	p.lock()
	at := slices.Index(p.line, s)
	leaves := at >= 0 && (hadTurn || !waits)
	if leaves {
		p.line = slices.Delete(p.line, at, at+1)
	}
	if waits && (leaves || at < 0) {
		p.line = append(p.line, s)
	}
	if leaves {
		p.unlockAndCall(s)
	} else {
		p.unlock()
	}
}

// unlockAndCall is unlock for a shard that has made room or ended its turn. It wakes the shard that is next in line.
func (p *pool) unlockAndCall(s *Shard) {
	next := s
	if len(p.line) > 0 {
		next = p.line[0]
	}
	if p.unlock(); next != s {
		next.env.Post(func() {})
	}
}

// land takes a write out of the pool. If the write got through, its time resizes the window.
func (s *Shard) land(f *flight, gotThrough, mayHaveQueued bool) {
	p := f.shared.pool
	if p.lock(); gotThrough {
		p.leave(&s.wall, &f.inShared, f.aim, f.flow.class, mayHaveQueued)
		p.landedAt, p.landedFor = s.wall.Now, s
	} else {
		p.drop(&s.wall, &f.inShared)
	}
	p.unlockAndCall(s)
}
