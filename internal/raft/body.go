package raft

import (
	"math"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/leadership"
)

// The wire formats are frozen, and have one set of fields for all message types. So most types store their values in
// fields that are named for MsgAppend. Only this file knows which value goes in which field. Each type has a body
// struct with meaningful field names, a Pack method that writes the body into a Message, and a method of Message that
// unpacks it. Unpacking never fails, so the receiver must check the values.

// AppendReply answers a MsgAppend or a SnapshotOffer.
type AppendReply struct {
	// Index is how far the follower's log is synced and equals the leader's. If Rejected, it is the index that did not match.
	Index uint64
	// Applied is the last index that the follower's state machine has applied.
	Applied uint64
	// Rejected means that the follower lacks the entry that precedes the entries it was sent. Hint is then the last
	// position at which the two logs may agree.
	Rejected bool
	Hint     backend.Position
}

// Pack encodes b in m, as a MsgAppendReply.
func (b AppendReply) Pack(m *Message) {
	m.Type, m.Index, m.Token, m.Reject = MsgAppendReply, b.Index, b.Applied, b.Rejected
	m.Commit, m.LogTerm = b.Hint.Index, b.Hint.Term
}

// AppendReply unpacks a MsgAppendReply.
func (m *Message) AppendReply() AppendReply {
	return AppendReply{Index: m.Index, Applied: m.Token, Rejected: m.Reject, Hint: backend.Position{Index: m.Commit, Term: m.LogTerm}}
}

// Heartbeat tells a follower that the sender still leads, and asks for a HeartbeatReply.
type Heartbeat struct {
	Commit uint64
	// ReadRound is the leader's current round of heartbeats for reads. SyncRound, unless 0, is the last round in which
	// the leader asked the follower to sync a test write: see diskTrial.
	ReadRound, SyncRound uint64
	// Unheard means that the leader has had no reply from this follower for an election timeout.
	Unheard bool
	// Distance is the leader's round-trip time to a quorum, or 0 if the leader does not report it.
	Distance time.Duration
}

// Pack encodes b in m, as a MsgHeartbeat.
func (b Heartbeat) Pack(m *Message) {
	m.Type, m.Commit, m.Token, m.LogTerm, m.Overdue = MsgHeartbeat, b.Commit, b.ReadRound, b.SyncRound, b.Unheard
	m.Index = uint64(b.Distance)
}

// Heartbeat unpacks a MsgHeartbeat.
func (m *Message) Heartbeat() Heartbeat {
	return Heartbeat{Commit: m.Commit, ReadRound: m.Token, SyncRound: m.LogTerm, Unheard: m.Overdue, Distance: max(0, time.Duration(m.Index))}
}

// HeartbeatReply answers a Heartbeat or an Invite. A follower also sends one unprompted, to report a new term, or that
// its disk has become known to be current (a new standing).
type HeartbeatReply struct {
	// ReadRound is the number of the leader's round of heartbeats for reads that this reply confirms, or 0. Applied is
	// the last index that the follower has applied.
	ReadRound, Applied uint64
	// Syncing means that the follower has not yet synced the test write that the leader asked for: see diskTrial.
	Syncing bool
	leadership.Report
}

// Pack encodes b in m, as a MsgHeartbeatReply.
func (b HeartbeatReply) Pack(m *Message) {
	m.Type, m.Token, m.Index, m.Reject = MsgHeartbeatReply, b.ReadRound, b.Applied, b.Syncing
	m.Commit, m.Overdue, m.LogTerm = uint64(b.PartitionedHost), b.WouldStay, b.BytesInFlight
}

// HeartbeatReply unpacks a MsgHeartbeatReply.
func (m *Message) HeartbeatReply() HeartbeatReply {
	report := leadership.Report{PartitionedHost: backend.HostID(m.Commit), WouldStay: m.Overdue, BytesInFlight: m.LogTerm}
	return HeartbeatReply{ReadRound: m.Token, Applied: m.Index, Syncing: m.Reject, Report: report}
}

// Sleep is a heartbeat that also invites a follower of an idle group to quiesce (sleep), and so to expect no more
// heartbeats. The leader's log ends at Commit. See sleep.go.
type Sleep struct {
	// Offer numbers the invitations since the leader's replica started. HostBoot identifies the present start of the
	// leader's process (Host.Boot).
	Offer, HostBoot uint64
	Commit          uint64
}

// Pack encodes b in m, as a MsgSleep.
func (b Sleep) Pack(m *Message) {
	m.Type, m.Needs, m.Token, m.Index, m.Commit = MsgSleep, LevelSleep, b.Offer, b.HostBoot, b.Commit
}

// Sleep unpacks a MsgSleep.
func (m *Message) Sleep() Sleep {
	return Sleep{Offer: m.Token, HostBoot: m.Index, Commit: m.Commit}
}

