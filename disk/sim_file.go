package disk

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// simFile is an open file of a Sim.
type simFile struct {
	sim      *Sim
	node     *node
	path     string
	life     uint64
	writable bool
	closed   bool
}

// do runs an operation under the lock, and accounts for the space that it takes. If the fault hook returns EIO, spoil
// runs instead, to simulate the partial effect.
func (f *simFile) do(kind OpKind, bytes int, run func() error, spoil func()) error {
	op := Op{Kind: kind, Path: f.path, Bytes: bytes}
	err := f.sim.consult(op)
	f.sim.mu.Lock()
	defer f.sim.mu.Unlock()
	before := f.node.size()
	switch {
	case f.closed:
		return op.failed(fs.ErrClosed)
	case f.life != f.sim.life:
		return op.failed(ErrCrashed)
	case !f.writable && (kind == OpWrite || kind == OpTruncate):
		return op.failed(syscall.EBADF)
	case err == nil:
		err = op.failed(run())
	case spoil != nil && errors.Is(err, syscall.EIO):
		spoil()
	}
	if f.node.links > 0 {
		f.sim.used += f.node.size() - before
	}
	return err
}

// largest returns the size to which the file can grow.
func (f *simFile) largest() int64 { return f.node.size() + max(0, f.sim.capacity-f.sim.used) }

func (f *simFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpRead, len(p), func() error {
		if offset < 0 {
			return syscall.EINVAL
		}
		end := min(offset+int64(len(p)), f.node.size())
		if slices.ContainsFunc(f.node.bad, func(at int64) bool { return at < end && offset < at+sectorBytes }) {
			return syscall.EIO
		}
		n = f.node.read(p, offset)
		return nil
	}, nil)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *simFile) WriteAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, Op{Kind: OpWrite, Path: f.path}.failed(syscall.EINVAL)
	}
	writeUpTo := func(limit int) {
		n = int(max(0, min(int64(limit), f.largest()-offset)))
		f.node.write(p[:n], offset)
		f.node.bad = slices.DeleteFunc(slices.Clone(f.node.bad), func(at int64) bool {
			return offset <= at && at+sectorBytes <= offset+int64(n)
		})
	}
	err = f.do(OpWrite, len(p), func() error {
		end := offset + int64(len(p))
		if f.sim.readsToWrite && slices.ContainsFunc(f.node.bad, func(at int64) bool {
			return at < end && offset < at+sectorBytes && (offset > at || end < at+sectorBytes)
		}) {
			return syscall.EIO
		}
		if writeUpTo(len(p)); n < len(p) {
			return syscall.ENOSPC
		}
		return nil
	}, func() { writeUpTo(f.sim.random.IntN(max(1, len(p)))) })
	return n, err
}

func (f *simFile) Truncate(size int64) error {
	return f.do(OpTruncate, 0, func() error {
		switch {
		case size < 0:
			return syscall.EINVAL
		case size > f.largest():
			return syscall.ENOSPC
		}
		f.node.truncate(size)
		f.node.bad = slices.DeleteFunc(slices.Clone(f.node.bad), func(at int64) bool { return at >= size })
		return nil
	}, nil)
}

// Allocate is Truncate, since a Sim has no sparse files.
func (f *simFile) Allocate(size int64) error {
	if now, err := f.Size(); err != nil || now >= size {
		return err
	}
	return f.Truncate(size)
}

func (f *simFile) Sync() error {
	return f.do(OpSync, 0, func() error {
		f.node.sync()
		return nil
	}, func() { f.node.failSync(f.sim.random) })
}

func (f *simFile) Size() (size int64, err error) {
	err = f.do(OpSize, 0, func() error {
		size = f.node.size()
		return nil
	}, nil)
	return size, err
}

func (f *simFile) Links() (links int, err error) {
	err = f.do(OpSize, 0, func() error {
		links = f.node.links
		return nil
	}, nil)
	return links, err
}

func (f *simFile) Evict() error {
	f.sim.mu.Lock()
	defer f.sim.mu.Unlock()
	f.node.evict()
	return nil
}

func (f *simFile) Close() error {
	f.sim.mu.Lock()
	defer f.sim.mu.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	f.closed = true
	return nil
}
