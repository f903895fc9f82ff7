package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// captureTries is how often a backup tries to read a group's log without a truncation or a compaction intervening.
const captureTries = 20

// heldLogBytes, plus the size of the group's snapshot, is how much of a group's log a backup keeps in memory. That is
// enough for any log that is compacted normally. Of a longer log, such as that of a failed state machine, the rest is
// read from the store a second time.
const heldLogBytes = 256 << 20

// backupMagic begins a backup, which is a header with the cluster id, and then the store's content in a
// backend-independent encoding (the canonical form).
const backupMagic = "AFLOATB1"

// headlessMagic begins the backend-independent encoding of a store's content. It is therefore the start of an export of
// version 0.0.1, which has no backup header.
const headlessMagic = "AFLOATC1"

// beginBackup returns a writer that sends the header ahead of its first bytes, so
// that a backup which fails at once has written nothing.
func (s *Store) beginBackup(w io.Writer) io.Writer {
	return &backupWriter{w: w, header: record.AppendNumbers(nil, backupMagic, s.ClusterID())}
}

type backupWriter struct {
	w      io.Writer
	header []byte // nil once it is sent
}

func (b *backupWriter) Write(p []byte) (int, error) {
	if b.header != nil {
		if _, err := b.w.Write(b.header); err != nil {
			return 0, err
		}
		b.header = nil
	}
	return b.w.Write(p)
}

// ReadBackupHeader returns a backup's cluster id, and leaves r at the backup's content. An export of version 0.0.1 has
// no header and no cluster id, so for one it returns 0, and has already consumed some of the content.
func ReadBackupHeader(r io.Reader) (clusterID uint64, err error) {
	header := record.AppendNumbers(nil, backupMagic, 0)
	n, err := io.ReadFull(r, header)
	if err != nil && err != io.EOF && err != io.ErrUnexpectedEOF {
		return 0, err
	}
	if bytes.HasPrefix(header[:n], []byte(headlessMagic)) {
		return 0, nil
	}
	numbers, ok := record.DecodeNumbers(header[:n], backupMagic, 1)
	if !ok {
		return 0, fmt.Errorf("%w: this does not begin as a backup does", backend.ErrDamaged)
	}
	return numbers[0], nil
}

// Backup writes the store's cluster id and canonical form while the store serves. Each group is captured at one moment,
// though not all at the same one. Backup keeps one group's log in memory at a time, up to heldLogBytes, so that a slow
// w never holds up compaction.
//
// A group that cannot be captured is left out, so that the others are still backed up. The stream is then valid, and
// the error matches [ErrPartialBackup].
func (s *Store) Backup(w io.Writer) error { return s.BackupEach(w, nil, func(backend.Replica) {}) }

// BackupEach is like Backup, and calls included for each replica or tombstone that goes into the backup. It leaves out
// each group in withheld, and reports the reason given there.
func (s *Store) BackupEach(w io.Writer, withheld map[backend.GroupID]error, included func(backend.Replica)) error {
	s.mu.Lock()
	groups := s.ledger.all()
	s.mu.Unlock()
	slices.Sort(groups)
	var leftOut []error
	err := s.backUp(w, groups, *s.inMemory.Load(), func(g backend.GroupID) *capture {
		c := &capture{err: withheld[g]}
		if c.err == nil {
			c = s.captureFull(g)
		}
		if c.err == nil {
			c.err = c.checkSnapshot()
		}
		if c.err != nil && s.Err() == nil {
			leftOut = append(leftOut, fmt.Errorf("group %d: %w", g, c.err))
			c.state, c.err = nil, nil
		}
		if c.err == nil && c.state != nil {
			included(c.replica())
		}
		return c
	})
	if err == nil && leftOut != nil {
		err = fmt.Errorf("%w: %w", ErrPartialBackup, errors.Join(leftOut...))
	}
	return err
}

// ErrPartialBackup means that a backup was written whole, but is not known to hold all that it should.
var ErrPartialBackup = errors.New("the backup can be imported, but it is partial")

// ErrThin refuses a backup that would lack a state machine's state.
var ErrThin = errors.New("its state machine keeps the state on a disk of its own, so only the running host can back it up")

// captureFull reads a group for a backup, as capture does. If the group's snapshot omits the application's state, it
// first has that replaced by a full snapshot.
func (s *Store) captureFull(g backend.GroupID) *capture {
	for {
		if state := s.savedState(g); state == nil || !state.Snapshot.Thin {
			c := s.capture(g)
			if c.state == nil || !c.state.Snapshot.Thin {
				return c
			}
			c.release()
		}
		err := ErrThin
		if s.options.FullSnapshot != nil {
			err = s.options.FullSnapshot(g)
		}
		if err != nil {
			return &capture{err: err}
		}
	}
}