// SleepReply says that a follower has agreed to a Sleep offer, and now expects no heartbeats. HostBoot identifies the
// present start of the follower's process (Host.Boot).
type SleepReply struct {
	Offer, HostBoot uint64
}

// Pack encodes b in m, as a MsgSleepReply.
func (b SleepReply) Pack(m *Message) {
	m.Type, m.Needs, m.Token, m.Index = MsgSleepReply, LevelSleep, b.Offer, b.HostBoot
}

// SleepReply unpacks a MsgSleepReply.
func (m *Message) SleepReply() SleepReply {
	return SleepReply{Offer: m.Token, HostBoot: m.Index}
}

// Pulse is a heartbeat between two hosts, which replaces the heartbeats of an event loop's idle (sleeping) groups: see
// contact.go.
type Pulse struct {
	// Reply means that this pulse answers another. Hears means that the sender has recently received a message of this
	// kind from the receiver.
	Reply, Hears bool
	HostBoot     uint64
	Fitness      Fitness
	Credit       int
}

// Pack encodes b in m, as a MsgPulse or a MsgPulseReply.
func (b Pulse) Pack(m *Message) {
	if m.Type = MsgPulse; b.Reply {
		m.Type = MsgPulseReply
	}
	m.Needs, m.Overdue, m.Boot, m.Fitness, m.Credit = LevelSleep, !b.Hears, b.HostBoot, b.Fitness, uint32(b.Credit)
}

// Pulse unpacks a MsgPulse or a MsgPulseReply.
func (m *Message) Pulse() Pulse {
	return Pulse{Reply: m.Type == MsgPulseReply, Hears: !m.Overdue, HostBoot: m.Boot, Fitness: m.Fitness, Credit: int(m.Credit)}
}

// Purpose marks a special kind of pre-vote. An ordinary pre-vote has purpose 0. The numbers are part of the wire
// format.
type Purpose uint64

// The special kinds of pre-vote.
const (
	// Rehearsal marks a trial pre-vote, which the successor in a leadership transfer runs at the leader's request. It
	// starts no election.
	Rehearsal Purpose = 1
	// TookBack marks a pre-vote whose log ends exactly where the leader of that term truncated its own log. That leader
	// committed nothing beyond this position: see takeBackRejoins.
	TookBack Purpose = 2
)

// VoteRequest asks for a vote or a pre-vote. A pre-vote carries the term that the candidate would stand for.
type VoteRequest struct {
	PreVote bool
	Purpose Purpose
	// Last is where the candidate's log ends, and Commit is the highest index that it has heard is committed.
	Last   backend.Position
	Commit uint64
	// Accepted means that an operator has confirmed that the candidate's store is on its host's real volume.
	Accepted bool
	// Record, unless zero, is what the candidate's log says about which store is the receiver's (its seat record). It
	// is sent only to a receiver that has answered the candidate.
	Record backend.Ticket
	// AsksInVain means that the candidate gets the receiver's replies, but has had no quorum for an election timeout.
	AsksInVain bool
}

// Pack encodes b in m, as a MsgVote or a MsgPreVote.
func (b VoteRequest) Pack(m *Message) {
	if m.Type = MsgVote; b.PreVote {
		m.Type = MsgPreVote
	}
	m.Token, m.Index, m.LogTerm, m.Commit = uint64(b.Purpose), b.Last.Index, b.Last.Term, b.Commit
	m.Accepted, m.Ticket, m.Overdue = b.Accepted, b.Record, b.AsksInVain
}

// VoteRequest unpacks a MsgVote or a MsgPreVote.
func (m *Message) VoteRequest() VoteRequest {
	return VoteRequest{
		PreVote: m.Type == MsgPreVote, Purpose: Purpose(m.Token), Last: backend.Position{Index: m.Index, Term: m.LogTerm}, Commit: m.Commit,
		Accepted: m.Accepted, Record: m.Ticket, AsksInVain: m.Overdue,
	}
}

// IsRehearsal reports whether a message is a pre-vote with the purpose Rehearsal.
func (m *Message) IsRehearsal() bool { return m.Type == MsgPreVote && Purpose(m.Token) == Rehearsal }

// PreVoteReply answers a pre-vote. A grant carries the candidate's term, and a refusal the voter's own.
type PreVoteReply struct {
	Refused bool
	// CandidateBoot, which identifies the candidate's present start, and Purpose are copied from the request.
	CandidateBoot uint64
	Purpose       Purpose
	// Forgetful means that the voter's disk may be an old copy that lacks later terms: see mayHaveForgottenTerms.
	Forgetful bool
}

// Pack encodes b in m, as a MsgPreVoteReply.
func (b PreVoteReply) Pack(m *Message) {
	m.Type, m.Reject, m.Token, m.Commit, m.Index = MsgPreVoteReply, b.Refused, b.CandidateBoot, uint64(b.Purpose), flag(b.Forgetful)
}

