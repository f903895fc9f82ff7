package store

import "time"

// HurrySwitch lifts the I/O budget, for the time d, from the reading that a pending switch of backends needs. Writes to
// the second backend stay paced. The time is limited so that the pacing returns by itself if the caller dies.
func (s *Store) HurrySwitch(d time.Duration) { s.hurriedUntil.Store(int64(s.options.Now() + d)) }

// payForReading waits for the I/O budget after bytes were read for the second backend's sake, unless the reading is
// hurried.
func (s *Store) payForReading(bytes int) {
	if !s.current().Pending || s.options.Now() >= time.Duration(s.hurriedUntil.Load()) {
		s.budget.Spend(bytes)
	}
}
