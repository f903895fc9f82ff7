package leadership

import (
	"math/bits"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// View is what the policy sees of a group, from its leader or from a successor that prepares to take over. The policy
// keeps no part of a View, so the caller may reuse one for every group.
type View struct {
	// Group and Replica point to the policy's own state for this replica. The policy changes nothing else through a
	// View.
	Group   *Group
	Replica *Replica
	Origin  Origin
	// Membership is the latest membership in the log, committed or not.
	Membership backend.Membership
	// Members includes the replica itself, unless it has been removed.
	Members []Member
	Voters  Voters
	// FirstInRank is the index in Members that wins a tie between successors. The following members come next, wrapping
	// around. It differs between groups, so that one host's leaderships scatter.
	FirstInRank int

	// Beat means that this is one of the slow ticks, ten per election timeout. JustSettled means that Settled has
	// advanced on this tick, as it does every half election timeout.
	Beat, JustSettled bool

	// HostFitness says how well placed this host is to lead. Fitness says the same of this replica, and is never
	// better.
	HostFitness, Fitness Fitness
	// Votes means that this replica is a voter in the latest membership. Removed means that it is not, and that the membership is committed.
	Votes, Removed bool
	// RejoinOverdue means that a Rejoin entry, which makes a restarted replica count again, has waited an election
	// timeout for a quorum that could commit it.
	RejoinOverdue bool

	// TermStart is the index of the term's first entry, and Last is the index of the log's last entry.
	TermStart, Last uint64
	// Synced is the last index that this replica has synced, and Applied the last that it has applied.
	Synced, Applied uint64
	// Commit is the commit index. Settled is the commit index of between a half and a whole election timeout ago.
	Commit, Settled uint64
	// CommittedAt is when the leader last committed an entry, or had none waiting.
	CommittedAt time.Duration

	// Successor, unless 0, is the target of the transfer that is under way. Terms are that transfer's conditions.
	Successor backend.HostID
	Terms     Terms
}

// Member is what a replica knows of one member of its group.
type Member struct {
	Record  *Record
	Host    backend.HostID
	Self    bool
	Role    backend.Role
	Fitness Fitness
	// Answers means that the member has replied within an election timeout, and is not thought to be down. HeardAt is
	// when it last replied.
	Answers bool
	HeardAt time.Duration
	// InStep means that the member answers, and has synced all that was committed between a half and a whole election
	// timeout ago (View.Settled).
	InStep bool
	// MaySucceed means that the member is another voter, and could take over now: it counts in quorums, and has applied
	// all but the most recently committed entries (see View.Settled).
	MaySucceed bool
	// VouchedLater means that the member started after this leader's election, and that an operator has declared its
	// disk current (vouched for it).
	VouchedLater bool
	// AnsweredRehearsal means that the member has answered this successor's trial pre-vote. It has no meaning in a
	// leader's view.
	AnsweredRehearsal bool
	// Synced and Applied are the last indexes that the member is known to have synced and applied.
	Synced, Applied uint64
}

// Set is a set of members. Bit i stands for View.Members[i].
type Set uint64

func (s Set) count() uint64 { return uint64(bits.OnesCount64(uint64(s))) }

// Voters applies the protocol's rules for quorums, which the policy need not know.
type Voters interface {
	// IsQuorum reports whether some members could commit an entry.
	IsQuorum(Set) bool
	// IsMajority reports whether some members are a majority of the voters, even if their disks might be old copies.
	IsMajority(Set) bool
}

// those returns the members that pass a test.
func (v *View) those(passes func(*Member) bool) (set Set) {
	for i := range v.Members {
		if passes(&v.Members[i]) {
			set |= 1 << i
		}
	}
	return set
}

// Fitness is how well placed a host is to lead. Lower is better. The numbers are on the wire.
type Fitness uint8

// The degrees of fitness.
const (
	Fit      Fitness = iota
	Copying          // The host is moving much data, to migrate or to catch up.
	Stalled          // The host's disk, links or processors, or this replica's state machine, are very slow, or lately were.
	Full             // The host's disk has no room for more data.
	Draining         // The host is about to stop.
	Damaged          // This replica, and not its whole host, cannot apply entries until it is repaired.
	// Probation means that this replica's state is not trusted yet, because its host runs a new build. Builds that
	// predate this value never choose such a replica as a successor either.
	Probation
)

func (f Fitness) String() string {
	return [...]string{"fit", "copying", "stalled", "full", "draining", "damaged", "probation"}[min(f, Probation)]
}
