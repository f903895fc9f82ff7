package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// This file has the tools for a stopped store. They obey STORE, and take its
// lock. Except for Import they read the cluster and host from it if the options
// leave those out, and they ignore the floors, since they interpret no entry.

// Report is what Inspect finds.
type Report struct {
	Cluster       string                   `json:"cluster"`
	Host          backend.HostID           `json:"host"`
	Release       string                   `json:"last_release"`
	Authority     string                   `json:"authority"`
	Mirror        string                   `json:"mirror"`
	Target        string                   `json:"target"`
	Mismatch      string                   `json:"mismatch,omitempty"`
	Sequence      uint64                   `json:"sequence"`
	ProtocolFloor uint16                   `json:"protocol_floor"`
	Floors        map[string]backend.Level `json:"floors,omitempty"`
	DiskBytes     int64                    `json:"disk_bytes"`
	Replicas      []backend.Replica        `json:"replicas"`
}

// view calls do on a store whose authority is open for reading. It changes nothing.
func view(o Options, do func(*Store) error) error {
	s, err := begin(o, false, func(s *Store) error {
		if err := s.admitOffline(); err != nil {
			return err
		}
		return s.load(readOnly)
	})
	if err != nil {
		return err
	}
	return errors.Join(do(s), s.release())
}

func (s *Store) admitOffline() error {
	r := s.current()
	if err := s.admitAuthority(r); err != nil || r.authority.created {
		return err
	}
	return fmt.Errorf("%w that is complete: the host has never finished starting", ErrNotStore)
}

// Inspect describes a stopped store and the replicas in its authority.
func Inspect(o Options) (report Report, err error) {
	err = view(o, func(s *Store) error {
		r := s.current()
		report = Report{
			Cluster: r.cluster, Host: r.host, Release: r.release,
			Authority: r.authority.backend, Mirror: r.mirror.backend, Target: r.target(), Mismatch: r.mismatch,
			Sequence: s.authority.Sequence(), ProtocolFloor: r.floor("").Protocol, Floors: r.floors(),
			DiskBytes: s.space.usedBytes, Replicas: s.opened,
		}
		return nil
	})
	return report, err
}

// Export writes the canonical form of a stopped store's authority.
func Export(o Options, w io.Writer) error {
	return view(o, func(s *Store) error { return backend.Export(w, s.authority) })
}

