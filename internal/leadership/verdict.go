package leadership

import "github.com/afloat-raft/afloat/backend"

// Verdict says what a replica should do about its group's leadership. The zero value says to stay.
type Verdict struct {
	Action Action
	Reason Reason
	// To is the successor of a Transfer. With Resign it is the voter that should campaign at once, or 0 if there is none.
	To backend.HostID
	// Terms are what the successor of a Transfer must show first.
	Terms Terms
}

// Action is the mechanism that a verdict calls for.
type Action uint8

// The actions.
const (
	// Stay changes nothing. A transfer that is under way goes on.
	Stay Action = iota
	// Transfer begins a leadership transfer. If one is under way, the verdict names the same successor, and replaces the terms.
	Transfer
	// Resign ends the leadership at once, without waiting for any successor to catch up.
	Resign
	// Distrust has a follower campaign, and stop defending its leader against other candidates. It goes on following meanwhile.
	Distrust
)

func (a Action) String() string { return [...]string{"stay", "transfer", "resign", "distrust"}[a] }

// Reason names the rule that gave a verdict.
type Reason uint8

// The reasons. Their String methods say what they mean.
const (
	NoReason Reason = iota
	Requested
	Removed
	Lags
	Slower
	Unfit
	RejoinWaits
	PartialPartition
	SlowPaths
	Urgent
	WritesFail
	PathFails
	AcknowledgementsLost
	RepliesLost
	Withholds
)

func (r Reason) String() string {
	return [...]string{
		NoReason:             "none",
		Requested:            "a transfer was requested",
		Removed:              "the leader is no longer a voter",
		Lags:                 "the leader's disk or state machine is behind a follower's",
		Slower:               "a follower would take under half as long for a write",
		Unfit:                "the leader's host is leaving, or its replica is damaged",
		RejoinWaits:          "a replica cannot rejoin until a voter that was vouched for leads",
		PartialPartition:     "a follower reaches a member that the leader does not",
		SlowPaths:            "some of the leader's paths are slow",
		Urgent:               "the leader must go, so any successor is better than none",
		WritesFail:           "writes time out, and the leader's links carry no entry",
		PathFails:            "the path to the leader is failing",
		AcknowledgementsLost: "the leader keeps asking for an acknowledgement that it was sent",
		RepliesLost:          "the leader keeps saying that it does not hear this follower",
		Withholds:            "the leader is on probation, and commits nothing",
	}[r]
}

// Terms are what a successor must show, as it rehearses its election, before its leader gives way. The zero value asks for a quorum.
type Terms struct {
	Contacts ContactRule
	// QuickBytes, unless 0, has the successor time its paths. A quick one carries that much there and back in a timingTime.
	QuickBytes int
	// Slower means that the leader goes because of its own cost.
	Slower bool
}

// ContactRule says how many members must be in contact with a successor, compared with its leader.
type ContactRule uint8

// The rules.
const (
	AnyQuorum ContactRule = iota
	AsMany
	More
	// MoreQuick asks for as many contacts as the leader has, and for more over paths that are quick.
	MoreQuick
)
