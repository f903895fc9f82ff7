package fleet

import (
	"fmt"
	"slices"
)

// A build's data migration normally waits for a new application level, and so for the commit. One that is declared at
// a level that is already active would rewrite data at once, with entries that the old build cannot apply. So a host
// that has left the committed build begins none, and the commit, which cannot rehearse such a migration, asks first.

// AwaitsCommit reports whether a rollout is open and the host does not run the committed build, or cannot tell yet. A
// service must then begin nothing that the committed build could not carry on.
func (a *Agent) AwaitsCommit() bool {
	dir, identity := a.newest(), a.config.Release.Identity()
	if dir.Rollout == nil || dir.Commit == nil {
		return dir.Rollout != nil || dir.Version == 0
	}
	// A rollout may start from the goal of one that was never committed.
	start, committed := dir.Rollout.start(a.self.ID), dir.Commit.Goal
	return !isBuild(identity, start.build()) || start.name() != committed.name() || !isBuild(identity, committed.build())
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
