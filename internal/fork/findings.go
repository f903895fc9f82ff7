package fork

import (
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/statemachine"
	"github.com/afloat-raft/afloat/status"
)

// maxExamples is the most examples that are kept for one rule.
const maxExamples = 3

// Findings are the differences and faults that a rehearsal has found at the next level.
type Findings struct {
	Rules  []status.Rule  `json:"rules,omitempty"`
	Faults []status.Fault `json:"faults,omitempty"`
}

// Add adds other findings.
func (f *Findings) Add(other Findings) {
	for _, theirs := range other.Rules {
		r := f.rule(theirs.Name)
		r.Runs, r.OtherResults, r.OtherEffects = r.Runs+theirs.Runs, r.OtherResults+theirs.OtherResults, r.OtherEffects+theirs.OtherEffects
		for _, e := range theirs.Examples {
			addExample(r, e)
		}
	}
	for _, fault := range other.Faults {
		f.AddFault(fault)
	}
}

// AddFault counts a fault, and keeps it if it is the first of its sort in its rule.
func (f *Findings) AddFault(fault status.Fault) {
	fault.Times = max(fault.Times, 1)
	if i := slices.IndexFunc(f.Faults, func(g status.Fault) bool { return g.Sort == fault.Sort && g.Rule == fault.Rule }); i >= 0 {
		f.Faults[i].Times += fault.Times
	} else {
		f.Faults = append(f.Faults, fault)
	}
}

// rule returns the rule with a name, which it adds in order if that is new.
func (f *Findings) rule(name string) *status.Rule {
	i, found := slices.BinarySearchFunc(f.Rules, name, func(r status.Rule, name string) int { return strings.Compare(r.Name, name) })
	if !found {
		f.Rules = slices.Insert(f.Rules, i, status.Rule{Name: name})
	}
	return &f.Rules[i]
}

// addExample keeps an example unless the rule has enough, or one of the same shape.
func addExample(r *status.Rule, e status.Example) {
	if len(r.Examples) < maxExamples && !slices.ContainsFunc(r.Examples, func(kept status.Example) bool { return shapeOf(kept) == shapeOf(e) }) {
		r.Examples = append(r.Examples, e)
	}
}

// shapeOf returns the first words of an example's lines, which say what sort of thing differs.
func shapeOf(e status.Example) (shape string) {
	for _, line := range slices.Concat(e.Live, []string{"|"}, e.Next) {
		word, _, _ := strings.Cut(line, " ")
		shape += word + " "
	}
	return shape
}

// step is one execution of a rule, which is a named part of the application's logic.
type step struct {
	Rule, Key string
	// Input describes the key and all else that the step was given.
	Input string
	statemachine.Outcome
}

// command is the steps that one command has led to.
type command struct {
	Index uint64
	Steps []step
}

// compare records how a command's steps at the next level differ from its steps at the live level. Steps with the same
// rule and key are paired in order.
func (f *Findings) compare(group backend.GroupID, live []step, next command) {
	live = slices.Clone(live)
	for _, s := range next.Steps {
		f.rule(s.Rule).Runs++
		if len(s.Broken) > 0 {
			f.AddFault(status.Fault{
				Sort: status.BrokenInvariant, Rule: s.Rule, Group: group, Index: next.Index, Input: s.Input,
				Detail: strings.Join(slices.Concat(s.Broken, onlyIn(&s, &step{})), "\n"),
			})
		}
		if i := slices.IndexFunc(live, func(other step) bool { return other.Rule == s.Rule && other.Key == s.Key }); i < 0 {
			f.noteDifference(group, next.Index, s.notRun(), &s)
		} else {
			f.noteDifference(group, next.Index, &live[i], &s)
			live = slices.Delete(live, i, i+1)
		}
	}
	for _, s := range live {
		f.noteDifference(group, next.Index, &s, s.notRun())
	}
}

// notRun returns a placeholder for s, for a level at which the step did not run.
func (s step) notRun() *step {
	s.Effects = []string{"does not run"}
	return &s
}

func (f *Findings) noteDifference(group backend.GroupID, index uint64, live, next *step) {
	otherResult, otherEffects := live.Result != next.Result, !slices.Equal(live.Effects, next.Effects)
	if !otherResult && !otherEffects {
		return
	}
	r := f.rule(next.Rule)
	if otherResult {
		r.OtherResults++
	}
	if otherEffects {
		r.OtherEffects++
	}
	addExample(r, status.Example{Group: group, Index: index, Input: next.Input, Live: onlyIn(live, next), Next: onlyIn(next, live)})
}

// maxLines is the most lines that a report shows for one execution of an application's rule (a step).
const maxLines = 8

// onlyIn returns the first lines of a step that another lacks.
func onlyIn(s, other *step) (lines []string) {
	if s.Result != other.Result {
		lines = append(lines, "answers "+s.Result)
	}
	others := map[string]int{}
	for _, line := range other.Effects {
		others[line]++
	}
	for _, line := range s.Effects {
		if others[line]--; others[line] < 0 && len(lines) < maxLines {
			lines = append(lines, line)
		}
	}
	return lines
}
