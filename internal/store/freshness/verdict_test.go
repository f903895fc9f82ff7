package freshness

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// The disk of the table is in its boot 3, which followed boot 2. Boot 1 left a mark that the start of boot 2 did not find.
const (
	leftBoot, priorBoot, boot, laterBoot = 1, 2, 3, 4
	sequence, generation                 = 100, 10
)

// restarted is the evidence after the process was killed and started again, on a disk with a proven replica.
func restarted() Evidence {
	return Evidence{
		Record: &record.Record{
			Boot: boot, PriorBoot: priorBoot, Sequence: 90, Generation: generation,
			LeftMarks: []record.Mark{{Boot: leftBoot, Sequence: 50, Generation: 5}},
		},
		Sequence:  sequence,
		Mark:      &record.Mark{Boot: boot, Sequence: sequence, Generation: generation},
		AnyProven: true,
	}
}

type change func(*Evidence)

func marked(boot, sequence, generation uint64) change {
	return func(e *Evidence) { e.Mark = &record.Mark{Boot: boot, Sequence: sequence, Generation: generation} }
}

func mirrorAheadBy(batches uint64) change {
	return func(e *Evidence) { e.MirrorSequence = e.Sequence + batches }
}

func rebooted(e *Evidence)           { e.Mark = nil }
func backendBehindStore(e *Evidence) { e.Record.Sequence = e.Sequence + 1 }
func mirrorWasAuthority(e *Evidence) { e.MirrorWasAuthority = true }
func takenUpStale(e *Evidence)       { e.TakenUpStale = true }
func replaced(e *Evidence)           { e.Replaced = true }
func shownOld(e *Evidence)           { e.ShownOld = true }
func memoryRestored(e *Evidence)     { e.MemoryRestored = true }
func unrecordedRun(e *Evidence)      { e.UnrecordedRun = true }
func noneProven(e *Evidence)         { e.AnyProven = false }
func someUnproven(e *Evidence)       { e.AnyUnproven = true }
func trusted(e *Evidence)            { e.TrustDisk = true }

func TestEachKindOfEvidenceGivesItsVerdict(t *testing.T) {
	const proven, unproven, stale = backend.Proven, backend.Unproven, backend.Stale
	var (
		current     = Verdict{Disk: Current, Limit: proven, KeptLimit: proven}
		unknown     = Verdict{Disk: Unknown, Limit: unproven, KeptLimit: unproven}
		behind      = Verdict{Disk: Behind, Limit: stale, KeptLimit: stale}
		newerMirror = Verdict{Disk: Behind, Limit: stale, KeptLimit: stale, MirrorIsNewer: true}
		restored    = Verdict{Disk: Current, Limit: unproven, KeptLimit: unproven}
	)
	for _, test := range []struct {
		name    string
		changes []change
		want    Verdict
	}{
		{"a restart", nil, current},
		{"a kill between a sync and its mark", []change{marked(boot, sequence-1, generation)}, current},
		{"a kill between a start's STORE and its mark", []change{marked(priorBoot, sequence, generation-1)}, current},
		{"a reboot", []change{rebooted}, unknown},
		{"a mark that the disk has run without", []change{marked(leftBoot, 50, 5)}, unknown},
		{"such a mark, beyond where the disk left it", []change{marked(leftBoot, 51, 5)}, behind},
		{"a restored backend", []change{marked(boot, sequence+1, generation)}, behind},
		{"a restored STORE", []change{marked(boot, sequence, generation+1)}, behind},
		{"a mark of a start that the disk never had", []change{marked(laterBoot, 1, 1)}, behind},
		{"a backend behind STORE", []change{backendBehindStore}, behind},
		{"a backend behind STORE, after a reboot", []change{backendBehindStore, rebooted}, behind},

		{"a mirror one batch ahead", []change{rebooted, mirrorAheadBy(1)}, unknown},
		{"a mirror two batches ahead", []change{rebooted, mirrorAheadBy(2)}, newerMirror},
		{"a former authority two batches ahead", []change{rebooted, mirrorAheadBy(2), mirrorWasAuthority}, unknown},
		{"a former authority three batches ahead", []change{rebooted, mirrorAheadBy(3), mirrorWasAuthority}, newerMirror},
		{"a mirror level with an old disk", []change{backendBehindStore, mirrorAheadBy(0)}, behind},
		{"a mirror one batch ahead of an old disk", []change{backendBehindStore, mirrorAheadBy(1)}, newerMirror},
		{"a former authority ahead of an old disk", []change{backendBehindStore, mirrorAheadBy(2), mirrorWasAuthority}, newerMirror},
		{"a mirror ahead of a disk that the mark vouches for", []change{mirrorAheadBy(3)}, current},

		{"a store that another has replaced", []change{replaced}, behind},
		{"a store that a peer has shown to be old", []change{shownOld}, behind},
		{"restored memory", []change{memoryRestored}, restored},
		{"restored memory on an old disk", []change{memoryRestored, backendBehindStore}, behind},
		{"a stale take-up", []change{takenUpStale}, Verdict{Disk: Current, Limit: stale, KeptLimit: proven}},
		{"a stale take-up and a reboot", []change{takenUpStale, rebooted}, Verdict{Disk: Unknown, Limit: stale, KeptLimit: unproven}},

		{"trust, with a mark", []change{trusted}, current},
		{"trust, after a reboot", []change{trusted, rebooted}, Verdict{Disk: Unknown, Limit: proven, KeptLimit: proven, TakenOnTrust: true}},
		{"trust, with nothing to prove", []change{trusted, rebooted, noneProven}, Verdict{Disk: Unknown, Limit: proven, KeptLimit: proven}},
		{"trust, and a stale take-up", []change{trusted, rebooted, takenUpStale}, Verdict{Disk: Unknown, Limit: stale, KeptLimit: proven}},
		{"trust, and an old disk", []change{trusted, marked(boot, sequence+1, generation)}, behind},
		{"trust, and a newer mirror", []change{trusted, rebooted, mirrorAheadBy(2)}, newerMirror},
		{"trust, and restored memory", []change{trusted, rebooted, memoryRestored}, unknown},

		{"after a build without a history", []change{unrecordedRun}, Verdict{Disk: Current, Limit: proven, KeptLimit: proven, CameForward: true}},
		{"that, and a reboot", []change{unrecordedRun, rebooted}, unknown},
		{"that, a reboot and trust", []change{unrecordedRun, rebooted, trusted}, Verdict{Disk: Unknown, Limit: proven, KeptLimit: proven, TakenOnTrust: true}},
		{"that, and restored memory", []change{unrecordedRun, memoryRestored}, restored},
		{"that, and an unproven replica", []change{unrecordedRun, someUnproven}, current},
		{"that, and no proven replica", []change{unrecordedRun, noneProven}, current},
	} {
		e := restarted()
		for _, change := range test.changes {
			change(&e)
		}
		got := Judge(e)
		if (got.Why == "") != (got.Limit == proven) {
			t.Errorf("%s: the limit is %v, for the reason %q", test.name, got.Limit, got.Why)
		}
		if got.Why = ""; got != test.want {
			t.Errorf("%s: got %+v, want %+v", test.name, got, test.want)
		}
	}
}

