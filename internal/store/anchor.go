package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// The anchor is a synced copy of the mark, in a folder that is never put back with the store or with the machine. It is written before
// each acknowledgement, so it judges a disk after a reboot exactly as the mark does after a restart. test/spec/anchor.pml is a model.
//
//   - An anchor that a run had passed by would vouch for the disk as it was before that run. So STORE names the folder, in a format that
//     a build without anchors refuses, and a start that is to do without the anchor empties it first.
//   - A process that was put back with its memory finds that the anchor is not as it left it. It looks before it saves or answers anything.
//   - That process may have been put back to just after a look, and then makes one write blindly. So there are two files, and each
//     write replaces the older with a value that is newer than both.

const anchorMagic = "AFLOATA1"

// ErrNoAnchor refuses a store whose anchor is not where the store last kept it.
var ErrNoAnchor = errors.New("the store's anchor is missing")

var errAnchorMoved = errors.New("the anchor is not as this process left it, so this machine was put back together with its memory, " +
	"or a copy of its store has run")

// anchor is the open anchor. Until keepAnchor is called, checking or advancing it does nothing.
type anchor struct {
	// paths and files are set before the store is shared.
	paths []string
	files []disk.File

	// turn is held for a whole write, and guards at.
	turn sync.Mutex
	at   record.Mark

	// mu keeps a look from seeing half of a write. It is not held during a sync. seen has what each path should hold.
	mu   sync.RWMutex
	seen map[string][]byte
}

func anchorPaths(dir string, r *record.Record) []string {
	if dir == "" {
		return nil
	}
	stem := filepath.Join(dir, strings.TrimSuffix(markName(r.Host, r.ID), folder.MarkSuffix))
	return []string{stem + ".0.anchor", stem + ".1.anchor"}
}

func (s *Store) anchorFS() disk.FS { return cmp.Or(s.options.AnchorFS, disk.OS()) }

// admitAnchorDir refuses a real folder that is absent, or would surely be restored with the store.
func (s *Store) admitAnchorDir() (err error) {
	o := &s.options
	if o.AnchorDir == "" || o.AnchorFS != nil {
		return nil
	}
	if o.AnchorDir, err = filepath.Abs(o.AnchorDir); err == nil {
		_, err = disk.OS().List(o.AnchorDir)
	}
	if err != nil {
		return fmt.Errorf("the anchor's folder: %w; mount it, or make it", err)
	}
	return s.checkApart(o.AnchorDir, o.Dir, s.current().Authority.Parent, s.current().Mirror.Parent)
}

// checkApart refuses folders of the store that share a real file system with the anchor. "" names no folder.
func (s *Store) checkApart(anchorDir string, folders ...string) error {
	for _, dir := range folders {
		if s.options.AnchorFS == nil && anchorDir != "" && dir != "" && folder.SameFileSystem(anchorDir, dir) {
			return fmt.Errorf("the anchor's folder %s would be on the store's own file system, that of %s, so one restore would put both back; "+
				"check that both volumes are mounted, or choose a folder on another device", anchorDir, dir)
		}
	}
	return nil
}

// withAnchor returns the mark to judge the disk by, given the one in the runtime folder or nil. It reads the anchor that STORE names,
// and also the one in the options, of which an old disk may not know.
func (s *Store) withAnchor(found *record.Mark) (*record.Mark, error) {
	r := s.current()
	named := anchorPaths(r.AnchorDir, r)
	s.anchor.seen = map[string][]byte{}
	var marks []record.Mark
	for _, path := range slices.Concat(named, anchorPaths(s.options.AnchorDir, r)) {
		if _, again := s.anchor.seen[path]; again {
			continue
		}
		b, err := readSynced(s.anchorFS(), path)
		if errors.Is(err, fs.ErrNotExist) && slices.Contains(named, path) {
			return nil, fmt.Errorf("%w: %w; mount its volume. Only if that is lost for good, make the empty files %s: "+
				"the host then starts as it would without an anchor", ErrNoAnchor, err, strings.Join(named, " and "))
		} else if ignoreAbsent(err) != nil {
			return nil, fmt.Errorf("read the anchor: %v", err) // an EIO here must not pass for damage to the authority
		}
		s.anchor.seen[path] = b
		if m := decodeAnchor(b); m != (record.Mark{}) {
			marks = append(marks, m)
		}
	}
	if len(marks) == 0 {
		return found, nil
	}
	newest := slices.MaxFunc(marks, record.Mark.Compare)
	// One file alone may be the older of the two. It can show that a disk is old, and never that it is not.
	if len(marks) == 1 && newest.Generation <= r.Generation || found != nil && found.Covers(newest) {
		return found, nil
	}
	return &newest, nil
}

// readSynced syncs a file before it reads it. A killed process may have left a value unsynced. To build on that,
// and then lose it to a power cut, would leave an anchor whose boot the disk no longer names.
func readSynced(fsys disk.FS, path string) ([]byte, error) {
	file, err := fsys.Edit(path)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	return disk.ReadFile(fsys, path)
}