// PreVoteReply unpacks a MsgPreVoteReply.
func (m *Message) PreVoteReply() PreVoteReply {
	return PreVoteReply{Refused: m.Reject, CandidateBoot: m.Token, Purpose: Purpose(m.Commit), Forgetful: m.Index == 1}
}

// VoteReply answers a request for a vote. A grant is sent only once the vote is durable.
type VoteReply struct {
	Refused       bool
	CandidateBoot uint64
}

// Pack encodes b in m, as a MsgVoteReply.
func (b VoteReply) Pack(m *Message) {
	m.Type, m.Reject, m.Token = MsgVoteReply, b.Refused, b.CandidateBoot
}

// VoteReply unpacks a MsgVoteReply.
func (m *Message) VoteReply() VoteReply {
	return VoteReply{Refused: m.Reject, CandidateBoot: m.Token}
}

// Prepare asks the successor in a leadership transfer to catch up, and to run a trial pre-vote (a rehearsal).
type Prepare struct {
	// Attempt numbers the transfers of this term. Goal is the index that the successor must have synced and applied.
	Attempt, Goal uint64
	Commit        uint64
	// SentAt is when the message was sent, by the leader's clock.
	SentAt time.Duration
	// CountContacts asks the successor to count the members that it can reach. QuickBytes, unless 0, asks it to time
	// its network paths, with QuickBytes as the throughput goal. The results make up a [leadership.Survey].
	CountContacts bool
	QuickBytes    int
}

// Pack encodes b in m, as a MsgPrepare.
func (b Prepare) Pack(m *Message) {
	m.Type, m.Token, m.Index, m.Commit, m.LogTerm = MsgPrepare, b.Attempt, b.Goal, b.Commit, uint64(b.SentAt)
	m.Overdue, m.Credit = b.CountContacts, uint32(b.QuickBytes)
}

// Prepare unpacks a MsgPrepare.
func (m *Message) Prepare() Prepare {
	return Prepare{Attempt: m.Token, Goal: m.Index, Commit: m.Commit, SentAt: time.Duration(m.LogTerm), CountContacts: m.Overdue, QuickBytes: int(m.Credit)}
}

// Prepared says that a successor could take over without delay.
type Prepared struct {
	// Attempt and AskedAt repeat the Attempt and SentAt of the last Prepare.
	Attempt uint64
	AskedAt time.Duration
	leadership.Survey
}

// Pack encodes b in m, as a MsgPrepared.
func (b Prepared) Pack(m *Message) {
	m.Type, m.Token, m.LogTerm, m.Index, m.Commit = MsgPrepared, b.Attempt, uint64(b.AskedAt), b.Contacts, b.QuickPaths
}

// Prepared unpacks a MsgPrepared.
func (m *Message) Prepared() Prepared {
	return Prepared{Attempt: m.Token, AskedAt: time.Duration(m.LogTerm), Survey: leadership.Survey{Contacts: m.Index, QuickPaths: m.Commit}}
}

// TakeOver tells a successor to campaign at once, without a pre-vote.
type TakeOver struct {
	Commit uint64
	// Leap means that the successor must skip far ahead in terms, so that no term is used twice: see nextTerm.
	Leap bool
}

// Pack encodes b in m, as a MsgTakeOver.
func (b TakeOver) Pack(m *Message) {
	m.Type, m.Commit, m.Index = MsgTakeOver, b.Commit, flag(b.Leap)
}

// TakeOver unpacks a MsgTakeOver.
func (m *Message) TakeOver() TakeOver {
	return TakeOver{Commit: m.Commit, Leap: m.Index == 1}
}

// Read asks the leader for a read index.
type Read struct {
	// Question numbers the requests since the sender's replica started.
	Question uint64
}

// Pack encodes b in m, as a MsgRead.
func (b Read) Pack(m *Message) {
	m.Type, m.Token = MsgRead, b.Question
}

// Read unpacks a MsgRead.
func (m *Message) Read() Read {
	return Read{Question: m.Token}
}

// ReadReply answers the Read with the number Question. AskerBoot identifies the start of the replica that asked, so
// that a restarted replica ignores the reply. Commit is the read index.
type ReadReply struct {
	Question  uint64
	AskerBoot uint64
	Commit    uint64
	// Overloaded means that the leader's host has lately refused writes.
	Overloaded bool
}

// Pack encodes b in m, as a MsgReadReply.
func (b ReadReply) Pack(m *Message) {
	m.Type, m.Token, m.Index, m.Commit, m.Overdue = MsgReadReply, b.Question, b.AskerBoot, b.Commit, b.Overloaded
}

// ReadReply unpacks a MsgReadReply.
func (m *Message) ReadReply() ReadReply {
	return ReadReply{Question: m.Token, AskerBoot: m.Index, Commit: m.Commit, Overloaded: m.Overdue}
}

// Invite tells a member that has no replica to create an empty one, for a state machine of type Kind. The new replica
// counts in no quorum until it has caught up. The host has been a member since the entry at index Since.
type Invite struct {
	Kind  string
	Since uint64
}

