package disk

import "sync"

const (
	// bulkSyncBytes is how much a paced file writes between syncs. Dirty pages
	// that pile up are flushed all at once, and the log's sync waits behind them.
	bulkSyncBytes = 1 << 20
	// opCostBytes is charged for a sync or a removal, and shrinkCostBytes for
	// a truncation, which is how large files are deleted.
	opCostBytes     = 32 << 10
	shrinkCostBytes = 512 << 10
)

// Paced returns a view of fsys for bulk work. Its writes, syncs and deletions
// wait for the budget, and its files are synced about every MiB. Reads are free
// here: a caller whose reads can wait pays for them with [Budget.Spend].
func Paced(fsys FS, budget *Budget) FS {
	return &chargedFS{FS: fsys, pay: budget.Spend, trickle: !budget.options.Off}
}

// Metered returns a view of fsys that never waits, but charges the budget as
// [Paced] does whenever active returns true. It is for a backend whose writes
// are bulk work while it is the mirror, and the log itself once it is not.
func Metered(fsys FS, budget *Budget, active func() bool) FS {
	return &chargedFS{FS: fsys, pay: func(bytes int) {
		if active() {
			budget.Charge(bytes)
		}
	}}
}

type chargedFS struct {
	FS
	pay     func(bytes int)
	trickle bool
}

func (c *chargedFS) Create(path string) (File, error) { return c.wrap(c.FS.Create(path)) }
func (c *chargedFS) Edit(path string) (File, error)   { return c.wrap(c.FS.Edit(path)) }

func (c *chargedFS) Remove(path string) error {
	c.pay(opCostBytes)
	return c.FS.Remove(path)
}

func (c *chargedFS) wrap(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	if c.trickle {
		return &trickledFile{chargedFile: chargedFile{f, c.pay}}, nil
	}
	return &chargedFile{f, c.pay}, nil
}

type chargedFile struct {
	File
	pay func(bytes int)
}

func (f *chargedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.pay(len(p))
	return f.File.WriteAt(p, offset)
}

func (f *chargedFile) Sync() error {
	f.pay(opCostBytes)
	return f.File.Sync()
}

func (f *chargedFile) Truncate(size int64) error {
	f.pay(shrinkCostBytes)
	return f.File.Truncate(size)
}

// trickledFile adds the syncs that keep its dirty pages few.
type trickledFile struct {
	chargedFile

	mu       sync.Mutex
	unsynced int
	// failed is the error of a sync that the owner did not ask for. The kernel
	// reports such an error once, so the owner's own Sync would succeed.
	failed error
}

func (f *trickledFile) WriteAt(p []byte, offset int64) (written int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for written < len(p) && err == nil {
		if f.unsynced >= bulkSyncBytes && f.failed == nil {
			f.unsynced, f.failed = 0, f.File.Sync()
		}
		if f.failed != nil {
			return written, f.failed
		}
		piece := p[written:]
		if len(piece) >= 2*bulkSyncBytes {
			piece = piece[:bulkSyncBytes]
		}
		var n int
		n, err = f.chargedFile.WriteAt(piece, offset+int64(written))
		written += n
		f.unsynced += n
	}
	return written, err
}

// Sync pays afterwards: to wait first would leave the dirty pages lying.
func (f *trickledFile) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failed != nil {
		return f.failed
	}
	f.unsynced = 0
	err := f.File.Sync()
	f.pay(opCostBytes)
	return err
}
