package rehearsal

import (
	"cmp"
	"context"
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
	// mostRecentGroups is how many groups with commands a host looks for. Each takes a read of the log.
	mostRecentGroups = 64
)

// countRecent says of each replica how many commands it could repeat, the most advanced replicas first. One whose log
// cannot be read has none.
func (s *Stage) countRecent(ctx context.Context, replicas []candidate) {
	slices.SortStableFunc(replicas, func(a, b candidate) int { return cmp.Compare(b.Applied, a.Applied) })
	for i, found := 0, 0; i < len(replicas) && found < mostRecentGroups; i++ {
		c := &replicas[i]
		commands, all, _ := s.host.Group(c.Group).RecentCommands(ctx, maxRoundEntries, recentBytes)
		if c.Recent, c.Unused = len(commands), all && len(commands) == 0; c.Recent > 0 {
			found++
		}
	}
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

// untried returns the kinds whose next level has had no rule run, although clients have used them.
func (d *driver) untried() (kinds []string) {
	for _, raise := range d.raises {
		if !d.tried[raise.Kind] && !d.unused[raise.Kind] && !slices.Contains(kinds, raise.Kind) {
			kinds = append(kinds, raise.Kind)
		}
	}
	return kinds
}

// repeatRecent runs recent commands through copies of the groups that have the most, until every kind has been tried.
func (d *driver) repeatRecent(ctx context.Context) error {
	if len(d.untried()) == 0 || len(d.findings.Faults) > 0 {
		return nil
	}
	replicas := d.lookForRecent(ctx)
	for tries := 0; tries < maxFruitlessPasses && len(d.findings.Faults) == 0; tries++ {
		cast, taken, untried := map[afloat.HostID][]candidate{}, map[string]int{}, d.untried()
		for _, r := range replicas {
			if slices.Contains(untried, r.Kind) && !d.unfit[r.Group] && !d.repeated[r.Group] && taken[r.Kind] < leastGroups && len(cast[r.host]) < maxForksOnHost {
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

// lookForRecent polls the hosts, and returns the replicas that can repeat commands, those with the most first. It also
// notes the kinds that no client has ever used.
func (d *driver) lookForRecent(ctx context.Context) (replicas []placed) {
	replies, used := d.callAll(ctx, "read their recent logs", d.toAll(Request{Recent: true}), nil), map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(replies)) {
		for _, c := range replies[id].Replicas {
			if used[c.Kind] = used[c.Kind] || !c.Unused; c.Recent > 0 && replies[id].Cannot == "" {
				replicas = append(replicas, placed{id, c})
			}
		}
	}
	for kind, isUsed := range used {
		d.unused[kind] = !isUsed && len(replies) == len(d.Hosts)
	}
	slices.SortStableFunc(replicas, func(a, b placed) int { return cmp.Compare(b.Recent, a.Recent) })
	return replicas
}
