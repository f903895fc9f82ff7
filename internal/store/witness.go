package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// After a switch of backends, the old backend is kept as a mirror of the new one, for a rollback. A power loss destroys
// the watermark file in memory, and whatever the mirror had not synced. So the mirror is synced for each batch, and a
// durable record, the witness, says so. The witness is durably removed before any batch is acknowledged that the mirror
// has not synced. Where possible it is a flag in the STORE file (in_step.go). Otherwise it is the file WITNESS.
//
// The file comes with notes, because the mirror's last batch may reach the device before it has been read back. A note
// is a checksum of what a batch should leave in the mirror (readback.go), and is synced before the mirror is given that
// batch.
//
// The writer must be able to remove WITNESS however the mirror fails, so the file lies beside the primary backend. So
// do the two files of notes. A mirror that has been restored to an earlier batch matches neither note, or lacks a batch
// that has a copy, unless the roles have changed since. What the notes cannot show, the file REACHED beside the primary
// shows within a second (reached.go).

const (
	witnessMagic = "AFLOATW1"
	// witnessRetry is the wait before another try, after the store has failed to record durably that the second backend
	// has every acknowledged write.
	witnessRetry = 5 * time.Second
	// witnessed is a special batch number. Where a caller would pass the number up to which the second backend must be
	// complete, it says that a durable record already shows that backend to be complete.
	witnessed = everything - 1
)

type witness struct {
	// syncing is the second backend that is synced for each batch, or nil. It is set under that mirror's writing lock.
	syncing atomic.Pointer[instance]
	// notes has the open files that hold the checksums of the last two batches, by path. It is under the second
	// backend's writing lock.
	notes map[string]disk.File
	// written says that the record that the second backend has every acknowledged write is durable. It is valid only
	// while syncing is unchanged.
	written atomic.Bool
	// stood says that this start found a valid WITNESS file from before the restart. It is remembered because the
	// second backend is sometimes opened only after the file has been rewritten for this start.
	stood bool

	mu sync.Mutex
	// stands has the paths at which a WITNESS file written since this start may exist. One beside a former primary
	// backend becomes valid again after a switch back to that backend.
	stands map[string]bool
	// lapsed is the last period of writing to both backends in which the second one missed a batch.
	lapsed *attachment
}

func (s *Store) witnessPath() string { return s.current().Authority.WitnessPath(s.options.Dir) }

func (s *Store) notePathOf(sequence uint64) string { return noteBeside(s.witnessPath(), sequence) }

func noteBeside(witnessPath string, sequence uint64) string {
	return fmt.Sprintf("%s.%d", witnessPath, sequence%2)
}

// mayHaveWitness reports whether the open second backend was once the primary. The store cannot know which backends an
// earlier release has, so any former primary may be needed for a rollback.
func (m *mirror) mayHaveWitness() bool {
	r := m.s.current()
	return r.WayBack && r.Mirror == m.place
}

// isOlder reports whether the release's list of backend drivers has mirror's driver first, or before authority's.
func (s *Store) isOlder(mirror, authority record.Place) bool {
	rank := func(p record.Place) int {
		return slices.IndexFunc(s.options.Drivers, func(d backend.Driver) bool { return d.Name == p.Backend })
	}
	return rank(mirror) >= 0 && rank(mirror) < max(rank(authority), 1)
}

// needsWitness reports whether the store should now record durably that the backend kept for a rollback has every
// acknowledged write. That is due if the backend gets every batch, and either is not yet synced for each, or the record
// is still a separate file although a flag in the STORE file would now do.
func (m *mirror) needsWitness() bool {
	s, r := m.s, m.s.current()
	lacks := s.witness.syncing.Load() != m.instance || !r.InStep && s.witnessFitsRecord(r)
	return m.attachment != nil && m.mayHaveWitness() && lacks && s.options.Now() >= m.witnessAt
}

// lacksWitness reports whether the backend kept for a rollback gets every batch, but no durable record says so. The old
// release could then not roll back to it after a power loss. It needs mu.
func (s *Store) lacksWitness() bool {
	a := s.attached
	return a != nil && a.mayHaveWitness && (s.witness.syncing.Load() != a.mirror || !s.witness.written.Load())
}

