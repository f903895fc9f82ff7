package load

import (
	"context"

	"github.com/afloat-raft/afloat/kv"
)

// Filler writes and overwrites values as fast as the service accepts them, and can verify them all afterwards. It is
// not safe for concurrent use.
type Filler struct {
	generator *Generator
	// next is the key that is written next.
	next int
}

// NewFiller uses only Keys, Sizes, Name, Seed and Timeout of the options.
func NewFiller(client *kv.Client, options Options) (*Filler, error) {
	g, err := newGenerator(client, options)
	if err != nil {
		return nil, err
	}
	return &Filler{generator: g}, nil
}

// Write sets the next count keys, and begins again at the first after the last.
// It stops at the first failure.
func (f *Filler) Write(ctx context.Context, count int) error {
	first := f.next
	f.next = (first + count) % f.generator.options.Keys
	return f.generator.setKeys(ctx, first, count)
}

// Check reads back every key that was written. The report's Err says whether all values were right.
func (f *Filler) Check(ctx context.Context) *Report {
	return &Report{Checks: f.generator.readBack(ctx)}
}
