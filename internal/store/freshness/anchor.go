package freshness

import (
	"bytes"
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

const anchorMagic = "AFLOATA1"

// ErrNoAnchor refuses a store whose anchor, the durable record of how far its disk was synced, is not where the store
// last kept it.
var ErrNoAnchor = errors.New("the store's anchor is missing")

// ErrAnchorMoved stops a store that finds that another process has written its anchor, the durable record of how far
// its disk was synced.
var ErrAnchorMoved = errors.New("the anchor is not as this process left it, so this machine was put back together with its memory, " +
	"or a copy of its store has run")

// Anchor is a synced copy of the watermark, in a folder that is never restored with the store or with the machine. It
// is written before each acknowledgement, so it judges a disk after a reboot exactly as the watermark does after a
// restart. test/spec/anchor.pml is a model.
//
//   - If the store ran without advancing its anchor, the anchor would show a copy of the disk from before that run to
//     be current. So STORE names the folder, in a layout that a build without anchors refuses, and a start that is to
//     do without the anchor first empties it.
//   - A process that was restored with its memory finds that the anchor is not as it left it. It checks before it saves
//     or answers anything.
//   - That process may have been restored to the moment after a check, and then makes one write unchecked. So there are
//     two files, and each write replaces the older with a value that is newer than both. One stray write then cannot
//     remove all evidence of the later run.
//
// Until Keep is called, and in a store that has no anchor, Check and Advance do nothing.
type Anchor struct {
	// FS reaches the anchor's folder.
	FS    disk.FS
	owner *Owner
	// paths and files are set before the store serves. After that only Rename changes them, under both locks.
	paths []string
	files []disk.File

	// turn is held for a whole write, with its sync. It guards at, the latest value.
	turn sync.Mutex
	at   record.Mark

	// mu keeps a check from seeing half of a write. It is not held during a sync. It guards seen, which has what each path should hold.
	mu   sync.RWMutex
	seen map[string][]byte
}

// NewAnchor returns an Anchor whose files have not been read yet.
func NewAnchor(owner *Owner, fsys disk.FS) *Anchor { return &Anchor{FS: fsys, owner: owner} }

// AnchorPaths returns the two files of a store's anchor in dir, or nil if dir is "".
func AnchorPaths(dir string, r *record.Record) []string {
	if dir == "" {
		return nil
	}
	return []string{filepath.Join(dir, fileName(r.Host, r.ID, ".0.anchor")), filepath.Join(dir, fileName(r.Host, r.ID, ".1.anchor"))}
}

// encodeAnchor encodes m for an anchor file, without m.Mirrored. The file outlasts a power loss, after which the second
// backend may lack batches that it was given.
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

// Read returns how far the disk had been synced, according to each intact anchor file. It reads the folder that the
// STORE file names, whose files must exist. It also reads dir, the folder that the host was started with, since an old
// disk may date from before the host had that.
func (a *Anchor) Read(dir string) (marks []record.Mark, _ error) {
	r := a.owner.Record()
	named := AnchorPaths(r.AnchorDir, r)
	a.seen = map[string][]byte{}
	for _, path := range slices.Concat(named, AnchorPaths(dir, r)) {
		if _, again := a.seen[path]; again {
			continue
		}
		b, err := readSynced(a.FS, path)
		if errors.Is(err, fs.ErrNotExist) && slices.Contains(named, path) {
			return nil, fmt.Errorf("%w: %w; mount its volume. Only if that is lost for good, make the empty files %s: "+
				"the host then starts as it would without an anchor", ErrNoAnchor, err, strings.Join(named, " and "))
		} else if ignoreAbsent(err) != nil {
			return nil, fmt.Errorf("read the anchor: %v", err) // Not wrapped, or an EIO would pass for damage to the authority.
		}
		a.seen[path] = b
		if m := decodeAnchor(b); m != (record.Mark{}) {
			marks = append(marks, m)
		}
	}
	return marks, nil
}

// readSynced syncs a file before it reads it. A killed process may have left a value unsynced. If a start relied on
// that value, and a power cut then undid it, the file would name an earlier start than the store's disk does, and the
// disk would look old.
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

// Place sets dir as the anchor's folder in next, the STORE record that a start is about to write, and creates the
// anchor files there. It empties the anchor files in any other folder. That destroys the evidence against an old disk,
// so any replicas that may be out of date must already be durably marked as such.
func (a *Anchor) Place(next *record.Record, dir string) error {
	present := a.owner.Record()
	if next.AnchorDir != "" && next.AnchorDir != dir && next.ID == present.ID { // An old copy has taken a new id, and leaves the anchor to the newer disk.
		a.owner.Log.Warn("giving up the anchor, since the host was not started with its folder", "folder", next.AnchorDir)
		clear(a.seen)
		if err := a.forgetLastStore(next); err != nil {
			return err
		}
		if err := a.Empty(next); err != nil {
			return err
		}
	}
	next.AnchorDir = dir
	for _, path := range AnchorPaths(dir, next) {
		if decodeAnchor(a.seen[path]) == (record.Mark{}) {
			delete(a.seen, path)
			if err := disk.ReplaceFile(a.FS, path, nil); err != nil {
				return fmt.Errorf("make the anchor: %w", err)
			}
		}
	}
	err := a.NameLastStore(next)
	// An earlier build may have used this anchor folder without writing the file of NameLastStore, and a full disk must
	// not prevent the upgrade.
	if disk.OutOfSpace(err) && present.AnchorDir == dir {
		a.owner.Log.Warn("the anchor will not tell this store from an earlier one of the host, until a start finds room in its folder", "err", err)
		return nil
	}
	return err
}

// Empty durably makes the anchor files that a record names exist and be empty.
func (a *Anchor) Empty(r *record.Record) error {
	for _, path := range AnchorPaths(r.AnchorDir, r) {
		if err := disk.ReplaceFile(a.FS, path, nil); err != nil {
			return fmt.Errorf("empty the anchor: %w", err)
		}
	}
	return nil
}

// Rename switches to the empty anchor files of the store's new id, after a peer has shown the disk to be old. The
// former files stay. They are ahead of every STORE with the former id, and so show none of those to be current.
func (a *Anchor) Rename() error {
	r := a.owner.Record()
	a.turn.Lock()
	defer a.turn.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, path := range AnchorPaths(r.AnchorDir, r) {
		file, err := a.FS.Edit(path)
		if err != nil {
			return fmt.Errorf("open the anchor: %w", err)
		}
		_ = a.files[i].Close() // all that it holds is synced
		a.paths[i], a.files[i] = path, file
	}
	return nil
}

// Keep opens the anchor files in the folder that the STORE file names, if it names one, and records in them that the
// disk is synced up to m.
func (a *Anchor) Keep(m record.Mark) error {
	r := a.owner.Record()
	for _, path := range AnchorPaths(r.AnchorDir, r) {
		file, err := a.FS.Edit(path)
		if err != nil {
			return fmt.Errorf("open the anchor: %w", err)
		}
		a.paths, a.files, a.at = append(a.paths, path), append(a.files, file), m
	}
	return a.Advance(m)
}

// Advance checks that no other process has written the anchor files. It then durably records, in the older of the two,
// that the disk is synced up to the given point.
func (a *Anchor) Advance(to record.Mark) error {
	if a.files == nil {
		return nil
	}
	a.turn.Lock()
	defer a.turn.Unlock()
	if err := a.Check(); err != nil {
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

// Check stops the store unless the anchor files, which record how far the disk is synced, are as this process left
// them. It opens the files anew, since only then does a network file system promise to show what other machines have
// written.
func (a *Anchor) Check() error {
	if a.files == nil {
		return nil
	}
	a.mu.RLock()
	defer a.mu.RUnlock()
	for i, path := range a.paths {
		b, err := disk.ReadFile(a.FS, path)
		if folder.OutOfDescriptors(err) { // Too many clients can cause that, and must not stop the host.
			b, err = io.ReadAll(io.NewSectionReader(a.files[i], 0, math.MaxInt32))
		}
		if err != nil {
			return a.owner.Stop(fmt.Errorf("read the anchor: %w", err))
		}
		if !bytes.Equal(b, a.seen[path]) {
			a.owner.Disown(ErrAnchorMoved)
			return ErrAnchorMoved
		}
	}
	return nil
}

// Close closes the files.
func (a *Anchor) Close() (err error) {
	for _, file := range a.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
