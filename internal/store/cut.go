package store

import (
	"fmt"
	"io"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
)

// cut is the unverified end of a log in the second backend, from the index first on, which a forced offline rollback is
// about to truncate.
type cut struct {
	backend.Replica
	first uint64
}

// setCutsAside durably saves the entries that a forced rollback is about to truncate, in one new file. Nobody has
// verified those entries, but the operator may be rolling back because the primary backend is damaged, and they are
// then the last copies on this host. If there is no space for the file, it succeeds only if the primary is shown to
// have the entries too.
func (s *Store) setCutsAside(cuts []cut) error {
	if len(cuts) == 0 {
		return nil
	}
	var size byteCount
	if err := s.writeCuts(&size, cuts); err != nil {
		return err
	}
	free, err := s.fs.Free(s.options.Dir)
	if err != nil {
		return err
	}
	// The file stays until an operator deletes it, so it may take no more of the reserved disk space than log entries
	// may.
	if room := free + max(0, s.reserve.Left(folder.AppendAllowance)); int64(size) > room {
		if err := s.authorityHolds(cuts); err != nil {
			return fmt.Errorf("%w: free %d bytes on its disk, and run this again. The authority cannot be shown to have them: %v", ErrNoSpace, int64(size)-room, err)
		}
		return nil
	}
	path, err := s.freeAsidePath("cut", remainsSuffix)
	if err == nil {
		err = s.writeAside(s.fs, path, func(w io.Writer) error { return s.writeCuts(w, cuts) })
	}
	if err == nil {
		s.log.Warn("the entries that were not verified are set aside", "groups", len(cuts), "path", path)
	}
	return err
}

func (s *Store) writeCuts(w io.Writer, cuts []cut) error {
	out := s.beginRemains(w)
	for _, c := range cuts {
		out.put('R', c.Last, backend.AppendState(nil, &c.State))
		if err := s.putEntries(out, s.follower.Entries, c.Group, c.first, c.Last); err != nil {
			return err
		}
	}
	return out.Flush()
}

// authorityHolds reads the primary backend from the device. It returns nil if the primary is not an old copy, and all
// that it has of the groups in cuts is intact. The second backend then has no acknowledged write that the primary
// lacks.
func (s *Store) authorityHolds(cuts []cut) error {
	p := s.current().Authority
	if err := disk.EvictAll(s.fs, p.Dir(s.options.Dir)); err != nil {
		return err
	}
	authority, _, err := s.openInstance(p, readOnly)
	if err != nil {
		return err
	}
	defer authority.Close()
	if authority.Sequence() < s.current().Sequence || authority.Sequence()+1 < s.follower.Sequence() {
		return fmt.Errorf("it is an old copy, at the sync number %d", authority.Sequence())
	}
	a := audit{authority: authority, result: new(Verification), checksum: newChecksummer()}
	for _, c := range cuts {
		replica, err := authority.Replica(c.Group)
		if err == nil {
			err = a.group(&replica)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// byteCount is a writer that only counts.
type byteCount int64

func (n *byteCount) Write(b []byte) (int, error) {
	*n += byteCount(len(b))
	return len(b), nil
}
