package store

import (
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Upgrade durably gives the store the second format, which [record.Record.Format] describes.
func (s *Store) Upgrade() error {
	return s.amend(func(r *record.Record) error {
		if r.KeepsCopies() {
			return errUnchanged
		}
		r.Upgrade()
		return nil
	})
}
