package afloat

import (
	"context"

	"github.com/afloat-raft/afloat/backend"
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
