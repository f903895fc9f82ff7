package store

import (
	"github.com/afloat-raft/afloat/internal/store/folder"
)

// beginReadingAhead turns on read-ahead for verifying the second backend, after that has been evicted from the page
// cache. It skips the last small passes before a switch of backends, and a routine pass that has fallen behind, which
// may never use most of what it would fetch. It also skips a backend without Driver.Previews, since the writer reads
// each batch back from such a backend, and must not wait for the I/O budget.
func (m *mirror) beginReadingAhead() {
	if !m.previews() || m.approach.close {
		return
	}
	if left := m.survey().leftBytes; left > folder.StretchBytes && (m.approach.pending || m.early.begun && m.rereading || left <= closeBytes) {
		m.synced.Ahead.Store(folder.NewReadAhead(m.s.options.FS, m.s.payForReading))
	}
}
