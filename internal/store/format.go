package store

import (
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A store has one of two formats. In the first, a batch is synced and then stamped, and 4e5f285d can take the store over at any moment.
// In the second, a copy of the batch is synced beside the log (copies.go). 4e5f285d would overlook that copy, and so take a
// damaged last batch for a torn one. So the format is a required extension of STORE, which that build refuses, and it never falls.
//
// A store is upgraded once no rollout can lead it to 4e5f285d: as it joins a cluster that was founded without that build,
// as its floor passes what that build supports, or by [Store.Upgrade].

// Upgrade durably gives the store the second format.
func (s *Store) Upgrade() error {
	return s.amend(func(r *record.Record) error {
		if r.KeepsCopies() {
			return errUnchanged
		}
		r.Upgrade()
		return nil
	})
}
