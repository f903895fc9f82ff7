package dispatch

import "github.com/afloat-raft/afloat"

// Answer is what came of one attempt.
type Answer[R any] struct {
	Reply R
	// Refusal is an error that the host has answered with.
	Refusal error
	// Index is one that the group has committed, and Leader is whom the host takes for its leader. Either may be 0.
	Index  uint64
	Leader afloat.HostID

	// Lost is why there was no answer. Unless Sent, the operation never left the client.
	Lost error
	Sent bool
}

// Judgement is what a [Protocol] makes of an attempt that has failed.
type Judgement[O, R any] struct {
	Verdict Verdict
	// Err is what the caller is told, if the request ends here.
	Err error
	// Reply goes with [Answered], and To may go with [Misrouted].
	Reply R
	To    *Host[O, R]
}

// Verdict says how a request goes on. All but Unknown and Answered mean that the attempt had no effect, unless it was Lost after it was Sent.
type Verdict int

// The verdicts.
const (
	Unknown     Verdict = iota // The write may have run. Another member is tried.
	Unavailable                // Another member is tried.
	Misrouted                  // The host has no replica. The members are fetched again, and [Judgement.To] or another member is tried.
	Busy                       // The same host is tried after a pause.
	TooOld                     // The group has forgotten the client. The write gets a new id, if no attempt can have run.
	Invalid                    // The request fails, unless the fault is an After that the group has not reached.
	Failed                     // The request fails.
	FailedHere                 // The request fails once the other members have been tried.
	Refused                    // The state machine has refused the write, which is the one result of its id, whatever became of other attempts.
	Answered                   // The request ends with [Judgement.Reply] and [Judgement.Err], as they are.
	Overloaded                 // As Busy, but the pause grows with what the group's requests cost it to refuse, and [Request.LastTurn] applies.
)
