package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/syncguard"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// instance is an open backend, either the primary or the second one that mirrors it. A switch swaps the roles without
// closing anything, so a read that began before it can end after it.
type instance struct {
	backend.Backend
	id    uint64
	store *Store // is told of reads that fail
	// sharer is this backend as a [backend.Sharer], or nil if it cannot share snapshot files by hard links.
	sharer  backend.Sharer
	dir     string
	names   *folder.Names
	outside outside
	reserve *folder.Reserve // the reserve on this instance's disk
	// readsBackFromFiles says that the backend answers reads of entries from its files, never from memory. Where no
	// hash covers its entries (given.go), reading them back after the write is the proof that they were stored
	// correctly.
	readsBackFromFiles bool
	canPreview         bool
	copier             copier
	// pacing is the [disk.Pacing] of the backend's log I/O (Options.FS), which is rate-limited while the backend is
	// catching up with the primary.
	pacing atomic.Int32
	synced folder.SyncedFiles
	// tidying is held to reclaim space, delete blobs or reread.
	tidying sync.Mutex
	// renewing is set during a call of Renew.
	renewing atomic.Bool
	// undeleted are the dead blobs whose deletion has failed. They are guarded by tidying.
	undeleted []backend.BlobID

	// writing is held to call a second backend's Apply or Sync, and guards what follows.
	writing       sync.Mutex
	unsyncedBytes int
	ours, theirs  []byte // for comparing entries
	note          []byte
	given         *given // nil until a mirror needs it, and in one that previews

	// users and the fields after it are under Store.mu.
	users   int // calls in flight that keep it from being closed
	blobs   map[backend.BlobID]bool
	garbage []backend.BlobID // dead blobs, not yet deleted
	// arrivals says, for each snapshot that was finished since the backend instance was opened, how it got into this
	// instance.
	arrivals map[backend.BlobID]arrival
	// stalled counts the snapshot transfers into this backend instance that were abandoned as too slow, and are still
	// running. closing says that no more should begin.
	stalled int
	closing bool
	// slow is set from when the writer stops giving batches to this second backend until the next attempt to resume
	// that.
	slow bool
	// fault is the first error from a write to this second backend that was made outside the goroutine that maintains
	// it.
	fault error
}

func (i *instance) pace(p disk.Pacing) { i.pacing.Store(int32(p)) }

// previews reports whether each batch is compared before this backend writes it, so that its entries need neither a
// read-back nor hashes. Once true, it stays true.
func (i *instance) previews() bool { return i.canPreview && i.store.current().KeepsCopies() }

func (i *instance) inUse() bool { return i != nil && i.users > 0 }

func (o *Options) driver(name string) (backend.Driver, bool) {
	for _, d := range o.Drivers {
		if d.Name == name {
			return d, true
		}
	}
	return backend.Driver{}, false
}

// scarcePressure is the [Space.Pressure] above which saving space matters more than speed.
const scarcePressure = 0.75

// access is the way in which an instance is opened.
type access int

const (
	asAuthority access = iota
	asMirror
	readOnly
	// retrying opens the backend read-only, and repeats each read that gives EIO.
	retrying
)

// retryingReads returns a view of the disk that repeats each read which fails with EIO.
func (s *Store) retryingReads(fsys disk.FS) folder.RetryingFS {
	return folder.RetryingFS{FS: fsys, Now: s.options.Now, RealTime: s.realTime}
}

// openInstance opens the backend instance at p, or creates it afresh if it was never completely created. It also
// returns the instance's blobs, in order.
func (s *Store) openInstance(p record.Place, how access) (_ *instance, _ []backend.Blob, err error) {
	driver, ok := s.options.driver(p.Backend)
	if !ok {
		return nil, nil, fmt.Errorf("%w %q", ErrUnknownBackend, p.Backend)
	}
	dir := p.Dir(s.options.Dir)
	if !p.Created {
		if err := s.removeInstance(s.fs, p); err != nil {
			return nil, nil, err
		}
		s.expendable.Store(p.Instance, true)
	}
	i := &instance{id: p.Instance, store: s, dir: dir, reserve: s.reserve, blobs: map[backend.BlobID]bool{}, arrivals: map[backend.BlobID]arrival{}}
	defer func() {
		if err != nil {
			i.outside.release()
		}
	}()
	if how == asAuthority || how == asMirror {
		if err := s.holdOutside(&i.outside, p); err != nil {
			return nil, nil, err
		}
	}
	if i.names = folder.NewNames(s.options.FS); i.outside.pinned != nil {
		i.names.FS = i.outside.pinned
	}
	if p.Parent != "" {
		i.reserve = &folder.Reserve{FS: s.options.FS, Path: p.ReservePath()}
		i.reserve.Measure()
	}
	if how == asMirror {
		i.pace(disk.PaceAll) // a recovery may read a lot, and no caller charges those reads to the budget
		defer i.pace(disk.PaceWrites)
	}
	i.synced.IsMirror.Store(how == asMirror)
	view := func(c folder.Allowance, pacing func() disk.Pacing, saveLog func(disk.Write) error) disk.FS {
		fsys := s.drawingOn(i.reserve, i, func() folder.Allowance { return s.allowanceOf(i, c) })
		if how == retrying {
			fsys = s.retryingReads(fsys)
		}
		return folder.UncachedFS{FS: disk.Paced(fsys, s.budget, pacing), Synced: &i.synced, SaveLog: saveLog}
	}
	offer, logPacing := newCopyOffer(), func() disk.Pacing { return disk.Pacing(i.pacing.Load()) }
	o := backend.Options{
		Dir: dir, Instance: p.Instance, Create: !p.Created, ReadOnly: how == readOnly || how == retrying,
		FS:     view(folder.LogAllowance, logPacing, offer.saveLog),
		Bulk:   view(folder.BulkAllowance, func() disk.Pacing { return disk.PaceWrites }, nil),
		Scarce: func() bool { return s.Space().Pressure > scarcePressure },
		Logger: s.log.With("backend", p.Backend),

		StoreFormat: func() int { return s.current().Format() },
	}
	i.copier = copier{fs: view(folder.LogAllowance, logPacing, nil), paths: copyPathsOf(p, s.options.Dir), authority: p.Instance}
	i.copier.beside = sideBySide{offer: offer, contended: s.options.Contended, patience: mostPatience}
	if err := i.recover(driver, p, o); err != nil {
		return nil, nil, fmt.Errorf("open %s in %s: %w", p.Backend, dir, err)
	}
	blobs, err := i.Blobs()
	if err != nil {
		_ = i.Close()
		return nil, nil, fmt.Errorf("list the snapshots in %s: %w", dir, err)
	}
	for _, b := range blobs {
		i.blobs[b.BlobID] = true
	}
	if i.outside.pinned != nil {
		s.recordOwner(p)
	}
	return i, blobs, nil
}