// witnessSyncs is how much extra time the writer allows the second backend when that must also be synced for each
// batch. It is a multiple of the primary's sync time, since the syncs share a disk: two for a batch, three more while
// bearWitness runs, and one to spare.
func (a *attachment) witnessSyncs() time.Duration {
	switch {
	case a.mirror.store.witness.syncing.Load() == a.mirror:
		return 3
	case a.mayHaveWitness:
		return 6
	}
	return 0
}

// bearWitness syncs the second backend, has it synced for each batch from now on, and then records durably that it has
// every acknowledged write. The file WITNESS holds the random id of the store's current start, so that it lapses at the
// next start of any build. A start that renews the file passes its own id as nextBoot, so that the file names it before
// the STORE file does.
func (m *mirror) bearWitness(nextBoot uint64) error {
	s, w, r := m.s, &m.s.witness, m.s.current()
	w.written.Store(false)
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		m.attachment.witnessTried = true
		signal(s.wayBackWake)
	}()
	m.writing.Lock()
	s.mu.Lock()
	failure := m.fault // after a failure the mirror's last batch may be wrong, and that batch's note must stay
	s.mu.Unlock()
	if failure == nil {
		failure = m.syncLazily()
	}
	if failure == nil {
		failure = m.beginGiven()
	}
	if failure == nil && r.KeepsCopies() { // No copy file of the mirror's last batch names the mirror, so it needs its own stamp.
		failure = spoiling(m.Attest())
	}
	err, inRecord := failure, s.witnessFitsRecord(r)
	if err == nil && !inRecord {
		note := m.given.append(encodeNote(nil, m.Sequence(), nil, new([]byte)), m.id, m.Sequence())
		if err = s.syncNote(m.Sequence(), note); err == nil {
			err = s.syncNote(m.Sequence()+1, note) // the other file too, to replace any note that an earlier run has left
		}
	}
	if err == nil {
		w.syncing.Store(m.instance)
	}
	m.writing.Unlock()

	w.mu.Lock()
	defer w.mu.Unlock()
	s.mu.Lock()
	attached := s.attached == m.attachment && w.lapsed != m.attachment && m.fault == nil
	s.mu.Unlock()
	if err == nil && attached && w.syncing.Load() == m.instance {
		if !inRecord {
			err = s.writeWitness(r, m.place, nextBoot)
		} else if nextBoot == 0 { // a start sets the flag along with its boot
			err = s.setInStep(m.place)
		}
		if w.written.Store(err == nil); err == nil && !inRecord && nextBoot == 0 {
			_ = s.clearInStep() // Now, since STORE may be on the mirror's volume, without which the writer must be able to go on. Failing that, see endFlagOfSwitch.
		}
	}
	if err != nil || !attached {
		w.syncing.Store(nil)
	}
	if err != nil {
		m.witnessAt = s.options.Now() + witnessRetry
		s.log.Warn("after a power loss the old release could not take up the mirror; will try again", "err", err)
	}
	return failure
}

// writeWitness durably writes the file WITNESS. It needs witness.mu, unless the store is starting.
func (s *Store) writeWitness(r *record.Record, mirror record.Place, nextBoot uint64) error {
	s.witness.stands[s.witnessPath()] = true
	return disk.ReplaceFile(s.options.FS, s.witnessPath(), record.AppendNumbers(nil, witnessMagic, r.Authority.Instance, mirror.Instance, r.Boot, cmp.Or(nextBoot, r.Boot)))
}

// carryWitness keeps the record that the second backend has every acknowledged write valid through a start that does
// not open that backend. The start must know that it has the primary's very last batch, since a serving host can
// acknowledge the entries that it has found without another write.
func (s *Store) carryWitness(nextBoot uint64) {
	if s.witnessStands() {
		_ = s.writeWitness(s.current(), s.current().Mirror, nextBoot) // bearWitness tries again once the mirror is attached, and warns
	}
}

// syncNote writes and syncs, in place, the checksum file against which a batch in the second backend can be checked
// after a crash. It needs that backend's writing lock.
func (s *Store) syncNote(sequence uint64, note []byte) (err error) {
	path := s.notePathOf(sequence)
	f := s.witness.notes[path]
	if f == nil {
		if f, err = s.options.FS.Edit(path); errors.Is(err, fs.ErrNotExist) {
			f, err = s.options.FS.Create(path) // its name is synced with that of the witness
		}
		if err != nil {
			return err
		}
		s.witness.notes[path] = f
	}
	return disk.Write{File: f, Bytes: note}.Save()
}

