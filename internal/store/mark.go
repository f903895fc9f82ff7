package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const markMagic = "AFLOATM1"

// mark says how far the disk had got when it last acknowledged anything. It is
// kept in memory-backed files, which outlive the process but are not restored
// with the disk, so it is the one witness that a disk is not an older copy.
//
// STORE and the authority each have their own counter, since either could be
// put back without the other.
type mark struct{ boot, sequence, generation uint64 }

func (m mark) append(b []byte) []byte {
	b = append(b, markMagic...)
	for _, n := range [...]uint64{m.boot, m.sequence, m.generation} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return seal(b)
}

func decodeMark(b []byte) (mark, bool) {
	body, err := unseal(b, markMagic)
	if err != nil || len(body) != 24 {
		return mark{}, false
	}
	at := binary.BigEndian.Uint64
	return mark{boot: at(body), sequence: at(body[8:]), generation: at(body[16:])}, true
}

// reachedBy reports whether a disk holds all that was acknowledged under m.
//
// A start writes STORE before the mark, so the mark may name the prior boot. An
// older copy cannot pass that way: it names only boots that came before it, and
// the mark never returns to one of those.
func (m mark) reachedBy(r *record, sequence uint64) bool {
	sameBoot := m.boot != 0 && (m.boot == r.boot || m.boot == r.priorBoot)
	return sameBoot && sequence >= m.sequence && r.generation >= m.generation
}

// markPath is distinct for stores that share a machine, a cluster name and a host id.
func markPath(o *Options) string {
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		dir = o.Dir
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %d %q", o.Cluster, o.Host, dir))
	return filepath.Join(o.RuntimeDir, fmt.Sprintf("host-%d-%x.mark", o.Host, sum[:8]))
}

// latestPath is the file that names the mark that a host last ran under.
func latestPath(o *Options) string {
	sum := sha256.Sum256([]byte(o.Cluster))
	return filepath.Join(o.RuntimeDir, fmt.Sprintf("host-%d-%x.latest", o.Host, sum[:8]))
}

// retireOtherMark removes the mark that this host left at another path. That one
// would go on vouching for the copy there, while the host makes promises here.
func retireOtherMark(o *Options) error {
	if o.RuntimeDir == "" {
		return nil
	}
	ours := filepath.Base(markPath(o))
	latest, err := disk.ReadFile(o.RuntimeFS, latestPath(o))
	other := filepath.Base(string(latest))
	if other == ours {
		return nil
	}
	if filepath.Ext(other) == ".mark" {
		err = o.RuntimeFS.Remove(filepath.Join(o.RuntimeDir, other))
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = disk.ReplaceFile(o.RuntimeFS, latestPath(o), []byte(ours))
	}
	if err != nil {
		return fmt.Errorf("retire the mark of another path: %w", err)
	}
	return nil
}

// readMark returns nil if there is no mark, or none that can be believed.
func readMark(o *Options) (*mark, error) {
	if o.RuntimeDir == "" {
		return nil, nil
	}
	b, err := disk.ReadFile(o.RuntimeFS, markPath(o))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the mark: %w", err)
	}
	if m, ok := decodeMark(b); ok {
		return &m, nil
	}
	return nil, nil
}

// trust returns the highest standing that a disk's replicas may keep, and why.
func trust(o *Options, found *mark, r *record, sequence uint64) (backend.Standing, string) {
	switch {
	case sequence < r.sequence:
		return backend.Stale, "the authority is older than STORE"
	case found != nil && !found.reachedBy(r, sequence):
		return backend.Stale, "the disk is older than its mark"
	case found == nil && !o.TrustDisk:
		return backend.Unproven, "no mark vouches for the disk"
	}
	return backend.Proven, ""
}

// markFile is the open mark. Until open is called, advancing it does nothing.
type markFile struct {
	mu   sync.Mutex
	file disk.File
	at   mark
	buf  [40]byte
}

// open starts to keep the mark, at m.
func (f *markFile) open(o *Options, m mark) error {
	if o.RuntimeDir == "" {
		return nil
	}
	// An existing mark is overwritten, never emptied: a crash in between would
	// turn what it had to say into "no mark".
	file, err := o.RuntimeFS.Edit(markPath(o))
	if errors.Is(err, fs.ErrNotExist) {
		if err = o.RuntimeFS.MkdirAll(o.RuntimeDir); err == nil {
			file, err = o.RuntimeFS.Create(markPath(o))
		}
	}
	if err != nil {
		return fmt.Errorf("open the mark: %w; the runtime folder must be writable", err)
	}
	f.file, f.at = file, m
	if err := f.advance(0, 0); err != nil {
		return err
	}
	if err := file.Truncate(int64(len(m.append(nil)))); err != nil {
		return fmt.Errorf("trim the mark: %w", err)
	}
	// This is free on tmpfs. Elsewhere it keeps a blackout from bringing back an
	// earlier boot's mark on every host at once, which would leave all stale.
	return file.Sync()
}

// advance raises the counters with one small write, which a kill cannot tear.
func (f *markFile) advance(sequence, generation uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		return nil
	}
	f.at.sequence, f.at.generation = max(f.at.sequence, sequence), max(f.at.generation, generation)
	if _, err := f.file.WriteAt(f.at.append(f.buf[:0]), 0); err != nil {
		return fmt.Errorf("write the mark: %w", err)
	}
	return nil
}

func (f *markFile) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}