func (s *Store) backUp(w io.Writer, groups []backend.GroupID, inMemory map[string]backend.Level, capture func(backend.GroupID) *capture) error {
	return backend.ExportParts(s.beginBackup(w), func(yield func(backend.Source) bool) {
		for _, g := range groups {
			c := capture(g)
			more := yield(c)
			c.release()
			if !more {
				return
			}
		}
		slices.Values(s.carriers(groups, inMemory))(yield)
	})
}

// capture is one group at one moment, as a [backend.Source].
type capture struct {
	extent
	// entries are the first entries of the log, whose whole size is logBytes. Any later entries must be read again.
	entries  []backend.Entry
	logBytes int
	store    *Store
	account  *account
	rewrites uint64
	snapshot *SnapshotReader
	err      error
}

func (s *Store) capture(g backend.GroupID) *capture {
	for try := 1; ; try++ {
		c := &capture{}
		if c.err = c.read(s, g); !errors.Is(c.err, errMoved) {
			s.budget.Spend(c.logBytes) // paced only afterwards, so that the read finishes before a compaction intervenes
			return c
		}
		c.release()
		if try == captureTries {
			return &capture{err: fmt.Errorf("the log of group %d keeps being replaced; try again", g)}
		}
	}
}

func (c *capture) read(s *Store, g backend.GroupID) (err error) {
	s.mu.Lock()
	a := s.ledger.find(g)
	if a != nil && a.state != nil {
		c.extent, c.store, c.account, c.rewrites = a.extent, s, a, a.rewrites
		c.snapshot, err = s.openSnapshot(g, c.state.Snapshot)
	}
	s.mu.Unlock()
	if c.state == nil || err != nil {
		return err
	}
	room := cmp.Or(s.options.heldLogBytes, heldLogBytes) + c.state.Snapshot.Size
	for next := c.state.Base.Index + 1; next <= c.last && err == nil; {
		var entries []backend.Entry
		entries, err = s.Entries(g, next, c.last, stepBytes)
		if int64(c.logBytes) < room { // the rest is read too, since a group cannot be left out once the stream has a part of it
			c.entries = append(c.entries, entries...)
		}
		c.logBytes += entryBytes(entries)
		next += uint64(len(entries))
	}
	return c.judge(err)
}

// judge is given the error from reading the log. It returns errMoved instead if the log has been truncated or compacted
// since it was captured.
func (c *capture) judge(err error) error {
	s, a := c.store, c.account
	s.mu.Lock()
	defer s.mu.Unlock()
	for sequence := s.sequence; s.applying && s.sequence == sequence; { // the reads may have seen that batch
		s.settled.Wait()
	}
	if s.err != nil { // the backend may show the batch that failed, which rewrites has not counted
		return s.err
	}
	if a.rewrites != c.rewrites || errors.Is(err, backend.ErrNotFound) && a.state != c.state {
		return errMoved
	}
	return asDamage(err)
}

// checkSnapshot reads the whole snapshot in advance, since a group cannot be left out once a part of it has been
// written to the stream.
func (c *capture) checkSnapshot() (err error) {
	if c.snapshot != nil {
		for n := 0; n < c.state.Snapshot.Chunks() && err == nil; n++ {
			_, err = c.snapshot.Chunk(n)
		}
	}
	return err
}

func (c *capture) release() {
	if c.snapshot != nil {
		c.snapshot.Release()
	}
}

func (c *capture) Replicas() ([]backend.Replica, error) {
	if c.state == nil || c.err != nil {
		return nil, c.err
	}
	return []backend.Replica{c.replica()}, nil
}

func (c *capture) Entries(g backend.GroupID, first, last uint64, _ int) ([]backend.Entry, error) {
	if skipped := first - c.entries[0].Index; skipped < uint64(len(c.entries)) {
		return c.entries[skipped:], nil
	}
	entries, err := c.store.Entries(g, first, last, stepBytes)
	if err = c.judge(err); errors.Is(err, errMoved) {
		return nil, errors.New("its log is too long to keep in memory, and was replaced while it was written; try again")
	}
	c.store.budget.Spend(entryBytes(entries))
	return entries, err
}

func (c *capture) Chunk(_ backend.BlobID, n int) ([]byte, error) { return c.snapshot.Chunk(n) }
