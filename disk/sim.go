package disk

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

// ErrCrashed is what a [Sim] returns through a file that was opened before a
// crash. A fault hook returns it to stop an operation before it has any effect.
var ErrCrashed = errors.New("the simulated process has crashed")

// OpKind is a kind of operation on a [Sim].
type OpKind uint8

// The kinds of operation. Those from OpCreate on change the disk.
const (
	OpOpen OpKind = iota // Open or Edit
	OpRead
	OpSize
	OpList
	OpLock
	OpFree
	OpCreate
	OpWrite
	OpTruncate
	OpSync
	OpRemove
	OpRename
	OpLink
	OpMkdir
	OpSyncDir
)

// Changes reports whether operations of this kind change the disk.
func (k OpKind) Changes() bool { return k >= OpCreate }

func (k OpKind) String() string {
	return [...]string{"open", "read", "size", "list", "lock", "free", "create",
		"write", "truncate", "sync", "remove", "rename", "link", "mkdir", "syncdir"}[k]
}

// Op is an operation that a [Sim] is about to do.
type Op struct {
	Kind OpKind
	// Path is as the caller gave it. For a rename or a link it is the new name.
	Path string
	// Bytes is the length of a read or a write.
	Bytes int
}

// Sim is a simulated disk in memory, which behaves as badly as the assumptions in the package comment allow. The same
// seed and the same calls give the same outcome. Relative paths start at its root.
type Sim struct {
	fault atomic.Pointer[func(Op) error]

	mu       sync.Mutex
	source   rand.PCG
	random   *rand.Rand
	root     *node
	relinks  []relink // changes of name that are not durable yet, oldest first
	life     uint64   // counts crashes; files and locks belong to one life
	used     int64
	capacity int64
	// readsToWrite is set by ReadToWrite.
	readsToWrite bool
}

// inode is a file's bytes, and the number of names that lead to them.
type inode struct {
	content
	links int
	// bad has the offsets of the sectors that cannot be read. It is never changed in place.
	bad []int64
}

// node is a folder, or one hard link to a file. A rename moves it.
type node struct {
	*inode
	// names has a folder's entries, and is nil for a file. durable has the entries that are sure to survive a power
	// loss.
	names, durable map[string]*node
	lockedIn       uint64 // the life in which it is locked, or 0
}

func newFolder() *node {
	return &node{inode: &inode{}, names: map[string]*node{}, durable: map[string]*node{}}
}

func (n *node) isFolder() bool { return n.names != nil }

// NewSim returns an empty disk of 1 TiB.
func NewSim(seed uint64) *Sim {
	s := &Sim{root: newFolder(), life: 1, capacity: 1 << 40}
	s.source.Seed(seed, math.MaxUint32)
	s.random = rand.New(&s.source)
	return s
}

// SetFault installs a hook that runs before every operation but Close, or
// removes it if hook is nil. No lock is held, so the hook may block or call the
// Sim. If it returns an error the operation fails with it and has no effect,
// except for errors that match syscall.EIO, which behave as on Linux: a write
// may be done in part, and a sync gives up some of the unsynced sectors. Those
// either revert at once, or stay readable until the next power loss, which
// takes them despite later syncs unless they were written again.
func (s *Sim) SetFault(hook func(Op) error) {
	if hook == nil {
		s.fault.Store(nil)
		return
	}
	s.fault.Store(&hook)
}

// consult asks the fault hook about an operation.
func (s *Sim) consult(op Op) error {
	if hook := s.fault.Load(); hook != nil {
		return op.failed((*hook)(op))
	}
	return nil
}

func (op Op) failed(err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op.Kind.String(), Path: op.Path, Err: err}
}

// do runs an operation under the lock, unless the fault hook refuses it.
func (s *Sim) do(op Op, run func() error) error {
	if err := s.consult(op); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return op.failed(run())
}

// SetCapacity limits the sum of the files' sizes. Growth past it fails with syscall.ENOSPC.
func (s *Sim) SetCapacity(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.capacity = bytes
}

// Used returns the sum of the files' sizes.
func (s *Sim) Used() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used
}

// Kill simulates the death of the process: open files and locks become invalid. Unsynced changes stay visible, but a
// later power loss may still undo them.
func (s *Sim) Kill() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.life++
}

// PowerLoss is like Kill, and also undoes a random part of the unsynced changes.
func (s *Sim) PowerLoss() { s.losePower(drawLuck) }

// PowerLossKeeping is like PowerLoss, but keeps each unsynced change with the given probability, in percent.
func (s *Sim) PowerLossKeeping(percent int) {
	s.losePower(func(random *rand.Rand) luck { return luck{random, percent} })
}

