package status

import "github.com/afloat-raft/afloat/backend"

// Rule is a rehearsal's findings about one of an application's rules, such as one kind of command. A rehearsal runs
// live commands on copies of the groups, both at the live application level and at the next.
type Rule struct {
	Name string `json:"name"`
	// Runs counts how often the rule ran at the next application level.
	Runs int `json:"runs"`
	// OtherResults counts the runs that gave another answer than at the live level.
	// OtherEffects counts those that stored, sent or published something else, or that only one of the levels had.
	OtherResults int `json:"other_results"`
	OtherEffects int `json:"other_effects"`
	// Examples has a few of those runs, each of which differs in another way.
	Examples []Example `json:"examples,omitempty"`
}

// Example is one run of a rule that differs between the live level and the next.
type Example struct {
	Group backend.GroupID `json:"group"`
	Index uint64          `json:"index"`
	Input string          `json:"input"`
	// Live and Next list what the rule did only at the live level, and only at the next.
	Live []string `json:"live"`
	Next []string `json:"next"`
}

// Fault is a failure that was found by trying the next application level on copies of live groups.
type Fault struct {
	Sort FaultSort `json:"sort"`
	// Rule is the rule that was running, or "" if that is not known.
	Rule string `json:"rule,omitempty"`
	// Times counts the faults of this sort in this rule. The other fields describe the first.
	Times  int             `json:"times"`
	Group  backend.GroupID `json:"group"`
	Index  uint64          `json:"index,omitempty"`
	Input  string          `json:"input,omitempty"`
	Detail string          `json:"detail"`
}

// FaultSort says how a copy of a group has failed while the next application level was tried on it.
type FaultSort string

// These are the sorts of fault that trying the next application level on copies of live groups can find.
const (
	Panicked        FaultSort = "panic"
	Failed          FaultSort = "error"
	Hung            FaultSort = "hang"
	Crashed         FaultSort = "crash" // The fork's process has ended, or has outgrown its memory.
	BrokenInvariant FaultSort = "broken invariant"
	Disagreed       FaultSort = "disagreement" // Two forks at the next level differ, so replicas would.
)
