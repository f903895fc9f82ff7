package timeline

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

// restorers brings a copy to a cut, and returns the programs that its log may be given to, or "none".
func (w *writer) restorers(dir string, number uint64) (programs string) {
	local, err := OpenCopy(dir)
	check(w.t, err)
	defer local.Close()
	cut, err := ReadCut(w.t.Context(), w.store, number)
	check(w.t, err)
	check(w.t, local.Update(w.t.Context(), w.store, nil, cut))
	_, err = local.Backup(w.t.Context(), func(ctx context.Context, scratch string, jobs []Job) ([]afloat.GroupBackup, error) {
		if programs = strings.Join(jobs[0].Programs, ""); errors.Is(jobs[0].Refusal, ErrNoProgram) {
			programs = "none"
		}
		return concatenate(ctx, scratch, jobs)
	})
	check(w.t, err)
	return programs
}

// forgetHistory rewrites the archive's cuts as version 0.1.0 wrote them.
func (w *writer) forgetHistory() {
	var previous string
	for number := uint64(1); number <= w.last.Number; number++ {
		c, err := ReadCut(w.t.Context(), w.store, number)
		check(w.t, err)
		c.ServingSince, c.ProgramsSince, c.Previous = nil, 0, previous
		text, err := json.Marshal(c)
		check(w.t, errors.Join(err, os.WriteFile(w.store.path(cutName(number)), compress(text), 0o600)))
		previous = hashOf(compress(text))
	}
}

func TestOnlyAProgramThatServedSinceTheSnapshotIsGivenTheLog(t *testing.T) {
	steps := []struct {
		serving   string
		snapshot  bool
		restorers string
	}{
		{"A", false, ""},
		{"A", true, "A"},
		{"AB", false, "A"},
		{"B", false, "none"}, // The rollout has outrun the snapshots.
		{"B", true, "B"},
		{"", false, "B"},
		{"BC", true, "B"}, // This snapshot was begun before C served.
		{"BC", true, "BC"},
		{"C", false, "C"},
		{"B", false, "none"}, // B was away meanwhile.
	}
	for _, ofVersion010 := range []bool{false, true} {
		w, following := newWriter(t), t.TempDir()
		for _, step := range steps {
			w.programs = slices.Collect(strings.SplitSeq(step.serving, ""))
			if c := w.cut(step.snapshot); c.Restorable() != (step.restorers != "" && step.restorers != "none") {
				t.Errorf("with the restorers %q, %s counts as restorable: %v", step.restorers, c, c.Restorable())
			}
		}
		if ofVersion010 {
			w.forgetHistory()
		}
		for i, step := range steps[1:] {
			for _, dir := range []string{t.TempDir(), following} {
				if got := w.restorers(dir, uint64(i+3)); got != step.restorers {
					t.Errorf("the log of cut %d goes to %q, want %q (of 0.1.0: %v; following: %v)", i+3, got, step.restorers, ofVersion010, dir == following)
				}
			}
		}
		summary, err := Check(t.Context(), w.store, nil)
		if check(t, err); summary.Cuts != 7 || summary.Last.Number != 10 || summary.Unserved.Number != 11 {
			t.Errorf("the check gives %+v", summary)
		}
	}
}

func TestSnapshotsFromAProgramsProbationServeItOnceItHasPassed(t *testing.T) {
	w := newWriter(t)
	w.programs, w.onProbation = []string{"A"}, []string{"B"}
	w.cut(false)
	soaking := w.cut(true)
	w.programs, w.onProbation = []string{"B"}, nil
	passed := w.cut(false)
	if got := w.restorers(t.TempDir(), soaking.Number) + w.restorers(t.TempDir(), passed.Number); got != "AB" || !passed.Restorable() {
		t.Errorf("the two cuts go to %q", got)
	}
}
