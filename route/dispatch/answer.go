package dispatch

import "github.com/afloat-raft/afloat"

// Answer is the outcome of one attempt at a request.
type Answer[R any] struct {
	Reply R
	// Refusal is an error that the host has answered with.
	Refusal error
	// Index is a log index that the group has committed, and Leader is the host that the answering host believes to
	// lead. Either may be 0.
	Index  uint64
	Leader afloat.HostID

	// Lost, unless nil, is why no answer came. If Sent is false, the operation never left the client.
	Lost error
	Sent bool
}

// Judgement is a [Protocol]'s classification of a failed attempt.
type Judgement[O, R any] struct {
	Verdict Verdict
	// Err is the error for the caller, if the request ends with this attempt.
	Err error
	// Reply is the reply for the verdict [Answered]. To may name the host to try next for the verdict [Misrouted].
	Reply R
	To    *Host[O, R]
}

// Verdict says what to do after a failed attempt. Every verdict except Unknown and Answered also means that the attempt
// had no effect, unless it was Lost after it was Sent.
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