// Pack encodes b in m, as a MsgInvite.
func (b Invite) Pack(m *Message) {
	m.Type, m.Kind, m.Index = MsgInvite, b.Kind, b.Since
}

// Invite unpacks a MsgInvite.
func (m *Message) Invite() Invite {
	return Invite{Kind: m.Kind, Since: m.Index}
}

// Removed tells a host that it was not a member at the committed position At. The index [backend.Dissolved] means that
// the whole group has been dissolved.
type Removed struct {
	At backend.Position
}

// Pack encodes b in m, as a MsgRemoved.
func (b Removed) Pack(m *Message) {
	m.Type, m.Index, m.LogTerm = MsgRemoved, b.At.Index, b.At.Term
}

// Removed unpacks a MsgRemoved.
func (m *Message) Removed() Removed {
	return Removed{At: backend.Position{Index: m.Index, Term: m.LogTerm}}
}

// Dissolution returns the Removed body which says that the group has been dissolved.
func Dissolution() Removed { return Removed{At: backend.Position{Index: backend.Dissolved}} }

// IsDissolution reports whether a message says that the group has been dissolved.
func (m *Message) IsDissolution() bool { return m.Type == MsgRemoved && m.Index == backend.Dissolved }

// SnapshotOffer invites a follower to pull the leader's snapshot.
type SnapshotOffer struct {
	// Header is an encoded [backend.Snapshot].
	Header []byte
	// Background means that no write is waiting for this follower.
	Background bool
	// InMemoryUpTo is the highest feature level supported by a build that the leader knows to keep this kind of state
	// machine in memory, and not on disk: see [Host.InMemoryUpTo].
	InMemoryUpTo backend.Level
}

// Pack encodes b in m, as a MsgSnapshot.
func (b SnapshotOffer) Pack(m *Message) {
	m.Type, m.Data, m.Token = MsgSnapshot, b.Header, flag(b.Background)
	m.Index = uint64(b.InMemoryUpTo.Protocol) | uint64(b.InMemoryUpTo.App)<<16
}

// SnapshotOffer unpacks a MsgSnapshot.
func (m *Message) SnapshotOffer() SnapshotOffer {
	return SnapshotOffer{Header: m.Data, Background: m.Token == 1, InMemoryUpTo: backend.Level{Protocol: uint16(m.Index), App: uint16(m.Index >> 16)}}
}

// RecoveryProbe has two uses. Before a forced recovery, it asks a member whether the group could go on without being
// recovered. Before an election that counts a possibly old disk, it asks a learner whether it has a newer log (a roll
// call).
type RecoveryProbe struct {
	Number uint64
	// RollCall means that the probe asks a learner, before an election, whether it has a newer log: see rollcall.go.
	RollCall bool
}

// Pack encodes b in m, as a MsgProbe.
func (b RecoveryProbe) Pack(m *Message) {
	m.Type, m.Token, m.Overdue = MsgProbe, b.Number, b.RollCall
}

// RecoveryProbe unpacks a MsgProbe.
func (m *Message) RecoveryProbe() RecoveryProbe {
	return RecoveryProbe{Number: m.Token, RollCall: m.Overdue}
}

// RecoveryProbeReply answers the RecoveryProbe with the same Number.
type RecoveryProbeReply struct {
	Number uint64
	// Last is where the sender's log ends. Left means that the sender has no replica, and had left the group by
	// Last.Index. But Left with a nonzero Last.Term marks a second, additional reply, in which Last is the position
	// that the files of the sender's state machine have reached.
	Last backend.Position
	Left bool
	// Leader is the leader that the sender knows of, or the sender if it is recovering the group itself, or 0.
	Leader backend.HostID
	// RollCall repeats the probe's RollCall flag, which marks a question to a learner before an election. A build that
	// predates the flag leaves it false, and always reports the end of its whole log.
	RollCall bool
}

// Pack encodes b in m, as a MsgProbeReply.
func (b RecoveryProbeReply) Pack(m *Message) {
	m.Overdue = b.RollCall
	m.Type, m.Token, m.Index, m.LogTerm, m.Reject, m.Commit = MsgProbeReply, b.Number, b.Last.Index, b.Last.Term, b.Left, uint64(b.Leader)
}

// RecoveryProbeReply unpacks a MsgProbeReply.
func (m *Message) RecoveryProbeReply() RecoveryProbeReply {
	last := backend.Position{Index: m.Index, Term: m.LogTerm}
	return RecoveryProbeReply{Number: m.Token, Last: last, Left: m.Reject, Leader: backend.HostID(m.Commit), RollCall: m.Overdue}
}

// CostEcho measures the round-trip time to a host, and may ask how much latency that host would add as leader. It is
// encoded as a MsgProbe with a nonzero LogTerm, which no other probe has. A build that predates these echoes answers
// with a RecoveryProbeReply. Overdue must stay false, because it marks a roll call.
type CostEcho struct {
	// SentAt is when the echo was sent, by the sender's clock, in whole microseconds.
	SentAt         time.Duration
	AsksCost, Slow bool
}

