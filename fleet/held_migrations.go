package fleet

import (
	"fmt"
	"slices"
)

// A build's data migration normally waits for a new application level, and so for the commit. One that is declared at
// a level that is already active would rewrite data at once, with entries that the old build cannot apply. So a host
// that has left its starting build begins none, and the commit, which cannot rehearse such a migration, asks first.

// AwaitsCommit reports whether the host runs a build from which the open rollout may still take it back, or cannot tell
// yet. A service must then begin nothing that the rollout's starting build could not carry on.
func (a *Agent) AwaitsCommit() bool {
	dir := a.newest()
	return dir.Version == 0 || dir.Rollout != nil && !isBuild(a.config.Release.Identity(), dir.Rollout.start(a.self.ID).build())
}

// untriedMigration returns an error if the commit would set off a migration that no build has begun, and that no
// rehearsal tries.
func (s *survey) untriedMigration() error {
	service := s.service()
	if service == nil {
		return nil
	}
	i := slices.IndexFunc(service.Migrations, func(m Migration) bool { return m.Held && m.Keys == 0 && m.Percent == 0 })
	if i < 0 {
		return nil
	}
	m := service.Migrations[i]
	return fmt.Errorf("the migration %q is new, but its level, %d, is already active, so it cannot be rehearsed; "+
		"roll forward to a build that gives it a higher level, or add --no-rehearsal to run it untried", m.Name, m.Level)
}
