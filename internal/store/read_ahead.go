package store

import (
	"github.com/afloat-raft/afloat/internal/store/folder"
)

// beginReadingAhead comes before a verification, once the mirror has left the page cache. It leaves out the last small
// passes before a switch, and a routine pass that has fallen behind, since that may never come to most of what it would fetch.
// A mirror that does not preview is read by the writer too, which must not wait for the budget.
func (m *mirror) beginReadingAhead() {
	if !m.previews() || m.approach.close {
		return
	}
	if left := m.survey().leftBytes; left > folder.StretchBytes && (m.approach.pending || left <= closeBytes) {
		m.synced.Ahead.Store(folder.NewReadAhead(m.s.options.FS, m.s.budget))
	}
}