// An echo's number has its send time in the low echoTimeBits bits, and echoTag in the bits above.
const echoTag, echoTimeBits = 0xec4, 52

func echoNumber(at time.Duration) uint64 { return echoTag<<echoTimeBits | uint64(at.Microseconds()) }

func echoTime(number uint64) time.Duration {
	return time.Duration(number&(1<<echoTimeBits-1)) * time.Microsecond
}

// Pack encodes b in m, as a MsgProbe.
func (b CostEcho) Pack(m *Message) {
	m.Type, m.LogTerm, m.Token, m.Reject = MsgProbe, 1, echoNumber(b.SentAt), b.AsksCost
	if b.Slow {
		m.Index = 1
	}
}

// CostEcho unpacks a MsgProbe.
func (m *Message) CostEcho() CostEcho {
	return CostEcho{SentAt: echoTime(m.Token), AsksCost: m.Reject, Slow: m.Index == 1}
}

// IsCostEcho reports whether a message is a CostEcho.
func (m *Message) IsCostEcho() bool { return m.Type == MsgProbe && m.LogTerm == 1 }

// echoReplyMark is the Data that identifies an EchoReply. No other MsgProbeReply has any Data.
var echoReplyMark = []byte{1}

// EchoReply answers a CostEcho. Its Cost is zero unless the echo asked for it.
type EchoReply struct {
	SentAt time.Duration
	leadership.Cost
}

// Pack encodes b in m, as a MsgProbeReply.
func (b EchoReply) Pack(m *Message) {
	m.Type, m.Data, m.Token, m.Index = MsgProbeReply, echoReplyMark, echoNumber(b.SentAt), uint64(b.Trip)
	m.Reject, m.LogTerm, m.Term, m.Commit, m.Credit = b.Preferred, uint64(b.Work), uint64(b.AsLeader), uint64(b.Sync), b.Slowness
}

// EchoReply unpacks a MsgProbeReply.
func (m *Message) EchoReply() EchoReply {
	b := EchoReply{SentAt: echoTime(m.Token)}
	if m.IsEchoReply() {
		b.Cost = leadership.Cost{
			Trip: shortTime(m.Index), Preferred: m.Reject, Work: shortTime(m.LogTerm), AsLeader: shortTime(m.Term),
			Sync: shortTime(m.Commit), Slowness: min(m.Credit, math.MaxUint16),
		}
	}
	return b
}

func shortTime(nanoseconds uint64) time.Duration {
	return time.Duration(min(nanoseconds, uint64(time.Hour)))
}

// IsEchoReply reports whether a message is an EchoReply.
func (m *Message) IsEchoReply() bool { return m.Type == MsgProbeReply && len(m.Data) > 0 }

// MayAnswerEcho reports whether a message is an EchoReply, or a RecoveryProbeReply with the number of an echo.
func (m *Message) MayAnswerEcho() bool {
	return m.Type == MsgProbeReply && !m.Overdue && m.Token>>echoTimeBits == echoTag
}

// OtherHistory says that the sender's replica belongs to a different history (incarnation) of the group than the
// receiver's, as after a forced recovery.
type OtherHistory struct {
	Commit uint64
}

// Pack encodes b in m, as a MsgOtherHistory.
func (b OtherHistory) Pack(m *Message) {
	m.Type, m.Commit = MsgOtherHistory, b.Commit
}

// OtherHistory unpacks a MsgOtherHistory.
func (m *Message) OtherHistory() OtherHistory {
	return OtherHistory{Commit: m.Commit}
}

// Found asks a host whether a group that is being bootstrapped is new to it.
type Found struct {
	Kind  string
	Level backend.Level
	// Fence is the lowest term that the receiver must enter before it answers, if it has a replica of the group without
	// any entry ([Node.Blank]).
	Fence uint64
	// DeleteBoot, unless 0, tells the receiver to delete its replica, which has no entry. The value identifies the
	// start (boot) of the replica that is meant.
	DeleteBoot uint64
	// Done turns the question into an announcement that the group has been bootstrapped. The receiver answers once it
	// has recorded that.
	Done bool
}

// Pack encodes b in m, as a MsgFound.
func (b Found) Pack(m *Message) {
	m.Type, m.Kind, m.Supports, m.LogTerm, m.Token, m.Overdue = MsgFound, b.Kind, b.Level, b.Fence, b.DeleteBoot, b.Done
}

// Found unpacks a MsgFound.
func (m *Message) Found() Found {
	return Found{Kind: m.Kind, Level: m.Supports, Fence: m.LogTerm, DeleteBoot: m.Token, Done: m.Overdue}
}

