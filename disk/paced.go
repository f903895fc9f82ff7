package disk

import "sync"

const (
	// pieceBytes is how much a paced file reads at once, or writes between syncs.
	// The log's sync may have to wait behind that much.
	pieceBytes = 512 << 10
	// freePieceBytes is how much of a paced file is truncated at once, under a light load. On a disk that discards
	// freed blocks, that takes about as long as writing pieceBytes.
	freePieceBytes = 1 << 20
	// opCostBytes is charged for a sync, a removal or a truncation.
	opCostBytes = 32 << 10
)

// Pacing says which operations of a [Paced] file system wait for the budget.
type Pacing int32

const (
	// PaceNothing passes everything straight through.
	PaceNothing Pacing = iota
	// PaceWrites makes writes, syncs and deletions wait for the budget, and syncs
	// files every half MiB. Reads are free, since many are served from memory: a
	// caller whose reads can wait pays for them with [Budget.Spend].
	PaceWrites
	// PaceAll makes reads wait too.
	PaceAll
)

// Paced returns a view of fsys whose I/O is rate-limited by budget. It calls pacing at each operation, so that the
// limit can be lifted from an open backend when that becomes the store's primary.
func Paced(fsys FS, budget *Budget, pacing func() Pacing) FS {
	if budget.options.Off {
		return fsys
	}
	return &pacedFS{FS: fsys, budget: budget, pacing: pacing}
}

type pacedFS struct {
	FS
	budget *Budget
	pacing func() Pacing
}

func (p *pacedFS) active() bool { return p.pacing() != PaceNothing }

func (p *pacedFS) pay(bytes int) {
	if p.active() {
		p.budget.Spend(bytes)
	}
}

func (p *pacedFS) Create(path string) (File, error) { return p.wrap(p.FS.Create(path)) }
func (p *pacedFS) Open(path string) (File, error)   { return p.wrap(p.FS.Open(path)) }
func (p *pacedFS) Edit(path string) (File, error)   { return p.wrap(p.FS.Edit(path)) }

func (p *pacedFS) wrap(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return &pacedFile{File: f, fs: p}, nil
}

func (p *pacedFS) Remove(path string) error {
	p.pay(opCostBytes)
	return p.FS.Remove(path)
}

type pacedFile struct {
	File
	fs *pacedFS

	// mu is never held while waiting for the budget.
	mu       sync.Mutex
	unsynced int
	// failed is the error of a sync that makeWay made on its own. It is kept for the caller's next Sync, because the
	// kernel reports such an error only once.
	failed error
}

// Beneath implements [Layer].
func (f *pacedFile) Beneath() File {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.fs.active() || f.failed != nil {
		return nil
	}
	return f.File
}

func (f *pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	if !f.fs.active() {
		return f.File.ReadAt(p, offset)
	}
	return inPieces(p, offset, pieceBytes, func(piece []byte, offset int64) (int, error) {
		if f.fs.pacing() == PaceAll {
			f.fs.pay(len(piece))
		}
		return f.File.ReadAt(piece, offset)
	})
}

func (f *pacedFile) WriteAt(p []byte, offset int64) (int, error) {
	if !f.fs.active() {
		return f.File.WriteAt(p, offset)
	}
	return inPieces(p, offset, pieceBytes, func(piece []byte, offset int64) (int, error) {
		if err := f.makeWay(len(piece)); err != nil {
			return 0, err
		}
		f.fs.pay(len(piece))
		return f.File.WriteAt(piece, offset)
	})
}

// inPieces does one transfer as several, so that the log can get in between.
func inPieces(p []byte, offset int64, size int, transfer func([]byte, int64) (int, error)) (done int, err error) {
	for done < len(p) && err == nil {
		piece := p[done:]
		if len(piece) > size+size/4 { // a small excess, such as a header, does not get a piece of its own
			piece = piece[:size]
		}
		var n int
		n, err = transfer(piece, offset+int64(done))
		done += n
	}
	return done, err
}

// makeWay syncs the file if pieceBytes have been written since the last sync. It runs before a write and not after it,
// because the caller often syncs after a write anyway.
func (f *pacedFile) makeWay(bytes int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unsynced >= pieceBytes && f.failed == nil {
		f.unsynced, f.failed = 0, f.File.Sync()
	}
	f.unsynced += bytes
	return f.failed
}

// Sync waits for the budget after syncing, since waiting first would leave dirty pages in the cache for longer. A
// failure is returned without that wait. Otherwise the store could meanwhile switch to a backend whose compaction has
// failed.
func (f *pacedFile) Sync() error {
	err := f.sync()
	if err == nil {
		f.fs.pay(opCostBytes)
	}
	return err
}

func (f *pacedFile) sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failed != nil {
		return f.failed
	}
	f.unsynced = 0
	return f.File.Sync()
}

// Truncate shrinks the file in paced steps, which is how large files are deleted. The steps grow with the log's write
// rate, so that deletion keeps up.
func (f *pacedFile) Truncate(size int64) error {
	left, err := f.Size()
	for err == nil && f.fs.active() {
		f.fs.pay(opCostBytes)
		if left -= max(freePieceBytes, f.fs.budget.LogRate()); left <= size {
			break
		}
		err = f.File.Truncate(left)
	}
	if err != nil {
		return err
	}
	return f.File.Truncate(size)
}
