package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A backend may lie outside the store's folder. It is then covered neither by the store's lock nor by the check that
// the folder has not been replaced, and every copy of the store refers to it too. So it is checked separately, and has
// an owner file beside it, which is locked while the backend is written or deleted.
//
// The owner file says in which store folder the host last ran. An offline tool may change the backend only from that
// folder. A host takes the backend over when it opens it, since its store may have been moved, unless another host
// still runs in the former folder.

const ownerMagic = "AFLOATO1"

// outside has the locks that a store holds on a backend outside its own folder, and a handle that detects if that
// backend's folder is replaced. The zero value holds nothing.
type outside struct {
	pinned *disk.Pinned
	held   []io.Closer
}

func (o *outside) keep(held io.Closer, err error) error {
	if err == nil {
		o.held = append(o.held, held)
	}
	return err
}

func (o *outside) release() {
	for _, held := range o.held {
		_ = held.Close() // nothing was written through it
	}
	o.held = nil
}

// isReplaced reports whether the backend instance's folder has been moved, deleted or mounted over.
func (o *outside) isReplaced() bool { return o.pinned != nil && o.pinned.Check() != nil }

// isOutside reports whether a backend lies outside the store's folder. It is false on a simulated disk, whose folders
// have no identity.
func (s *Store) isOutside(p record.Place) bool { return p.Parent != "" && s.pinned != nil }

func (s *Store) isHost() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.serving || s.starting
}

// holdOutside locks a backend that lies outside the store's folder, and starts to watch its folder for replacement,
// before it is opened for writing. It holds nothing if the folder is missing, which the backend will report.
func (s *Store) holdOutside(o *outside, p record.Place) error {
	if !s.isOutside(p) {
		return nil
	}
	fsys, dir := s.options.FS, p.Dir(s.options.Dir)
	if !p.Created {
		if err := s.fs.MkdirAll(dir); err != nil {
			return err
		}
	}
	pinned := disk.Pin(dir)
	if err := o.keep(pinned.Hold()); err != nil {
		return ignoreAbsent(err)
	}
	o.pinned = pinned
	if disk.Lost(fsys, p.OwnerPath(), nil) {
		if f, err := fsys.Create(p.OwnerPath()); err == nil { // A full disk must not hinder a start, and recordOwner warns.
			_ = f.Close()
		}
	}
	return s.lockAsOwner(o, p)
}

// lockAsOwner locks a backend instance's owner file, if there is one, and fails unless this store may change the
// instance.
func (s *Store) lockAsOwner(o *outside, p record.Place) error {
	fsys, dir := s.options.FS, p.Dir(s.options.Dir)
	if err := o.keep(fsys.Lock(p.OwnerPath())); err != nil {
		return inUseElsewhere(dir, ignoreAbsent(err))
	}
	folder, path, err := s.readOwner(p)
	if err != nil || folder == 0 {
		return err
	}
	switch remains := s.hasCopyIn(path); {
	case folder == s.Folder() && !remains: // A copy of a whole volume has the same identity.
		return nil
	case !s.isHost():
		return fmt.Errorf("%w: %s is not its own, but that of the store in %q, of which this is a copy. "+
			"If the host has moved here for good, start it once, or remove %s", ErrWrongStore, dir, path, p.OwnerPath())
	case !remains:
		return nil
	}
	var probe outside
	defer probe.release()
	if err := probe.keep(fsys.Lock(path)); errors.Is(err, ErrLocked) {
		return inUseElsewhere(dir, err)
	}
	return nil
}

// hasCopyIn reports whether dir is a folder other than the store's own, with a STORE that may be this host's.
func (s *Store) hasCopyIn(dir string) bool {
	fsys, path := disk.OS(), filepath.Join(dir, record.Name)
	if disk.SameFile(fsys, dir, s.options.Dir) || disk.Lost(fsys, path, nil) {
		return false
	}
	b, unread := disk.ReadFile(fsys, path)
	theirs, err := record.Decode(b)
	return unread != nil || err != nil || theirs.Host == s.current().Host && theirs.Cluster == s.current().Cluster
}

// lockForDeletion is like lockAsOwner, but also refuses a host that has not taken the instance over, while the owner's
// store still exists. It also takes the lock on the instance's folder. That is the backend's own lock, and the only one
// that a host of version 0.0.5 holds.
func (s *Store) lockForDeletion(o *outside, p record.Place) error {
	if !s.isOutside(p) {
		return nil
	}
	if err := s.lockAsOwner(o, p); err != nil {
		return err
	}
	fsys, dir := s.options.FS, p.Dir(s.options.Dir)
	folder, path, err := s.readOwner(p)
	if ignoreAbsent(err) != nil {
		return err
	}
	if folder != 0 && s.hasCopyIn(path) {
		return fmt.Errorf("%w: %s was last used by the store in %q, of which this is a copy. If the host has moved here for good, empty that folder", ErrWrongStore, dir, path)
	}
	return inUseElsewhere(dir, ignoreAbsent(o.keep(fsys.Lock(dir))))
}

// mayDelete fails if removeInstance would be refused now.
func (s *Store) mayDelete(p record.Place) error {
	var o outside
	defer o.release()
	return s.lockForDeletion(&o, p)
}

