package store

import (
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// watchNames stops the store if the authority is writing to a file that no start would find. The loss of any other file has the authority checked.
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
		s.askForCheck(startOnly) // which writes it again
	}
}

// watchNames does the same for the mirror. The loss of a file that is not open has the mirror reopened and verified.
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