// BlankReplica describes a replica without any entry that is left over from an earlier attempt to bootstrap its group:
// see [Node.Blank].
type BlankReplica struct {
	// Boot identifies the replica's present start. It is 0 if the host has no replica, and the other fields then mean
	// nothing.
	Boot          uint64
	Incarnation   backend.Incarnation
	Standing      backend.Standing
	FirstOpenTerm uint64
	// Members is an encoded [backend.Membership].
	Members []byte
}

// These values go in the Commit field of a MsgFoundReply. They say that the sender's replica is on a disk that is empty
// or known to be old (stale), or that might be old (unproven).
const saysStale, saysUnproven = 1, 2

// These values go in the Commit field of a MsgFoundReply when the sender has no replica. They encode FoundReply.Full
// and FoundReply.Newcomer.
const saysFull, saysNewcomer = 3, 4

// FoundReply answers a Found.
type FoundReply struct {
	// Exists means that the sender knows that the group already exists.
	Exists bool
	// Noted means that the sender has a record of an announcement that the group was bootstrapped.
	Noted bool
	// Full means that the sender has no replica of this group, and already holds as many groups as it can.
	Full bool
	// Newcomer means that the sender's store joined after the cluster was bootstrapped. From builds up to version 0.0.6, it
	// also means that the sender knows of no group.
	Newcomer bool
	// NextBoot is the start id (boot) that the sender's next replica of the group will have. Accepted says whether an
	// operator has confirmed that the sender's store is on its real volume.
	NextBoot uint64
	Accepted bool
	// Supports is the highest feature level at which the sender can run this kind of state machine, or zero if it
	// cannot run the requested level.
	Supports backend.Level
	Blank    BlankReplica
}

// Pack encodes b in m, as a MsgFoundReply.
func (b FoundReply) Pack(m *Message) {
	m.Type, m.Reject, m.Boot, m.Accepted, m.Supports = MsgFoundReply, b.Exists, b.NextBoot, b.Accepted, b.Supports
	m.Token, m.Index, m.LogTerm, m.Data = b.Blank.Boot, uint64(b.Blank.Incarnation), b.Blank.FirstOpenTerm, b.Blank.Members
	m.Overdue = b.Noted
	switch {
	case b.Full:
		m.Commit = saysFull
	case b.Newcomer:
		m.Commit = saysNewcomer
	case b.Blank.Boot == 0:
	case b.Blank.Standing == backend.Stale:
		m.Commit = saysStale
	case b.Blank.Standing == backend.Unproven:
		m.Commit = saysUnproven
	}
}

// FoundReply unpacks a MsgFoundReply.
func (m *Message) FoundReply() FoundReply {
	blank := BlankReplica{Boot: m.Token, Incarnation: backend.Incarnation(m.Index), FirstOpenTerm: m.LogTerm, Members: m.Data}
	switch {
	case blank.Boot == 0 || m.Commit == saysStale:
		blank.Standing = backend.Stale
	case m.Commit == saysUnproven:
		blank.Standing = backend.Unproven
	default:
		blank.Standing = backend.Proven
	}
	return FoundReply{
		Exists: m.Reject, Noted: m.Overdue, Full: m.Commit == saysFull, Newcomer: m.Commit == saysNewcomer,
		NextBoot: m.Boot, Accepted: m.Accepted, Supports: m.Supports, Blank: blank,
	}
}

// Forward passes a write from a follower to its leader.
type Forward struct {
	// Entries holds the one entry to propose, with index and term 0.
	Entries []backend.Entry
	// Proposal identifies the write, and Attempt identifies this transmission of it. Both are unique until the
	// follower's replica restarts. Attempt is never 0.
	Proposal uint64
	Attempt  uint64
	// Repeated means that the write has been sent before. Overdue means that it is either repeated or part of a
	// backlog, so the leader must not delay it.
	Overdue, Repeated bool
	// TimeLeft, unless 0, is how long the leader has to answer. The leader should refuse the write if that is too
	// short. The value is rounded up to milliseconds.
	TimeLeft time.Duration
}

// Pack encodes b in m, as a MsgForward.
func (b Forward) Pack(m *Message) {
	m.Type, m.Entries, m.Index, m.Token, m.Overdue = MsgForward, b.Entries, b.Proposal, b.Attempt, b.Overdue
	m.Reject, m.LogTerm = b.Repeated, uint64((b.TimeLeft + time.Millisecond - 1).Milliseconds())
}

// Forward unpacks a MsgForward.
func (m *Message) Forward() Forward {
	left := time.Duration(min(m.LogTerm, math.MaxUint32)) * time.Millisecond
	return Forward{Entries: m.Entries, Proposal: m.Index, Attempt: m.Token, Overdue: m.Overdue, Repeated: m.Reject, TimeLeft: left}
}

// ForwardReply gives the outcome of a forwarded write, which Proposal and AskerBoot identify.
type ForwardReply struct {
	Proposal  uint64
	AskerBoot uint64
	// Outcome is an index into package replica's list of outcomes. A write that succeeded was applied at Index, and
	// returned Result.
	Outcome uint64
	Index   uint64
	Result  []byte
}

