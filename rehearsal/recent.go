package rehearsal

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
)

// Commits are often made while a fleet is quiet. If live entries have run none of a kind's rules, the copies are given
// the last commands in their groups' logs instead, as if clients sent them anew. The state before those commands is
// usually gone, so they run on the present one. Replicas keep different parts of the log, so each group is copied on
// one host only.

const (
	// recentBytes bounds the commands of one group that are repeated.
	recentBytes = 4 << 20
	// mostRecentGroups is how many groups with commands a host looks for. Each takes a read of the log. A group that has
	// had at most fewCommands in all does not count, since those may be a state machine's own, which run no rule.
	mostRecentGroups, fewCommands = 64, 32
	// emptyBytes is the most that the snapshot of a state without data is taken to have.
	emptyBytes = 1 << 10
)

// countRecent says of each replica how many commands it could repeat, the most advanced replicas first. One whose log
// cannot be read has none.
func (s *Stage) countRecent(ctx context.Context, replicas []candidate) {
	slices.SortStableFunc(replicas, func(a, b candidate) int { return cmp.Compare(b.Applied, a.Applied) })
	used := map[string]bool{}
	for i, found := 0, 0; i < len(replicas) && found < mostRecentGroups; i++ {
		c := &replicas[i]
		group := s.host.Group(c.Group)
		commands, all, _ := group.RecentCommands(ctx, maxRoundEntries, recentBytes)
		c.Recent, c.Whole = len(commands), all && len(commands) <= fewCommands && !used[c.Kind] && holdsNoData(ctx, group)
		if used[c.Kind] = !c.Whole; c.Recent > 0 && !c.Whole {
			found++
		}
	}
}

// holdsNoData tells a new group from one that was bootstrapped from a backup, whose log may be as short.
func holdsNoData(ctx context.Context, group *afloat.Group) bool {
	_, err := group.Backup(ctx, &stateWriter{Writer: io.Discard, left: emptyBytes}, 0)
	return err == nil
}

// repeats is a log of new entries that repeat earlier commands.
type repeats struct {
	entries []backend.Entry
	last    uint64
}

// newRepeats numbers some commands so that they follow a position. It removes their request ids, by which the state
// would know that they have run.
func newRepeats(commands []backend.Entry, after backend.Position) *repeats {
	for i := range commands {
		e := &commands[i]
		e.Index, e.Term, e.Data = after.Index+1+uint64(i), after.Term, machine.WithID(e.Data, machine.RequestID{})
	}
	return &repeats{commands, after.Index + uint64(len(commands))}
}

func (r *repeats) Last() (uint64, bool) { return r.last, true }
func (r *repeats) Close()               { r.entries = nil }

func (r *repeats) Take(upTo uint64) []backend.Entry {
	n := len(r.entries) - int(min(r.last-min(upTo, r.last), uint64(len(r.entries))))
	taken := r.entries[:n]
	r.entries = r.entries[n:]
	return taken
}

// recent is what a rehearsal knows of the groups' recent commands.
type recent struct {
	// whole has the kinds whose groups are all as new, and still have every command in their logs.
	whole map[string]bool
	// unrun has the kind of each group with commands, until a copy has run them. repeated has the groups that were given
	// to a copy.
	unrun    map[afloat.GroupID]string
	repeated map[afloat.GroupID]bool
}

// untried returns the kinds of which no rule has run at the next level. It leaves out a kind if none has ever run: all
// commands that its groups have had were repeated, to no effect.
func (d *driver) untried() (kinds []string) {
	unrun := slices.Collect(maps.Values(d.unrun))
	for _, raise := range d.raises {
		unused := d.whole[raise.Kind] && !slices.Contains(unrun, raise.Kind)
		if !d.tried[raise.Kind] && !unused && !slices.Contains(kinds, raise.Kind) {
			kinds = append(kinds, raise.Kind)
		}
	}
	return kinds
}

// repeatRecent runs recent commands through copies of the groups that have the most, until every kind has been tried.
// It gives up on a kind after a few passes, unless the remaining groups can show that no client has used it.
func (d *driver) repeatRecent(ctx context.Context) error {
	if len(d.untried()) == 0 || len(d.findings.Faults) > 0 {
		return nil
	}
	replicas := d.lookForRecent(ctx)
	for passes := 0; len(d.findings.Faults) == 0; passes++ {
		cast, taken, untried := map[afloat.HostID][]candidate{}, map[string]int{}, d.untried()
		for _, r := range replicas {
			wanted := passes < maxFruitlessPasses && taken[r.Kind] < leastGroups || passes > 0 && d.whole[r.Kind]
			if wanted && slices.Contains(untried, r.Kind) && !d.unfit[r.Group] && !d.repeated[r.Group] && len(cast[r.host]) < maxForksOnHost {
				cast[r.host], d.repeated[r.Group] = append(cast[r.host], r.candidate), true
				taken[r.Kind]++
			}
		}
		if len(cast) == 0 {
			break
		}
		if err := d.pass(ctx, cast, true); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// lookForRecent polls the hosts, fills in d.recent, and returns the replicas that can repeat commands, those with the
// most first.
func (d *driver) lookForRecent(ctx context.Context) (replicas []placed) {
	d.recent = recent{whole: map[string]bool{}, unrun: map[afloat.GroupID]string{}, repeated: map[afloat.GroupID]bool{}}
	replies := d.callAll(ctx, "read their recent logs", d.toAll(Request{Recent: true}), nil)
	for _, id := range slices.Sorted(maps.Keys(replies)) {
		for _, c := range replies[id].Replicas {
			whole, seen := d.whole[c.Kind]
			if d.whole[c.Kind] = c.Whole && (whole || !seen) && len(replies) == len(d.Hosts); c.Recent == 0 {
				continue
			}
			if d.unrun[c.Group] = c.Kind; replies[id].Cannot == "" {
				replicas = append(replicas, placed{id, c})
			}
		}
	}
	slices.SortStableFunc(replicas, func(a, b placed) int { return cmp.Compare(b.Recent, a.Recent) })
	return replicas
}
