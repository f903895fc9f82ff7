package freshness

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// This file holds the decision as package store made it, in judge, judgeWithMirror, start, trust, lower, noteFirstStandings
// and withAnchor. Each function is copied with its I/O replaced by a field of the evidence.

func formerJudge(found *record.Mark, r *record.Record, sequence uint64) State {
	covered := func(m record.Mark) bool { return m.Covers(*found) }
	switch {
	case sequence < r.Sequence:
		return Behind
	case found == nil:
		return Unknown
	case slices.ContainsFunc(r.LastMarks(sequence), covered):
		return Current
	case slices.ContainsFunc(r.LeftMarks, covered):
		return Unknown
	case len(r.LeftMarks) == record.MaxLeftMarks && found.Sequence <= r.LeftMarks[0].Sequence && found.Generation < r.LeftMarks[0].Generation:
		return Unknown
	}
	return Behind
}

func formerJudgeWithMirror(e Evidence) (v State, keptNewerMirror bool) {
	sequence, mirrored := e.Sequence, e.MirrorSequence
	if v = formerJudge(e.Mark, e.Record, sequence); v == Current {
		return v, false
	}
	switch {
	case mirrored == sequence+2 && v != Behind && e.MirrorWasAuthority:
	case mirrored > sequence+1, mirrored > sequence && v == Behind:
		return Behind, true
	}
	return v, false
}

func formerTrust(e Evidence, v State) (backend.Standing, string) {
	switch {
	case e.ShownOld:
		return backend.Stale, "a peer has seen a later state of this store"
	case v == Behind:
		return backend.Stale, "the disk is older than its mark, or the authority older than STORE"
	case e.MemoryRestored:
		return backend.Unproven, "the machine was put back together with its memory"
	case v == Current, e.TrustDisk:
		return backend.Proven, ""
	}
	return backend.Unproven, "no mark vouches for the disk"
}

func formerStart(e Evidence, opened []backend.Standing) Verdict {
	v, kept := formerJudgeWithMirror(e)
	cameForward := e.UnrecordedRun
	if e.ShownOld || e.Replaced {
		v = Behind
	}
	limit, why := formerTrust(e, v)
	keptLimit := limit
	if e.TakenUpStale {
		limit, why = backend.Stale, "it was taken up from a mirror that may lack saved writes"
	}
	var hasCounted, hasUnproven bool
	for _, standing := range opened {
		if standing > limit {
			standing = limit
		}
		hasCounted, hasUnproven = hasCounted || standing == backend.Proven, hasUnproven || standing == backend.Unproven
	}
	return Verdict{
		Disk: v, Limit: limit, Why: why, KeptLimit: keptLimit, MirrorIsNewer: kept,
		TakenOnTrust: v == Unknown && hasCounted,
		CameForward:  cameForward && v == Current && hasCounted && !hasUnproven,
	}
}

func allMarks() []*record.Mark {
	marks := []*record.Mark{nil}
	for n := range uint64(5 * 3 * 3) {
		marks = append(marks, &record.Mark{Boot: n % 5, Sequence: 1 + n/5%3, Generation: 1 + n/15})
	}
	return marks
}

func TestTheVerdictIsWhatTheStoreUsedToDecide(t *testing.T) {
	left := record.Mark{Boot: 1, Sequence: 2, Generation: 2}
	var records []*record.Record
	for n := range uint64(2 * 2 * 3 * 3) {
		records = append(records, &record.Record{
			Boot: 3 * (n % 2), PriorBoot: 2 * (n / 2 % 2), Sequence: 1 + n/4%3, Generation: 2,
			LeftMarks: slices.Repeat([]record.Mark{left}, []int{0, 1, record.MaxLeftMarks}[n/12]),
		})
	}
	cases, verdicts := 0, map[Verdict]bool{}
	for _, r := range records {
		for _, mark := range allMarks() {
			for mirror := range uint64(7) {
				for bits := range 1 << 10 {
					bit := func(i int) bool { return bits>>i&1 == 1 }
					e := Evidence{
						Record: r, Sequence: 2, Mark: mark, MirrorSequence: mirror, MirrorWasAuthority: bit(0), TakenUpStale: bit(1),
						Replaced: bit(2), ShownOld: bit(3), MemoryRestored: bit(4), UnrecordedRun: bit(5), TrustDisk: bit(6),
						AnyProven: bit(7), AnyUnproven: bit(8),
					}
					opened := make([]backend.Standing, 0, 3)
					for i, standing := range [...]backend.Standing{backend.Proven, backend.Unproven, backend.Stale} {
						if bit(7 + i) {
							opened = append(opened, standing)
						}
					}
					got := Judge(e)
					if want := formerStart(e, opened); got != want {
						t.Fatalf("%+v, %+v, %+v: got %+v, want %+v", e, r, mark, got, want)
					}
					cases, verdicts[got] = cases+1, true
				}
			}
		}
	}
	t.Logf("%d cases, %d different verdicts", cases, len(verdicts))
}

func formerWithAnchor(found *record.Mark, marks []record.Mark, generation uint64) *record.Mark {
	if len(marks) == 0 {
		return found
	}
	newest := slices.MaxFunc(marks, record.Mark.Compare)
	if len(marks) == 1 && newest.Generation <= generation || found != nil && found.Covers(newest) {
		return found
	}
	return &newest
}

func TestTheChoiceOfAMarkIsWhatTheStoreUsedToMake(t *testing.T) {
	for _, mark := range allMarks() {
		for _, a := range allMarks() {
			for _, b := range allMarks() {
				var anchors []record.Mark
				for _, m := range []*record.Mark{a, b} {
					if m != nil {
						anchors = append(anchors, *m)
					}
				}
				got, want := Choose(mark, anchors, 2), formerWithAnchor(mark, anchors, 2)
				if (got == mark) != (want == mark) || got != mark && *got != *want {
					t.Fatalf("%+v, %+v: got %+v, want %+v", mark, anchors, got, want)
				}
			}
		}
	}
}
