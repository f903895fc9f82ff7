package afloat

import (
	"context"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/replica"
)

// Tail buffers copies of the committed entries that one replica applies, until the caller takes them. A tail that is
// started before a [Group.Backup] has the log that follows that backup. It never blocks the replica: it ends when it
// is full, or when a snapshot replaces a part of the log. It is safe for concurrent use.
type Tail struct{ tail *replica.Tail }

// Tail begins a tail that holds up to maxBytes at a time. Close it when you are done.
func (g *Group) Tail(ctx context.Context, maxBytes int) (*Tail, error) {
	t := replica.NewTail(maxBytes)
	if err := g.run(ctx, replica.Follow(t)); err != nil {
		t.Close()
		return nil, err
	}
	return &Tail{t}, nil
}

// Last returns the index of the last entry that the tail has received, and whether the tail has ended.
func (t *Tail) Last() (index uint64, ended bool) { return t.tail.Last() }

// Take removes and returns the entries up to an index.
func (t *Tail) Take(upTo uint64) []backend.Entry { return t.tail.Take(upTo) }

// Close ends the tail, and drops what it holds.
func (t *Tail) Close() { t.tail.Close() }

// RecentCommands returns some of the last commands that the replica has applied and still has in its log, in order:
// up to most of them, and about maxBytes. all means that there has been no other since the group was bootstrapped.
func (g *Group) RecentCommands(ctx context.Context, most, maxBytes int) (commands []backend.Entry, all bool, err error) {
	const pageEntries = 256
	st, err := g.Status(ctx)
	if err != nil {
		return nil, false, err
	}
	all, last := st.First <= 2, st.Applied // A bootstrap's snapshot has index 1.
	for last >= st.First && last > 0 && len(commands) < most && maxBytes > 0 {
		first := max(st.First, last-min(last, pageEntries)+1)
		page, err := g.loop.host.store.Entries(g.id, first, last, maxBytes)
		if err != nil {
			return nil, false, fmt.Errorf("afloat: read the log of group %d from entry %d to %d: %w", g.id, first, last, err)
		}
		all, last = all && uint64(len(page)) == last-first+1, first-1
		for _, e := range slices.Backward(page) {
			if machine.IsCommand(&e) {
				commands, maxBytes = append(commands, e), maxBytes-len(e.Data)
			}
		}
	}
	all = all && last < st.First && len(commands) <= most
	commands = commands[:min(len(commands), most)]
	slices.Reverse(commands)
	return commands, all, nil
}