func TestTheAnchorIsChosenOnlyWhereItSaysMoreThanTheMark(t *testing.T) {
	older := record.Mark{Boot: boot, Sequence: sequence - 1, Generation: generation}
	newer := record.Mark{Boot: boot, Sequence: sequence, Generation: generation}
	later := record.Mark{Boot: laterBoot, Sequence: sequence, Generation: generation + 1}
	mirrored := record.Mark{Boot: boot, Sequence: sequence, Generation: generation, Mirrored: 7}
	for _, test := range []struct {
		name    string
		mark    *record.Mark
		anchors []record.Mark
		want    *record.Mark
	}{
		{"neither", nil, nil, nil},
		{"only a mark", &older, nil, &older},
		{"only an anchor", nil, []record.Mark{older, newer}, &newer},
		{"its files the other way round", nil, []record.Mark{newer, older}, &newer},
		{"one file, which could vouch for the disk", nil, []record.Mark{newer}, nil},
		{"one file, which shows the disk to be old", nil, []record.Mark{later}, &later},
		{"a mark that covers the anchor", &mirrored, []record.Mark{older, newer}, &mirrored},
		{"a mark behind the anchor", &older, []record.Mark{older, newer}, &newer},
		{"a mark of an earlier start", &newer, []record.Mark{newer, later}, &later},
	} {
		if got := Choose(test.mark, test.anchors, generation); (got == nil) != (test.want == nil) || got != nil && *got != *test.want {
			t.Errorf("%s: got %+v, want %+v", test.name, got, test.want)
		}
	}
}

func TestADiskThatHasOftenRunWithoutItsMarkExcusesOnlyAnOlderMark(t *testing.T) {
	r := &record.Record{}
	for n := range uint64(2 * record.MaxLeftMarks) {
		r.Boot, r.Generation = n+1, n+1
		r.LeaveMark(n + 1)
	}
	const last, oldest = 2 * record.MaxLeftMarks, record.MaxLeftMarks + 1
	for found, want := range map[record.Mark]State{
		{Boot: 1, Sequence: oldest, Generation: oldest - 1}:      Unknown,
		{Boot: 99, Sequence: oldest, Generation: oldest}:         Behind,
		{Boot: 99, Sequence: oldest + 1, Generation: oldest - 1}: Behind,
	} {
		if got := Judge(Evidence{Record: r, Sequence: last, Mark: &found}).Disk; got != want {
			t.Errorf("the mark %+v gives the verdict %v, want %v", found, got, want)
		}
	}
}
