package store

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

const rostersName, rostersMagic = "ROSTERS", "AFLOATL1"

// ReadRosters returns the lists of the other hosts known to this store, as they were saved last. If the file is
// damaged, it logs that and returns none.
func (s *Store) ReadRosters() (rosters runs.Rosters, err error) {
	err = s.readSealed(rostersName, rostersMagic, func(in *field.Reader) { rosters = runs.ReadRosters(in) })
	if err != nil && !errors.Is(err, folder.ErrUnread) {
		s.log.Error("this host has lost its list of the hosts that it knew, so after this reboot it waits for all but one; check the disk", "file", rostersName, "err", err)
		return runs.Rosters{}, nil
	}
	return rosters, err
}

// SaveRosters durably saves the lists of the other hosts known to this store. Only one call may run at a time. It does
// not use the disk space that is reserved for a full disk.
func (s *Store) SaveRosters(rosters runs.Rosters) error {
	if err := s.Err(); err != nil {
		return err
	}
	if err := disk.ReplaceFile(s.options.FS, filepath.Join(s.options.Dir, rostersName), record.Seal(rosters.Append([]byte(rostersMagic)))); err != nil {
		return fmt.Errorf("write %s: %w", rostersName, err)
	}
	return nil
}