// confirm durably records that the backend kept for a rollback has synced a batch of which there is no copy. If the batch
// has a note, that replaces the note of the batch before. Unlike a stamp in the backend's own folder, it then also
// shows a restore of that folder by one batch. The caller holds i.writing.
func (i *instance) confirm(sequence uint64) error {
	s := i.store
	if _, noted := openNote(i.note, sequence); !noted || s.current().KeepsCopies() {
		return spoiling(i.Attest())
	}
	if s.syncNote(sequence+1, i.note) != nil {
		s.witness.syncing.Store(nil) // so the writer removes the witness
	}
	return nil
}

// keepWitnessTrue is called before each batch is acknowledged. Unless the second backend has synced the batch, it
// durably removes the record which says that this backend has every acknowledged write. d is the batch's write to that
// backend, or nil, and taken says whether the write succeeded.
func (s *Store) keepWitnessTrue(d *delivery, taken bool) error {
	w := &s.witness
	if taken && w.syncing.Load() == d.to.mirror {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if d != nil && !taken {
		w.lapsed = d.to
	} else if taken && w.syncing.Load() == d.to.mirror { // it has just been synced
		return nil
	}
	w.syncing.Store(nil)
	if err := s.withRoom(s.clearInStep); err != nil {
		return err
	}
	if len(w.stands) == 0 || !w.stands[s.witnessPath()] {
		return nil
	}
	err := s.fs.Remove(s.witnessPath())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = s.fs.SyncDir(filepath.Dir(s.witnessPath()))
	}
	if err != nil {
		return fmt.Errorf("remove %s: %w", record.WitnessName, err)
	}
	delete(w.stands, s.witnessPath())
	return nil
}

// witnessStands reports whether a durable record from before this start says that the present second backend has every
// acknowledged write.
func (s *Store) witnessStands() bool {
	return s.witnessNames(s.current().Authority, s.current().Mirror)
}

// takenUpOnAWitness reports whether the durable record that the second backend is complete names the backend that is
// now the primary. That means that an offline rollback has switched to it, and that the host has not started since.
func (s *Store) takenUpOnAWitness() bool {
	r := s.current()
	if before := (record.Record{Authority: r.Mirror, Mirror: r.Authority, WayBack: r.WayBack, Extensions: r.Extensions}); s.witnessFitsRecord(&before) {
		return r.Sequence == s.authority.Sequence() // the offline rollback has cleared the flag, so this is the only evidence
	}
	_, same := s.compareWithNoteBeside(r.Mirror, s.authority)
	return s.witnessNames(r.Mirror, r.Authority) && same
}

func (s *Store) witnessNames(authority, mirror record.Place) bool {
	boot := s.current().Boot
	n, ok := record.DecodeNumbers(s.readPermit(authority.WitnessPath(s.options.Dir)), witnessMagic, 4)
	return ok && n[0] == authority.Instance && n[1] == mirror.Instance && boot != 0 && slices.Contains(n[2:], boot)
}

// matchesSyncedNote reports whether the second backend's last batch is one of the two whose checksum was synced to a
// file, and matches that checksum.
func (s *Store) matchesSyncedNote(mirror backend.Backend) bool {
	_, same := s.compareWithNoteBeside(s.current().Authority, mirror)
	return same
}

func (s *Store) hasSyncedNote(sequence uint64) (bool, error) {
	b, err := s.readEvidence(s.notePathOf(sequence))
	_, whole := openNote(b, sequence)
	return whole, err
}

func (s *Store) compareWithNoteBeside(authority record.Place, mirror backend.Backend) (noted, same bool) {
	return matchesNote(mirror, s.readPermit(noteBeside(authority.WitnessPath(s.options.Dir), mirror.Sequence())))
}

// removeWitnessOf deletes the file WITNESS and the batch checksum files that lie beside an abandoned backend in another
// folder. Those in the store's own folder stay, since they are reused.
func (s *Store) removeWitnessOf(dropped record.Place) error {
	if dropped.Parent == "" {
		return nil
	}
	for _, suffix := range [...]string{"", ".tmp", ".0", ".1"} {
		if err := s.fs.Remove(dropped.WitnessPath(s.options.Dir) + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// closeNotes closes the batch checksum files. It is called as the second backend is closed, when no batch is on its way
// to it.
func (w *witness) closeNotes() {
	for _, f := range w.notes {
		_ = f.Close() // each write was synced
	}
	clear(w.notes)
}
