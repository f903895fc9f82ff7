package runs

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/internal/field"
)

func TestNoNumberOfStartsCoversWritesThatADiskHasMissed(t *testing.T) {
	own, missed, fork := Point{Store: 1, Run: 1, Generation: 2, Sequence: 10}, Point{Store: 1, Run: 1, Generation: 2, Sequence: 11}, Point{Store: 1, Run: 1 << 40, Generation: 3, Sequence: 11}
	h := History{}.Begin(1, 0, 0)
	for run := uint64(2); run < maxRuns+100; run++ {
		if h = h.Begin(run, run, 10); run%100 == 0 {
			in := field.NewReader(h.Append(nil))
			h = ReadHistory(&in)
		}
		if !h.Covers(own) || h.Covers(missed) || h.Covers(fork) {
			t.Fatalf("after %d starts it covers its own point: %v, a later one: %v, a copy's: %v", run, h.Covers(own), h.Covers(missed), h.Covers(fork))
		}
	}
}

func TestOnlyOneOfTwoCopiesThatPassedTheSameNoteTakesIt(t *testing.T) {
	n := Notes{}
	n.Take(2, Point{Store: 1, Run: 1, Generation: 2, Sequence: 10}, nil)
	shown := slices.Clone(n[2])
	for _, step := range []struct {
		Point
		want Change
	}{
		{Point{Store: 1, Run: 2, Generation: 3, Sequence: 10}, NewRun},
		{Point{Store: 1, Run: 3, Generation: 3, Sequence: 99}, Contested},
		{Point{Store: 1, Run: 1, Generation: 2, Sequence: 11}, Contested},
		{Point{Store: 1, Run: 2, Generation: 3, Sequence: 12}, Advanced},
		{Point{Store: 1, Run: 2, Generation: 3, Sequence: 11}, Unchanged},
		{Point{Store: 9, Run: 4, Generation: 1, Sequence: 1}, NewRun},
	} {
		if got := n.Take(2, step.Point, shown); got != step.want {
			t.Errorf("%v makes the change %d, want %d", step.Point, got, step.want)
		}
	}
	in := field.NewReader(n.Append(nil))
	if got, want := ReadNotes(&in)[2], []Point{{Store: 1, Run: 2, Generation: 3, Sequence: 12}, {Store: 9, Run: 4, Generation: 1, Sequence: 1}}; !slices.Equal(got, want) {
		t.Errorf("the notes are %v, want %v", got, want)
	}
}
