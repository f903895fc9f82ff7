package statemachine

// Step is one run of one of the application's rules, as [Kind.Explain] describes it. Its texts are for an operator to read, and are
// compared between levels. So they must depend only on the state and the command.
type Step struct {
	// Rule is the name under which steps are counted, such as "command capture". It is one of [Kind.Rules].
	Rule string
	// Input says what the rule was given, such as a key and arguments.
	Input string
	// Result is what the rule has answered, or "" if it answers nobody.
	Result string
	// Effects has a line for each thing that the rule has stored, sent or published.
	Effects []string
	// Broken has a line for each of the application's invariants that the step has broken. Any fails a rehearsal.
	Broken []string
}
