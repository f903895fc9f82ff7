package store

import (
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// watchNames stops the store if a file that the primary backend is writing has been deleted or moved, since no start
// would find it. If any other file of the primary is gone, it requests a check of the primary.
func (s *Store) watchNames() {
	s.mu.Lock()
	var authority *instance
	if s.serving {
		authority = s.borrowForBackground()
	}
	s.mu.Unlock()
	if authority == nil {
		return
	}
	defer s.giveBack(authority)

	lost, err := authority.names.Look(s.options.Now())
	if err != nil {
		_ = s.stop(err)
		return
	}
	if lost != "" {
		s.log.Error("a file of the authority is gone, so all of it is checked", "path", lost)
		s.askForCheck(wholeCopy)
	}
	path := filepath.Join(s.options.Dir, record.Name)
	if gone := disk.Lost(s.options.FS, path, nil); s.recordGone.Swap(gone) != gone && gone {
		s.askForCheck(startOnly) // the check writes STORE again
	}
}

// watchNames looks for lost files of the second (mirror) backend. The loss of an open file is a mismatch. After the
// loss of any other file, the mirror is reopened and verified.
func (m *mirror) watchNames() (found bool, err error) {
	lost, err := m.names.Look(m.s.options.Now())
	return m.verifyIfLost(lost) || err != nil, unopenable(err)
}

func (m *mirror) verifyIfLost(path string) (isLost bool) {
	if path != "" {
		m.s.log.Error("a file of the mirror is gone, so all of it is verified", "path", path)
		m.s.ask(&m.s.asked.verifies)
	}
	return path != ""
}
