package statemachine

// Narrator is told by [Kind.Explain] what a command does. A command is any number of steps, each of which is one run of one of the application's rules.
// The texts are for an operator to read, and are compared between levels. So they must depend only on the state and the command.
type Narrator interface {
	// LiveLevel returns the application level of the real group. A command's own is higher in a fork that tries the next.
	LiveLevel() uint16
	// Begin comes before a step, so that a panic or a hang can be put down to it. rule is one of [Kind.Rules], such as "command capture".
	// key is what the step works on, or "". Steps at two levels are paired by their rule and key. input says what else the step is given.
	Begin(rule, key, input string)
	// End comes after that step.
	End(Outcome)
}

// Outcome is what one step has done.
type Outcome struct {
	// Result is what the step has answered, or "" if it answers nobody.
	Result string
	// Effects has a line for each thing that it has stored, sent or published.
	Effects []string
	// Broken has a line for each of the application's invariants that it has broken. Any fails a rehearsal.
	Broken []string
}
