package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/freshness"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// The primary and the second backend may be on two volumes, and one volume alone may be restored from a backup: the
// primary's, or that of the STORE file, to a time when the roles were the other way round. After a reboot nothing in
// memory shows that. But the second backend is normally at most one batch ahead of the primary, so one that is further
// ahead proves that the primary has lost acknowledged writes.

const (
	// lookPatience is how long a start waits to read the second backend's last batch number. A second backend that
	// hangs must not stop the host.
	lookPatience = 20 * time.Second
	// unreachable is added to the batch number in the STORE file, so that every later start finds the primary backend
	// behind. It is more batches than a store can save between finding that the second backend is newer, and stopping.
	unreachable = 1 << 32
)

var errNewerMirror = errors.New("the mirror is newer than the authority, which must have been restored")

// addBackends adds the STORE record and the primary backend's last batch number to the evidence on whether the disk is
// an old copy. It runs once the primary is open and before it serves. Unless the watermark file shows the primary to be
// current, it adds the second backend's number too. If that backend is newer, it is at once durably protected from
// deletion.
func (s *Store) addBackends(e *freshness.Evidence) error {
	r, sequence := s.current(), s.authority.Sequence()
	e.Record, e.Sequence = r, sequence
	byMark := freshness.Judge(*e).Disk
	if err := s.recallUnseen(); err != nil || byMark == freshness.Current || !r.Mirror.Exists() {
		return err
	}
	mirrored, err := s.lookAt(r, sequence)
	if errors.Is(err, folder.ErrUnread) && r.Mirror.Parent == "" { // Only a mirror on another volume may be looked at later.
		return err
	} else if err != nil && (r.Mirror.Created || errors.Is(err, folder.ErrUnread)) {
		s.log.Warn("could not see whether the mirror is newer than the authority; will look again when it is opened", "err", err)
		if s.mirror.unseen.instance != r.Mirror.Instance {
			s.mirror.unseen = unseenMirror{r.Mirror.Instance, sequence}
		}
		return nil
	}
	e.MirrorSequence = mirrored
	if mirrored == sequence+2 && byMark != freshness.Behind { // This costs reads, and matters in no other case.
		e.MirrorWasAuthority = s.takenUpOnAWitness()
	}
	if !freshness.Judge(*e).MirrorIsNewer {
		return nil
	}
	err = s.keepNewerMirror(r.Mirror, mirrored, sequence)
	s.sequence, s.mirror.expected, s.mirror.unseen = s.current().Sequence, nil, unseenMirror{}
	return err
}

// lookAt returns the highest batch number that a record's second backend may have been given, and changes nothing.
func (s *Store) lookAt(r *record.Record, authority uint64) (uint64, error) {
	type sight struct {
		sequence uint64
		err      error
	}
	seen := make(chan sight, 1)
	p := r.Mirror
	p.Created = true // a restored STORE may date from before the mirror was created
	look := func() {
		sequence, err := s.sequenceOf(p, r, authority)
		if err != nil { // a transient error must not hide the mirror, so it is read once more
			sequence, err = s.sequenceOf(p, r, authority)
		}
		seen <- sight{sequence, err}
	}
	var timeout <-chan time.Time
	if s.realTime {
		timeout = time.After(lookPatience)
		go look()
	} else {
		look()
	}
	select {
	case result := <-seen:
		return result.sequence, result.err
	case <-timeout:
		return 0, fmt.Errorf("it has not opened in %v", lookPatience)
	}
}

// sequenceOf is one attempt of lookAt, for r's second backend at p.
func (s *Store) sequenceOf(p record.Place, r *record.Record, authority uint64) (uint64, error) {
	noted, unread := s.readReached(r)
	if noted > authority {
		return noted + 1, nil
	} else if _, linked := s.options.driver(p.Backend); !linked {
		return 0, unread
	}
	i, _, err := s.openInstance(p, readOnly)
	if err != nil {
		return 0, err
	}
	defer i.Close() // nothing was written
	if sequence := i.Sequence(); sequence > authority+1 || unread == nil {
		return sequence, nil
	}
	return 0, unread
}

// keepNewerMirror protects from deletion a second backend that may hold the last copy of acknowledged writes. It may
// also lack some, so its replicas can only ever be restored as out of date. The same write gives the STORE file a batch
// number that the primary lacks, so that every later start finds the disk behind.
func (s *Store) keepNewerMirror(p record.Place, sequence, authority uint64) error {
	s.log.Error(errNewerMirror.Error()+"; it is kept, and the replicas are stale", "mirror", p.Dir(s.options.Dir))
	return s.amend(func(r *record.Record) error {
		r.KeepAsStale(p, sequence)
		r.Sequence = max(sequence, authority) + unreachable
		return nil
	})
}

// checkNotNewer stops the store if the newly opened mirror is newer than the primary backend. If a start could not see
// the second backend, the comparison uses the batch number that the primary had at that start.
func (m *mirror) checkNotNewer() error {
	s := m.s
	s.mu.Lock()
	authority := s.sequence
	s.mu.Unlock()
	if m.unseen.instance == m.place.Instance {
		authority = m.unseen.authority
	}
	reached, err := s.readReached(s.current())
	if err != nil {
		return err
	}
	mirrored := max(m.Sequence(), reached+1)
	if mirrored <= authority+1 {
		return m.forgetUnseen()
	}
	return s.stop(errors.Join(errNewerMirror, s.keepNewerMirror(m.place, mirrored, authority)))
}

// checkUnseen stops the store if a second backend that is about to be deleted is newer than the primary. It applies to
// one that could not be opened since the start, whose volume may have been mounted meanwhile.
func (m *mirror) checkUnseen(dropped record.Place) error {
	if m.unseen.instance != dropped.Instance {
		return nil
	}
	s, r, authority := m.s, m.s.current().Clone(), m.unseen.authority
	r.Mirror = dropped
	if mirrored, err := s.lookAt(r, authority); errors.Is(err, folder.ErrUnread) {
		return err
	} else if err == nil && mirrored > authority+1 {
		return s.stop(errors.Join(errNewerMirror, s.keepNewerMirror(dropped, mirrored, authority)))
	}
	return nil
}