// Pack encodes b in m, as a MsgForwardReply.
func (b ForwardReply) Pack(m *Message) {
	m.Type, m.Token, m.LogTerm, m.Commit, m.Index, m.Data = MsgForwardReply, b.Proposal, b.AskerBoot, b.Outcome, b.Index, b.Result
}

// ForwardReply unpacks a MsgForwardReply.
func (m *Message) ForwardReply() ForwardReply {
	return ForwardReply{Proposal: m.Token, AskerBoot: m.LogTerm, Outcome: m.Commit, Index: m.Index, Result: m.Data}
}

// WriteGivenUp tells a leader that a forwarded write has run out of time. It is a MsgForward without an entry.
type WriteGivenUp struct{}

// Pack makes m a MsgForward.
func (WriteGivenUp) Pack(m *Message) { m.Type = MsgForward }

// IsWriteGivenUp reports whether a message is a WriteGivenUp.
func (m *Message) IsWriteGivenUp() bool { return m.Type == MsgForward && len(m.Entries) == 0 }

var padding = []backend.Entry{{Kind: backend.EntryNoop, Level: backend.FirstLevel, Data: make([]byte, leadership.ProbeBytes)}}

// PathProbe tests or times the network path between two hosts. It is encoded as a MsgForward with attempt 0, whose
// entry is padding.
type PathProbe struct {
	// Timing identifies the measurement that the probe belongs to, so that the sender can match the returning probe:
	// see [leadership.Probe].
	Timing uint64
	// Outbound means that the receiver must send the probe back.
	Outbound bool
}

// Pack encodes b in m, as a MsgForward.
func (b PathProbe) Pack(m *Message) {
	m.Type, m.Entries, m.Index, m.Overdue = MsgForward, padding, b.Timing, b.Outbound
}

// PathProbe decodes a network probe from the MsgForward that carries it.
func (m *Message) PathProbe() PathProbe {
	return PathProbe{Timing: m.Index, Outbound: m.Overdue}
}

// IsPadding reports whether a message is a PathProbe, and so is for [Host.TakePadding].
func (m *Message) IsPadding() bool { return m.Type == MsgForward && m.Token == 0 && len(m.Entries) > 0 }

// LinkTrial is the Timing of a PathProbe that the transport itself, and not the leadership policy, has sent on the bulk
// connection (lane) to a host. LinkTrial-1 and LinkTrial-2 mark the transport's probes on the other two connections. A
// host of version 0.0.6 returns both of those on the data connection.
const LinkTrial = math.MaxUint64

// IsLinkTrial reports whether a message is one of the transport's own probes (see LinkTrial), outbound or returning.
func (m *Message) IsLinkTrial() bool { return m.IsPadding() && m.Index >= LinkTrial-2 }

// ChangeRequest asks the leader to take one step of a change of the group's members or feature level.
type ChangeRequest struct {
	// Attempt identifies this transmission. It comes from the same sequence as Forward.Attempt.
	Attempt uint64
	// Change is encoded by package replica. Begun means that an earlier attempt may have taken a step.
	Change []byte
	Begun  bool
	// Commit is the highest index that the sender has heard is committed.
	Commit uint64
}

// Pack encodes b in m, as a MsgChange.
func (b ChangeRequest) Pack(m *Message) {
	m.Type, m.Token, m.Data, m.Index, m.Commit = MsgChange, b.Attempt, b.Change, flag(b.Begun), b.Commit
}

// ChangeRequest unpacks a MsgChange.
func (m *Message) ChangeRequest() ChangeRequest {
	return ChangeRequest{Attempt: m.Token, Change: m.Data, Begun: m.Index != 0, Commit: m.Commit}
}

// ChangeReply answers the ChangeRequest that Attempt and AskerBoot identify.
type ChangeReply struct {
	Attempt   uint64
	AskerBoot uint64
	Progress  Progress
	// Refusal, unless 0, is an index into package replica's list of refusals. Reason is then the text of the error.
	Refusal uint64
	Reason  []byte
}

// Pack encodes b in m, as a MsgChangeReply.
func (b ChangeReply) Pack(m *Message) {
	m.Type, m.Token, m.LogTerm, m.Index, m.Commit, m.Data = MsgChangeReply, b.Attempt, b.AskerBoot, uint64(b.Progress), b.Refusal, b.Reason
}

// ChangeReply unpacks a MsgChangeReply.
func (m *Message) ChangeReply() ChangeReply {
	return ChangeReply{Attempt: m.Token, AskerBoot: m.LogTerm, Progress: Progress(min(m.Index, math.MaxUint8)), Refusal: m.Commit, Reason: m.Data}
}

