package runs

import (
	"slices"
	"testing"
)

// A small fleet rests on one witness: a host that has noted a fence, and whose answer is firsthand. This searches every short history of
// one store and one witness, which are each copied and put back at will, for a firsthand answer that misses a fence.

// askerDisk and witnessDisk are what a copy keeps.
type askerDisk struct {
	history         History
	point           Point
	fenced, doubted bool // doubted means that the group's replica is unproven
}

type witnessDisk struct{ note Point }

type firsthandState struct {
	asker, askerCopy     askerDisk
	witness, witnessCopy witnessDisk
	// heard is in the witness's memory, and wasDoubted in the asker's.
	heard, wasDoubted bool
	// everFenced means that some disk has fenced, and runs counts the starts.
	everFenced bool
	runs       uint64
}

func (s firsthandState) notes() []Point {
	if s.witness.note.Store == 0 {
		return nil
	}
	return []Point{s.witness.note}
}

func (s firsthandState) isBehind() bool {
	return s.notes() != nil && !s.asker.history.Covers(s.witness.note)
}

func (s firsthandState) reboot(disk askerDisk) firsthandState {
	s.runs++
	s.asker, s.wasDoubted = disk, disk.doubted
	s.asker.history = disk.history.Begin(s.runs, disk.point.Generation, disk.point.Sequence)
	s.asker.point.Run, s.asker.point.Generation, s.asker.doubted = s.runs, disk.point.Generation+1, true
	return s
}

// tell may happen while the replica is unproven, since another group may have proven its own.
func (s firsthandState) tell() firsthandState {
	if !s.isBehind() {
		notes := Notes{1: s.notes()}
		notes.Take(1, s.asker.point, s.notes())
		s.witness.note, s.heard = notes[1][0], true
	}
	return s
}

var firsthandSteps = []struct {
	name string
	take func(firsthandState) firsthandState
}{
	{"tell", firsthandState.tell},
	{"fence", func(s firsthandState) firsthandState {
		if s.asker.doubted || s.everFenced || s.isBehind() {
			return s
		}
		s.asker.point.Sequence++
		s.asker.fenced, s.everFenced = true, true
		return s.tell()
	}},
	{"be proven", func(s firsthandState) firsthandState { // by a quorum, which has what was fenced
		s.asker.doubted, s.asker.fenced = false, s.everFenced
		return s
	}},
	{"copy", func(s firsthandState) firsthandState { s.askerCopy = s.asker; return s }},
	{"reboot", func(s firsthandState) firsthandState { return s.reboot(s.asker) }},
	{"put back", func(s firsthandState) firsthandState { return s.reboot(s.askerCopy) }},
	{"copy the witness", func(s firsthandState) firsthandState { s.witnessCopy = s.witness; return s }},
	{"put the witness back", func(s firsthandState) firsthandState { s.witness, s.heard = s.witnessCopy, false; return s }},
}

// missedFence returns the steps to an answer that counts, and does not show that the disk lacks the fence; or nil.
func missedFence(s firsthandState, depth int, counts func(Answer, Start) bool) []string {
	start := Start{Store: 7, Run: s.asker.point.Run, WasUnproven: s.wasDoubted}
	if s.everFenced && !s.asker.fenced && !s.isBehind() && counts(Answer{Notes: s.notes(), Heard: s.heard}, start) {
		return []string{}
	}
	for _, step := range firsthandSteps[:len(firsthandSteps)*min(depth, 1)] {
		if story := missedFence(step.take(s), depth-1, counts); story != nil {
			return slices.Insert(story, 0, step.name)
		}
	}
	return nil
}

func TestAFirsthandAnswerShowsEveryFenceThatItsHostHasNoted(t *testing.T) {
	first := firsthandState{}.reboot(askerDisk{point: Point{Store: 7}})
	first.asker.doubted = false
	first.askerCopy = first.asker
	if story := missedFence(first, 7, Answer.IsFirsthand); story != nil {
		t.Errorf("it misses one after %q", story)
	}
	for name, variant := range map[string]func(Answer, Start) bool{
		"a note from the disk counts":       func(a Answer, s Start) bool { a.Heard = true; return a.IsFirsthand(s) },
		"the present run counts":            func(a Answer, s Start) bool { s.Run = 0; return a.IsFirsthand(s) },
		"a run that was left unproven does": func(a Answer, s Start) bool { s.WasUnproven = false; return a.IsFirsthand(s) },
	} {
		if missedFence(first, 7, variant) == nil {
			t.Errorf("nothing is missed though %s", name)
		}
	}
}

func TestInASmallFleetEveryFenceHasAHostInCommonWithTheFirsthandAnswers(t *testing.T) {
	for hosts := 3; hosts < LargeFleet; hosts++ {
		others, met := othersOf(hosts), false
		for firsthand := range hosts - 2 {
			q := NewInquiry(Start{Host: 1, Store: 7, Run: 2, Known: others, Roster: others})
			for i, host := range others[2:] {
				q.Take(HostAnswer{host, Answer{Notes: []Point{{Store: 7, Run: 1}}, Heard: i < firsthand}})
			}
			if met = q.MeetsFences(); met && firsthand+FenceSize(hosts) <= len(others) {
				t.Errorf("among %d hosts, %d answers are enough, and a fence has %d", hosts, firsthand, FenceSize(hosts))
			}
		}
		if met != (hosts >= FencedFleet) {
			t.Errorf("among %d hosts, with all but two firsthand, the fences are met: %t", hosts, met)
		}
	}
}