// placeAnchor makes the record that a start is about to write name the folder in the options. The standings are durably lowered by now.
func (s *Store) placeAnchor(r *record.Record) error {
	fsys, dir := s.anchorFS(), s.options.AnchorDir
	if r.AnchorDir != "" && r.AnchorDir != dir && r.ID == s.current().ID { // an old copy leaves the anchor to the newer disk
		s.log.Warn("giving up the anchor, since the host was not started with its folder", "folder", r.AnchorDir)
		clear(s.anchor.seen)
		if err := cmp.Or(s.forgetLastStore(r), s.emptyAnchor(r)); err != nil {
			return err
		}
	}
	r.AnchorDir = dir
	for _, path := range anchorPaths(dir, r) {
		if decodeAnchor(s.anchor.seen[path]) == (record.Mark{}) {
			delete(s.anchor.seen, path)
			if err := disk.ReplaceFile(fsys, path, nil); err != nil {
				return fmt.Errorf("make the anchor: %w", err)
			}
		}
	}
	err := s.nameLastStore(r)
	if disk.OutOfSpace(err) && s.current().AnchorDir == dir { // An earlier build has anchored the store, and a full disk must not hinder the upgrade.
		s.log.Warn("the anchor will not tell this store from an earlier one of the host, until a start finds room in its folder", "err", err)
		return nil
	}
	return err
}

// emptyAnchor durably makes the files that a record names empty.
func (s *Store) emptyAnchor(r *record.Record) error {
	for _, path := range anchorPaths(r.AnchorDir, r) {
		if err := disk.ReplaceFile(s.anchorFS(), path, nil); err != nil {
			return fmt.Errorf("empty the anchor: %w", err)
		}
	}
	return nil
}

// renameAnchor goes on in the empty files of the id that Renew has drawn. The former files are ahead of every STORE with the former id, and so vouch for none.
func (s *Store) renameAnchor() error {
	a, r := &s.anchor, s.current()
	a.turn.Lock()
	defer a.turn.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, path := range anchorPaths(r.AnchorDir, r) {
		file, err := s.anchorFS().Edit(path)
		if err != nil {
			return fmt.Errorf("open the anchor: %w", err)
		}
		_ = a.files[i].Close() // all that it holds is synced
		a.paths[i], a.files[i] = path, file
	}
	return nil
}

// encodeAnchor leaves out what the mark says of the mirror, which need not have synced what it was given.
func encodeAnchor(m record.Mark) []byte {
	return record.AppendNumbers(nil, anchorMagic, m.Boot, m.Sequence, m.Generation)
}

// decodeAnchor returns the zero mark for a file that is empty or damaged.
func decodeAnchor(b []byte) record.Mark {
	if n, ok := record.DecodeNumbers(b, anchorMagic, 3); ok {
		return record.Mark{Boot: n[0], Sequence: n[1], Generation: n[2]}
	}
	return record.Mark{}
}

// keepAnchor starts to keep the anchor that STORE names, at m.
func (s *Store) keepAnchor(m record.Mark) error {
	a, r := &s.anchor, s.current()
	for _, path := range anchorPaths(r.AnchorDir, r) {
		file, err := s.anchorFS().Edit(path)
		if err != nil {
			return fmt.Errorf("open the anchor: %w", err)
		}
		a.paths, a.files, a.at = append(a.paths, path), append(a.files, file), m
	}
	return s.advanceAnchor(m)
}

// advanceMarks raises the counters of the mark, and then those of the anchor.
func (s *Store) advanceMarks(to record.Mark) error {
	if err := s.mark.advance(to); err != nil {
		return err
	}
	return s.advanceAnchor(to)
}

func (s *Store) advanceAnchor(to record.Mark) error {
	a := &s.anchor
	if a.files == nil {
		return nil
	}
	a.turn.Lock()
	defer a.turn.Unlock()
	if err := s.checkAnchor(); err != nil {
		return err
	}
	a.at.Sequence, a.at.Generation = max(a.at.Sequence, to.Sequence), max(a.at.Generation, to.Generation)
	held, older := [...]record.Mark{decodeAnchor(a.seen[a.paths[0]]), decodeAnchor(a.seen[a.paths[1]])}, 0
	if held[1].Compare(held[0]) < 0 {
		older = 1
	}
	if a.at.Compare(held[1-older]) == 0 {
		return nil
	}
	file, content := a.files[older], encodeAnchor(a.at)
	a.mu.Lock()
	_, err := file.WriteAt(content, 0)
	if err == nil {
		a.seen[a.paths[older]] = content
	}
	a.mu.Unlock()
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		return fmt.Errorf("write the anchor: %w", err)
	}
	return nil
}

// checkAnchor stops the store unless the anchor is as this process left it. It opens the files anew, since a network file system
// promises to show what others have written only then.
func (s *Store) checkAnchor() error {
	a := &s.anchor
	if a.files == nil {
		return nil
	}
	a.mu.RLock()
	defer a.mu.RUnlock()
	for i, path := range a.paths {
		b, err := disk.ReadFile(s.anchorFS(), path)
		if folder.OutOfDescriptors(err) { // clients can cause that, and must not stop the host by it
			b, err = io.ReadAll(io.NewSectionReader(a.files[i], 0, math.MaxInt32))
		}
		if err != nil {
			return s.stop(fmt.Errorf("read the anchor: %w", err))
		}
		if !bytes.Equal(b, a.seen[path]) {
			s.Disown(errAnchorMoved)
			return errAnchorMoved
		}
	}
	return nil
}

func (a *anchor) close() (err error) {
	for _, file := range a.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