// removeInstance deletes a backend's folder. No other code may do that.
func (s *Store) removeInstance(fsys disk.FS, p record.Place) error {
	for _, other := range s.current().Places() { // An earlier build allowed one backend inside another's folder.
		if dir := p.Dir(s.options.Dir); other.Parent != "" && s.liesIn(other.Parent, dir) {
			return fmt.Errorf("%s is not deleted, since %s lies in it", dir, other.Dir(s.options.Dir))
		}
	}
	var o outside
	err := s.lockForDeletion(&o, p)
	if err == nil {
		err = s.setAsideIfUnknown(p)
	}
	if err == nil {
		err = s.removeFolderOf(fsys, p)
	}
	if o.release(); err != nil || !s.isOutside(p) {
		return err
	}
	return ignoreAbsent(s.fs.Remove(p.OwnerPath()))
}

// removeFolderOf deletes a backend's files, at the pace of fsys.
func (s *Store) removeFolderOf(fsys disk.FS, p record.Place) error {
	dir := p.Dir(s.options.Dir)
	if s.pinned == nil {
		return disk.RemoveAll(fsys, dir)
	}
	view := func(pinned disk.FS) disk.FS {
		if fsys == s.fs {
			return pinned
		}
		return disk.Paced(pinned, s.budget, func() disk.Pacing { return disk.PaceWrites })
	}
	return folder.Removal{View: view, Admit: s.pinned.Check}.Remove(dir)
}

// liesIn reports whether path, which need not exist yet, is dir or is below it.
func (s *Store) liesIn(path, dir string) bool {
	return s.findAbove(path, func(above string) bool { return disk.SameFile(disk.OS(), above, dir) })
}

// findAbove reports whether found holds for a path or for a folder above it. On a simulated disk it never does.
func (s *Store) findAbove(path string, found func(dir string) bool) bool {
	for ; s.pinned != nil && path != "" && path != filepath.Dir(path); path = filepath.Dir(path) {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		if found(path) {
			return true
		}
	}
	return false
}

func (s *Store) isOwnFolder(dir string) bool {
	return dir == filepath.Clean(s.options.Dir) || dir != "" && s.pinned != nil && disk.SameFile(disk.OS(), dir, s.options.Dir)
}

// storeAround returns the folder of this store, or of a copy of it, that is or contains path. It returns "" if there is
// none.
func (s *Store) storeAround(path string) (store string, unread error) {
	s.findAbove(path, func(dir string) bool {
		b, err := folder.ReadEvidence(s.retryingReads(disk.OS()), filepath.Join(dir, record.Name))
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EISDIR) && !errors.Is(err, syscall.ENOTDIR) { // Those are no STORE of this host.
			unread = err
		}
		if r, err := record.Decode(b); err == nil && r.Host == s.options.Host && r.Cluster == s.options.Cluster {
			store = dir
		}
		return store != "" || unread != nil
	})
	return store, unread
}

// admitPlace refuses a backend that lies inside another copy of this store. An earlier build could name a backend by an
// absolute path inside the store's folder, and a copy of the store would then use the original's files. After a real
// move the original is empty, so nothing is refused. A start does not check its mirror, whose volume may hang.
func (s *Store) admitPlace(p record.Place) error {
	if store, err := s.storeAround(p.Parent); err != nil {
		return err
	} else if store != "" && !s.isOwnFolder(store) {
		return fmt.Errorf("%w: its backend %s lies in another copy of this store; nothing was changed. If the host has moved here for good, remove only %s, "+
			"and do not empty that folder until you have migrated out of that backend and dropped it",
			ErrWrongStore, p.Dir(s.options.Dir), filepath.Join(store, record.Name))
	}
	return nil
}

// readOwner returns the identity and the path of the store folder that owns the backend at p, which lies outside that
// folder. The identity is 0 if none is recorded, or if this store's folder has none to compare it with.
func (s *Store) readOwner(p record.Place) (folder uint64, path string, err error) {
	if s.Folder() == 0 {
		return 0, "", nil
	}
	b, err := disk.ReadFile(s.fs, p.OwnerPath())
	if body, torn := record.Unseal(b, ownerMagic); torn == nil {
		in := field.NewReader(body)
		folder, path = in.Uint(), string(in.Bytes())
	}
	return folder, path, err
}

// recordOwner makes this store the owner of a backend instance that it has opened. It writes in place, since the file
// is locked.
func (s *Store) recordOwner(p record.Place) {
	here, err := filepath.Abs(s.options.Dir)
	if folder, path, _ := s.readOwner(p); s.Folder() == 0 || folder == s.Folder() && path == here {
		return
	}
	var f disk.File
	if err == nil {
		f, err = s.options.FS.Edit(p.OwnerPath())
	}
	if err == nil {
		b := record.Seal(field.AppendBytes(field.AppendUint([]byte(ownerMagic), s.Folder()), here))
		_, err = f.WriteAt(b, 0)
		if err == nil {
			err = f.Truncate(int64(len(b)))
		}
		if err == nil {
			err = f.Sync()
		}
		err = errors.Join(err, f.Close())
	}
	if err == nil {
		err = s.options.FS.SyncDir(p.Parent)
	}
	if err != nil {
		s.log.Warn("could not record which store the backend in another folder belongs to", "err", err)
	}
}

func inUseElsewhere(dir string, err error) error {
	if errors.Is(err, ErrLocked) {
		return fmt.Errorf("%s: %w, such as a host on another copy of this store", dir, ErrLocked)
	}
	return err
}

func ignoreAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
