package store

import (
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Upgrade durably changes the store to format 2, which [record.Record.Format] describes.
func (s *Store) Upgrade() error {
	return s.amend(func(r *record.Record) error {
		if r.KeepsCopies() {
			return errUnchanged
		}
		r.Upgrade()
		return nil
	})
}
