package leadership

import "github.com/afloat-raft/afloat/backend"

// Verdict says what a replica should do about its group's leadership. The zero value says to stay.
type Verdict struct {
	Action Action
	Reason Reason
	// To is the successor of a Transfer. With Resign it is the voter that should campaign at once, or 0 if there is none.
	To backend.HostID
	// Terms are the conditions that the successor of a Transfer must meet first.
	Terms Terms
}

// Action is the mechanism that a verdict calls for.
type Action uint8

// The actions.
const (
	// Stay changes nothing. A transfer that is under way goes on.
	Stay Action = iota
	// Transfer begins a leadership transfer. If one is already under way, the verdict names the same successor, and
	// replaces the conditions (Terms).
	Transfer
	// Resign ends the leadership at once, without waiting for any successor to catch up.
	Resign
	// Distrust makes a follower campaign, and stop refusing other candidates' pre-votes on its leader's behalf. It goes
	// on following meanwhile.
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
	LosesTime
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
		LosesTime:            "the leader's host is too starved to finish a transfer",
	}[r]
}

// Terms are the conditions that a successor must meet, during its trial pre-vote, before its leader steps down. They
// have nothing to do with Raft terms. The zero value requires only a quorum.
type Terms struct {
	Contacts ContactRule
	// QuickBytes, unless 0, makes the successor measure its paths. A path is quick if it carries this many bytes there
	// and back within timingTime.
	QuickBytes int
	// Slower means that the leader steps down because it adds too much latency: see cost.go.
	Slower bool
}

// ContactRule says how many members must be in contact with a successor, compared with its leader.
type ContactRule uint8

// The rules. The successor must reach any quorum, as many members as the leader does, or more members.
const (
	AnyQuorum ContactRule = iota
	AsMany
	More
	// MoreQuick requires the successor to reach as many members as the leader does, and more of them over paths that
	// meet the throughput goal (Terms.QuickBytes).
	MoreQuick
)