// Echo measures the round-trip time between two hosts. It is encoded as a MsgChangeReply for attempt 0, which a release
// that predates echoes ignores.
type Echo struct {
	// SentAt is the send time by the sender's clock. Queued is the longest that the sender's own writes may have
	// delayed the echo.
	SentAt, Queued time.Duration
	AskerBoot      uint64
	// Outbound means that the receiver must send the echo back.
	Outbound bool
}

// Pack encodes b in m, as a MsgChangeReply.
func (b Echo) Pack(m *Message) {
	m.Type, m.Index, m.Commit, m.LogTerm, m.Overdue = MsgChangeReply, uint64(b.SentAt), uint64(b.Queued), b.AskerBoot, b.Outbound
}

// Echo unpacks a MsgChangeReply.
func (m *Message) Echo() Echo {
	return Echo{SentAt: time.Duration(m.Index), Queued: time.Duration(m.Commit), AskerBoot: m.LogTerm, Outbound: m.Overdue}
}

// IsEcho reports whether a message is an Echo, and so is for [Node.TakeEcho].
func (m *Message) IsEcho() bool { return m.Type == MsgChangeReply && m.Token == 0 }

// Pull asks for one chunk of a snapshot.
type Pull struct {
	Blob  uint64
	Chunk uint64
	// Request is the sequence number of this request within one snapshot transfer.
	Request uint64
	// Urgent means that a quorum is waiting for the snapshot.
	Urgent bool
	// Inquiry means that the sender only asks whether its earlier request with this number is still queued.
	Inquiry bool
	// Stored means that the sender wants no chunk of this streamed snapshot, and asks for a stored snapshot instead.
	Stored bool
}

// Pack encodes b in m, as a MsgPull.
func (b Pull) Pack(m *Message) {
	m.Type, m.Token, m.Index, m.Commit, m.Overdue, m.Reject = MsgPull, b.Blob, b.Chunk, b.Request, b.Urgent, b.Inquiry
	m.LogTerm = flag(b.Stored)
}

// Pull unpacks a MsgPull.
func (m *Message) Pull() Pull {
	return Pull{Blob: m.Token, Chunk: m.Index, Request: m.Commit, Urgent: m.Overdue, Inquiry: m.Reject, Stored: m.LogTerm != 0}
}

// Chunk answers a Pull.
type Chunk struct {
	Blob  uint64
	Chunk uint64
	Data  []byte
	// Gone means that the sender no longer has the blob, or cannot read it.
	Gone bool
	// NotWaiting, in a reply with neither Data nor Gone, is the number of a request that the sender does not have in
	// its queue.
	NotWaiting uint64
	// Last marks the final chunk of a streamed snapshot. Its Data ends with the SHA-256 of all the preceding bytes.
	Last bool
}

// Pack encodes b in m, as a MsgChunk.
func (b Chunk) Pack(m *Message) {
	m.Type, m.Token, m.Index, m.Data, m.Reject, m.Commit = MsgChunk, b.Blob, b.Chunk, b.Data, b.Gone, b.NotWaiting
	m.Overdue = b.Last
}

// Chunk unpacks a MsgChunk.
func (m *Message) Chunk() Chunk {
	return Chunk{Blob: m.Token, Chunk: m.Index, Data: m.Data, Gone: m.Reject, NotWaiting: m.Commit, Last: m.Overdue}
}

// Repair says that the sender's store is damaged, and asks for a snapshot at Index or later.
type Repair struct {
	Index uint64
	// Sole means that the sender asks no other replica, so the receiver should take a snapshot even if it does not lead.
	Sole bool
}

// Pack encodes b in m, as a MsgRepair.
func (b Repair) Pack(m *Message) {
	m.Type, m.Index, m.Overdue = MsgRepair, b.Index, b.Sole
}

// Repair unpacks a MsgRepair.
func (m *Message) Repair() Repair {
	return Repair{Index: m.Index, Sole: m.Overdue}
}

// RepairReply offers a snapshot, as a SnapshotOffer does, but may come from any replica.
type RepairReply struct {
	Header []byte
}

// Pack encodes b in m, as a MsgRepairReply.
func (b RepairReply) Pack(m *Message) {
	m.Type, m.Data = MsgRepairReply, b.Header
}

// RepairReply unpacks a MsgRepairReply.
func (m *Message) RepairReply() RepairReply {
	return RepairReply{Header: m.Data}
}

// Silence is sent from one host's transport to another's, and belongs to no group. It says that the sender is using the
// connection that carries log entries between the two hosts (the data lane).
type Silence struct {
	// Length is how long the connection that carries log entries (the data lane) has recently been silent. If it is 0,
	// the message is a keepalive on that connection.
	Length time.Duration
}

// Pack encodes b in m, as a MsgSilence.
func (b Silence) Pack(m *Message) {
	m.Type, m.Index = MsgSilence, uint64(b.Length)
}

// Silence unpacks a MsgSilence.
func (m *Message) Silence() Silence {
	return Silence{Length: time.Duration(min(m.Index, math.MaxInt64))}
}

func flag(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