func (s *Sim) losePower(draw func(*rand.Rand) luck) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.life++
	luck := draw(s.random)
	for _, r := range s.relinks {
		if luck.holds() {
			r.persist()
		}
	}
	s.relinks, s.used = nil, 0
	s.restart(s.root, map[*node]bool{}, map[*inode]bool{}, draw)
	// Deleted files may have come back. A real disk does not reuse their space until the deletion is durable, so it
	// never holds more than its capacity.
	s.capacity = max(s.capacity, s.used)
}

// restart rebuilds a folder from what is durable in it.
func (s *Sim) restart(folder *node, seen map[*node]bool, settled map[*inode]bool, draw func(*rand.Rand) luck) {
	for _, name := range slices.Sorted(maps.Keys(folder.durable)) {
		n := folder.durable[name]
		if seen[n] { // renamed twice, and only the second rename was kept
			delete(folder.durable, name)
			continue
		}
		switch seen[n] = true; {
		case n.isFolder():
			s.restart(n, seen, settled, draw)
		case settled[n.inode]:
			n.links++
		default:
			settled[n.inode] = true
			*n.inode = inode{n.afterPowerLoss(s.random, draw), 1, n.bad}
			s.used += n.size()
		}
	}
	folder.names = maps.Clone(folder.durable)
}

// Clone returns an independent disk in the state that Kill would leave this
// one in, with no fault hook. What is not synced here is not synced there.
func (s *Sim) Clone() *Sim {
	s.mu.Lock()
	defer s.mu.Unlock()
	copies := cloner{map[*node]*node{}, map[*inode]*inode{}}
	c := &Sim{source: s.source, root: copies.of(s.root), life: 1, used: s.used, capacity: s.capacity}
	c.random = rand.New(&c.source)
	for _, r := range s.relinks {
		r.from.folder, r.to.folder, r.node = copies.of(r.from.folder), copies.of(r.to.folder), copies.of(r.node)
		c.relinks = append(c.relinks, r)
	}
	return c
}

// cloner maps nodes and inodes to their copies.
type cloner struct {
	nodes  map[*node]*node
	inodes map[*inode]*inode
}

func (c cloner) of(n *node) *node {
	if n == nil || c.nodes[n] != nil {
		return c.nodes[n]
	}
	if c.inodes[n.inode] == nil {
		c.inodes[n.inode] = &inode{n.clone(), n.links, n.bad}
	}
	twin := &node{inode: c.inodes[n.inode], names: maps.Clone(n.names), durable: maps.Clone(n.durable)}
	c.nodes[n] = twin
	for _, names := range []map[string]*node{twin.names, twin.durable} {
		for name, child := range names {
			names[name] = c.of(child)
		}
	}
	return twin
}

// FlipBit inverts the lowest bit of one byte of a file, as a decaying disk would.
func (s *Sim) FlipBit(path string, offset int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := s.findFile(path)
	if err == nil && (offset < 0 || offset >= n.size()) {
		err = fs.ErrInvalid
	}
	if err != nil {
		return &fs.PathError{Op: "flip a bit of", Path: path, Err: err}
	}
	n.fillTo(offset + 1)
	n.data[offset] ^= 1
	return nil
}

// LoseSector zeroes the sector of a file that holds an offset, on the device only.
// Reads show the old bytes until [File.Evict] or a power loss empties the cache.
func (s *Sim) LoseSector(path string, offset int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := s.findFile(path)
	if err != nil {
		return &fs.PathError{Op: "lose a sector of", Path: path, Err: err}
	}
	start := offset &^ (sectorBytes - 1)
	n.abandoned = append(n.abandoned, change{start: start, end: min(start+sectorBytes, n.size()), atomic: true})
	return nil
}

// ReadToWrite makes each write to only a part of a broken sector fail with EIO. So it does on a real disk if the page is
// not cached, since the rest must be read first.
func (s *Sim) ReadToWrite() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readsToWrite = true
}

// BreakSector makes the sector of a file that holds an offset fail every read
// with EIO. As on a real disk, it is sound again once it is overwritten whole, or cut off.
func (s *Sim) BreakSector(path string, offset int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := s.findFile(path)
	if err != nil {
		return &fs.PathError{Op: "break a sector of", Path: path, Err: err}
	}
	n.bad = append(slices.Clip(n.bad), offset&^(sectorBytes-1))
	return nil
}

// luck decides which unsynced changes survive a power loss. Its probability varies, because losing all, keeping all and
// losing very little each find bugs that a fair coin would seldom find.
type luck struct {
	random  *rand.Rand
	percent int
}

func drawLuck(random *rand.Rand) luck {
	return luck{random, [...]int{0, 0, 50, 50, 90, 100}[random.IntN(6)]}
}

func (l luck) holds() bool { return l.random.IntN(100) < l.percent }

// Reseed resets the disk's random numbers, so that clones of one disk can lose different changes.
func (s *Sim) Reseed(seed uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.source.Seed(seed, math.MaxUint32)
}