// recover opens the backend, and restores any last batch that exists only in its backup file (copies.go).
func (i *instance) recover(driver backend.Driver, p record.Place, o backend.Options) (err error) {
	s, r := i.store, i.store.current()
	var copies lastCopies
	isMirror := p.Instance == r.Mirror.Instance
	if !isMirror {
		if copies, err = s.readCopies(p); errors.Is(err, folder.ErrUnread) {
			return err
		} else if err != nil && !s.lostProof.Swap(true) {
			s.log.Error("a copy of one of the last batches is lost; check the disk", "err", err)
		}
	} else if !o.ReadOnly && r.KeepsCopies() {
		if err := i.copier.discard(); err != nil {
			return err
		}
	}
	o.MinSequence = copies.leastSequence()
	// Only the primary backend is repaired as it is opened. A second (mirror) backend's damage must be reported, and
	// the mirror can be copied afresh.
	err = i.open(driver, o, copies, isMirror)
	if failed, ok := errors.AsType[*fs.PathError](err); ok && isMirror && failed.Op == "read" && filepath.Base(failed.Path) == syncguard.SyncedName {
		o.FS = s.retryingReads(o.FS) // That file has no data, and the evidence that a mirror is complete lies outside it.
		return i.open(driver, o, copies, isMirror)
	}
	if !unreadable(err) || !p.Created || p.Instance != r.Authority.Instance {
		return err
	}
	if o.Mend = true; copies.areComplete(s.found.Sequence) {
		o.Copies = copies.last()
	}
	if errors.Is(err, backend.ErrDamaged) {
		s.mended.Store(true)
	}
	retrying := s.retryingReads(o.FS)
	retrying.OnLasting = func(path string) {
		if s.mended.Store(true); filepath.Base(path) == syncguard.SyncedName && !r.KeepsCopies() {
			s.lostProof.Store(true)
		}
	}
	o.FS = retrying
	return i.open(driver, o, copies, isMirror)
}

// open is one attempt of recover. copies is ignored for a mirror.
func (i *instance) open(driver backend.Driver, o backend.Options, copies lastCopies, isMirror bool) (err error) {
	if i.Backend, err = openReaching(driver, o); err != nil {
		return err
	}
	i.names.StopLearning()
	_, holdsEntries := i.Backend.(backend.Flusher)
	i.canPreview = driver.Previews
	i.readsBackFromFiles = i.previews() || driver.ReadsFromFiles && !holdsEntries
	if driver.SharesBlobs {
		i.sharer, _ = i.Backend.(backend.Sharer) // a wrapper may hide it
	}
	if isMirror && i.Sequence() != 0 { // a mirror that is catching up has sync number 0
		copies, _, err = i.store.copiesFor(i)
	}
	if !errors.Is(err, folder.ErrUnread) { // After a bad sector, lacksCopied keeps the mirror from counting as complete.
		err = i.putBack(copies, isMirror, o.ReadOnly)
	}
	if err != nil {
		_ = i.Backend.Close()
	}
	return err
}

// Close closes the backend, and releases its folder.
func (i *instance) Close() error {
	defer i.outside.release()
	i.copier.close()
	return i.Backend.Close()
}

func (s *Store) borrowAuthority() (*instance, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.authority == nil {
		return nil, ErrClosed
	}
	s.authority.users++
	return s.authority, nil
}

// borrowForBackground returns the primary backend for background work, and keeps it open until giveBack. It returns nil
// once the store has stopped or begun to close. It needs mu.
func (s *Store) borrowForBackground() *instance {
	if s.err != nil || s.closing {
		return nil
	}
	s.authority.users++
	return s.authority
}

func (s *Store) giveBack(i *instance) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i.users--; i.users == 0 {
		s.settled.Broadcast()
	}
}
