package statemachine

// Narrator receives a description of what a command does, from [Kind.Explain]. A rehearsal runs each command on
// copies of the state at two application levels, compares the descriptions, and shows them to the operator. So the
// texts must depend only on the state and the command.
//
// A command consists of any number of steps. Each step is one run of one of the application's rules.
type Narrator interface {
	// LiveLevel returns the application level of the real group. [Command.Level] is higher in the copy that tries the
	// next level.
	LiveLevel() uint16
	// Begin must be called before each step, so that a panic or a hang can be attributed to that step. rule is one of
	// [Kind.Rules], such as "command capture". key is what the step works on, or "". input describes the step's other
	// arguments. Steps at the two levels are paired by their rule and key.
	Begin(rule, key, input string)
	// End must be called after each step, with what it did.
	End(Outcome)
}

// Outcome is what one step has done.
type Outcome struct {
	// Result is the step's answer to the client, or "" if it has none.
	Result string
	// Effects has a line for each thing that the step stored, sent or published.
	Effects []string
	// Broken has a line for each of the application's invariants that the step broke. Any line fails the rehearsal.
	Broken []string
}
