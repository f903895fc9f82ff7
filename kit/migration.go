package kit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

// Migration rewrites the stored data of every key, once.
type Migration struct {
	name  string
	level uint16
	visit func(*Tx)
}

// NewMigration declares a migration. Once a rollout's commit has raised the groups to level, the hosts call visit at
// every key, at a limited rate. `afloat status` shows their progress. Commands go on meanwhile, so until the
// migration ends every handler must cope with both the old and the new form.
//
// visit runs exactly once at each key that has a value or a table row for the whole migration, despite crashes and
// moves. It runs at most once at a key that is created or emptied meanwhile. Migrations visit a key in the order of
// their levels, and then of their names. Like the handler of a message, visit cannot refuse, and stops its group if
// it panics. The commit first rehearses it on a few thousand keys. Test it with [Sandbox.SetLevel] too.
//
// A field that visit clears is still stored, unless it is tagged omitzero, so later builds must keep it in the type.
// To remove a field, move the values to a new [Value] or [Table].
func NewMigration(s *Service, name string, level uint16, visit func(tx *Tx)) *Migration {
	if level < 2 || level > s.Level {
		panic(fmt.Sprintf("kit: the migration %q needs a level from 2 to Service.Level", name))
	}
	m := &Migration{name, level, visit}
	declare(s, &s.migrations, "migration", name, m)
	return m
}

func (r rules) Migration(tx *state.Tx, name string) error {
	m, err := find(r.migrations, "migration", name)
	if err == nil {
		m.visit(&Tx{tx})
	}
	return outcomeOf(tx, err)
}

// migrationsUpTo returns the names of the migrations that run at an application level, in their order.
func (s *Service) migrationsUpTo(level uint16) (names []string) {
	for name, m := range s.migrations {
		if m.level <= level {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(s.migrations[a].level, s.migrations[b].level), cmp.Compare(a, b))
	})
	return names
}

// migrator writes the entries that advance migrations in the groups that a host leads, one step at a time. It rests in
// proportion to how long each step took, so it slows down when the groups are busy. Safety does not depend on it: see
// kit/internal/state/migration.go.
type migrator struct {
	groups groups
	// behind returns the groups that have an unfinished migration which this host may advance.
	behind func() map[afloat.GroupID]due
}

// due has a group's application level, and the migrations that may run in it, in their order.
type due struct {
	level      uint16
	migrations []string
}

const (
	// stepPatience is the timeout of one step. After it, the migrator goes on to the next group.
	stepPatience = 5 * time.Second
	// restFactor is how many times a step's duration the migrator rests after it. That leaves four fifths of the time
	// to the application's commands.
	restFactor = 4
	// migratorPause is the pause between two passes over the groups.
	migratorPause = 500 * time.Millisecond
)

func (m migrator) run(ctx context.Context) {
	for slots, err := m.groups.Map(ctx); err == nil; err = sleep(ctx, migratorPause) {
		for group := range m.behind() {
			m.finish(ctx, slots, group)
		}
	}
}

// finish takes steps in one group until none is left, this host no longer leads the group, or a step fails. After a
// failure, the next pass tries the group again.
func (m migrator) finish(ctx context.Context, slots route.Map, group afloat.GroupID) {
	for work := m.behind()[group]; work.level != 0; work = m.behind()[group] {
		began := time.Now()
		if worked, err := m.step(ctx, slots, group, work); err != nil || !worked || sleep(ctx, restFactor*time.Since(began)) != nil {
			return
		}
	}
}

func (m migrator) step(ctx context.Context, slots route.Map, group afloat.GroupID, work due) (worked bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stepPatience)
	defer cancel()
	req := afloat.Request{Command: state.Migrate(slots, work.migrations), Level: work.level, Timed: true}
	steps, err := state.Number(m.groups.Write(ctx, group, req))
	return steps > 0, err
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// SetLevel puts a sandbox's groups at an application level, and returns once the migrations up to that level have
// visited every key. To test a migration, set the level below it, store data by the old rules, and then set the
// migration's level.
func (b *Sandbox) SetLevel(level uint16) {
	b.fleet.mu.Lock()
	b.fleet.level = level
	b.fleet.mu.Unlock()
	m := migrator{groups: b.fleet}
	for group := range b.fleet.machines {
		for more := true; more; b.Advance(0) {
			worked, err := m.step(context.Background(), sandboxSlots, group, due{level, b.fleet.service.migrationsUpTo(level)})
			more = worked || errors.Is(err, state.ErrOutboxFull)
		}
	}
}