// ForgetMark deletes the mark of the store that o names, as a reboot would. It
// is for cleaning up after a store that will not run again.
func ForgetMark(o Options) error {
	s := newStore(o)
	if o.Host == 0 || o.Cluster == "" {
		if err := s.readRecord(false); err != nil {
			return err
		}
	}
	paths := []string{markPath(&s.options)}
	if latest, _ := disk.ReadFile(s.options.RuntimeFS, latestPath(&s.options)); string(latest) == filepath.Base(paths[0]) {
		paths = append(paths, latestPath(&s.options))
	}
	for _, path := range paths {
		if err := s.options.RuntimeFS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Rollback makes the named backend the authority of a stopped store, by the same
// reconciling, verifying and switching as Migrate. With "" it goes back to the
// mirror that was the authority before. If the mirror was already known to
// differ, it is made afresh.
func Rollback(o Options, to string) error {
	s, err := begin(o, false, (*Store).startOffline)
	if err != nil {
		return err
	}
	return errors.Join(s.rollBack(to), s.Close())
}

// startOffline is start without a new boot. The tool may be run where the mark
// cannot be seen, and must leave the verdict to the host's next start.
func (s *Store) startOffline() error {
	if err := s.admitOffline(); err != nil {
		return err
	}
	found, err := readMark(&s.options)
	if err != nil {
		return err
	}
	if err := s.recover(); err != nil {
		return err
	}
	r := s.current()
	switch standing, why := trust(&s.options, found, r, s.authority.Sequence()); {
	case standing == backend.Stale: // now, while there is evidence
		err = s.lower(standing, why)
	case found != nil:
		err = s.mark.open(&s.options, mark{r.boot, found.sequence, found.generation})
	}
	if err != nil {
		return err
	}
	return s.amend(func(r *record) error {
		r.inStep = false
		return nil
	})
}

func (s *Store) rollBack(to string) error {
	r, dir := s.current(), ""
	if to == "" {
		if to = r.authority.backend; r.wayBack {
			to = r.mirror.backend
		}
	}
	if r.mismatch != "" && to == r.mirror.backend {
		dir = r.mirror.parent
		if err := s.DropMirror(); err != nil {
			return err
		}
		s.mirrorStep()
	}
	if err := s.Migrate(to, dir); err != nil {
		return err
	}
	for s.current().authority.backend != to {
		s.Work()
		switch err := s.Status().Err; {
		case errors.Is(err, ErrMismatch):
			return fmt.Errorf("%w (%s); nothing was switched. Check the disk, and run this again to copy afresh",
				ErrMismatch, s.current().mismatch)
		case err != nil:
			return err
		}
	}
	return nil
}

// Import makes a store in an empty folder from a canonical form, on the named
// backend, or with "" the first. Its replicas are stale, since their groups may
// have gone on, and its floors are the highest levels that they mention.
func Import(o Options, to string, r io.Reader) error {
	if to == "" && len(o.Drivers) > 0 {
		to = o.Drivers[0].Name
	}
	if _, ok := o.driver(to); !ok {
		return fmt.Errorf("import: %w %q", ErrUnknownBackend, to)
	}
	s, err := begin(o, true, func(s *Store) error {
		if s.current().authority.created {
			return errors.New("it holds data already; import into an empty folder")
		}
		if err := s.found(to, true); err != nil {
			return err
		}
		return s.load(asAuthority)
	})
	if err != nil {
		return err
	}
	dst := &importer{Backend: s.authority, levels: map[string]backend.Level{}}
	if err = backend.Import(r, dst); err == nil {
		err = s.amend(func(r *record) error {
			for kind, level := range dst.levels {
				if !backend.FirstLevel.Covers(level) {
					r.appFloors[kind] = max(level.App, 1)
					r.protocolFloor = max(r.protocolFloor, level.Protocol)
				}
			}
			r.authority.created, r.importing = true, false
			return nil
		})
	}
	return errors.Join(err, s.release())
}

// importer lowers the standings, and notes the levels, of what passes into a backend.
type importer struct {
	backend.Backend
	kind   string // of the group that is being imported
	levels map[string]backend.Level
}

func (im *importer) Apply(batch backend.Batch) error {
	for i := range batch.Updates {
		u, level := &batch.Updates[i], backend.FirstLevel
		if u.State != nil {
			state := *u.State
			state.Standing = backend.Stale
			u.State, im.kind, level = &state, state.Kind, state.Snapshot.Levels.Active
		}
		for j := range u.Entries {
			level = level.Join(u.Entries[j].Level)
		}
		im.levels[im.kind] = im.levels[im.kind].Join(level)
	}
	return im.Backend.Apply(batch)
}

// Verification is what VerifyOffline has read.
type Verification struct {
	Authority string `json:"authority"`
	// Mirror is "" unless a mirror was compared.
	Mirror string `json:"mirror"`
	Groups int    `json:"groups"`
	Bytes  int64  `json:"bytes"`
	// Behind counts the groups of which the mirror lacks something. After a
	// crash, or during a copy, that is no fault.
	Behind int `json:"groups_behind"`
}

// VerifyOffline reads all of a stopped store's authority, checking every
// checksum, and compares with it whatever the mirror should have the same of.
func VerifyOffline(o Options) (v Verification, err error) {
	err = view(o, func(s *Store) error {
		r := s.current()
		v = Verification{Authority: r.authority.backend, Groups: len(s.opened)}
		a := audit{authority: s.authority, result: &v}
		if _, linked := o.driver(r.mirror.backend); linked && r.mirror.created {
			v.Mirror = r.mirror.backend
			s.mirror.place = r.mirror
			var err error
			if a.records, a.blobs, err = s.mirror.open(readOnly); err != nil {
				return err
			}
			if a.mirror, a.inStep = s.follower, s.stillInStep(); a.inStep {
				if err := compareRecords(s.opened, a.records); err != nil {
					return err
				}
			}
		}
		for _, replica := range s.opened {
			if err := a.group(&replica); err != nil {
				return err
			}
		}
		return nil
	})
	return v, err
}

type audit struct {
	authority, mirror backend.Source // the mirror may be nil
	records           []backend.Replica
	blobs             []backend.Blob
	inStep            bool
	result            *Verification
}

func (a *audit) group(ours *backend.Replica) error {
	agreed, chunks, err := a.overlap(ours)
	if err != nil {
		return err
	}
	for next := ours.Base.Index + 1; next <= ours.Last; {
		last := min(endOfRange(next), ours.Last)
		if next <= agreed {
			last = min(last, agreed)
		}
		entries, err := a.authority.Entries(ours.Group, next, last, stepBytes)
		if err != nil {
			return fmt.Errorf("the authority, group %d, entries %d to %d: %w", ours.Group, next, last, asDamage(err))
		}
		if next <= agreed {
			if err := compareEntries(a.mirror, ours.Group, digestOf(entries)); err != nil {
				return err
			}
		}
		a.result.Bytes += int64(entryBytes(entries))
		next += uint64(len(entries))
	}
	if ours.Snapshot.Blob == 0 {
		return nil
	}
	id, sum := extentOf(*ours).blob(), sha256.New()
	for n := range ours.Snapshot.Chunks() {
		chunk, err := a.authority.Chunk(id, n)
		if err != nil {
			return fmt.Errorf("the authority, group %d, snapshot chunk %d: %w", ours.Group, n, asDamage(err))
		}
		if n < chunks {
			theirs, err := readMirrorChunk(a.mirror, id, n)
			if err == nil {
				err = compareChunks(id, n, chunk, theirs)
			}
			if err != nil {
				return err
			}
		}
		sum.Write(chunk)
		a.result.Bytes += int64(len(chunk))
	}
	if !bytes.Equal(sum.Sum(nil), ours.Snapshot.Sum[:]) {
		return fmt.Errorf("%w: the authority's snapshot of group %d fails its SHA-256", backend.ErrDamaged, ours.Group)
	}
	return nil
}

// overlap returns up to which index, and for how many chunks, the mirror must equal the authority.
func (a *audit) overlap(ours *backend.Replica) (agreed uint64, chunks int, err error) {
	if a.inStep {
		return ours.Last, ours.Snapshot.Chunks(), nil
	}
	if a.mirror == nil {
		return 0, 0, nil
	}
	for _, b := range a.blobs {
		if b.BlobID == extentOf(*ours).blob() {
			chunks = b.Chunks
		}
	}
	same := false
	for _, theirs := range a.records {
		if theirs.Group != ours.Group || !continues(&theirs.State, &ours.State) {
			continue
		}
		same = compareRecords([]backend.Replica{*ours}, []backend.Replica{theirs}) == nil
		agreed, err = lastAgreed(ours.Base.Index, min(ours.Last, theirs.Last), func(index uint64) (bool, error) {
			entries, err := a.authority.Entries(ours.Group, index, index, 1)
			if err != nil {
				return false, asDamage(err)
			}
			return sameTerm(a.mirror, ours.Group, &entries[0])
		})
	}
	if !same || agreed < ours.Last || chunks < ours.Snapshot.Chunks() {
		a.result.Behind++
	}
	return agreed, chunks, err
}
