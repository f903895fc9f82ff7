package raft

import (
	"reflect"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/leadership"
)

func checkLayout[Body interface{ Pack(*Message) }](t *testing.T, body Body, unpack func(*Message) Body, want Message) {
	t.Helper()
	var m Message
	if body.Pack(&m); !reflect.DeepEqual(m, want) {
		t.Errorf("%T is packed as %+v, want %+v", body, m, want)
	}
	if got := unpack(&want); !reflect.DeepEqual(got, body) {
		t.Errorf("%T is unpacked as %+v, want %+v", body, got, body)
	}
}

// The messages on the right are what released builds send and expect. Two hosts of one build would agree on any other layout too.
func TestEachBodyLiesWhereReleasedBuildsExpectIt(t *testing.T) {
	type m = Message
	at, data, level := backend.Position{Index: 7, Term: 8}, []byte("x"), backend.Level{Protocol: 2, App: 3}
	ticket, entries := backend.Ticket{Began: at, Proof: at}, []backend.Entry{{Data: data}}

	checkLayout(t, AppendReply{Index: 1, Applied: 2, Rejected: true, Hint: at}, (*m).AppendReply, m{Type: MsgAppendReply, Index: 1, Token: 2, Reject: true, Commit: 7, LogTerm: 8})
	checkLayout(t, Heartbeat{Commit: 1, ReadRound: 2, SyncRound: 3, Unheard: true, Distance: 4}, (*m).Heartbeat, m{Type: MsgHeartbeat, Index: 4, Commit: 1, Token: 2, LogTerm: 3, Overdue: true})
	checkLayout(t, HeartbeatReply{ReadRound: 1, Applied: 2, Syncing: true}, (*m).HeartbeatReply, m{Type: MsgHeartbeatReply, Token: 1, Index: 2, Reject: true})
	checkLayout(t, HeartbeatReply{Report: leadership.Report{PartitionedHost: 1, WouldStay: true, BytesInFlight: 2}}, (*m).HeartbeatReply,
		m{Type: MsgHeartbeatReply, Commit: 1, Overdue: true, LogTerm: 2})
	checkLayout(t, VoteRequest{Last: at, Commit: 1, Accepted: true, Record: ticket}, (*m).VoteRequest, m{Type: MsgVote, Index: 7, LogTerm: 8, Commit: 1, Accepted: true, Ticket: ticket})
	checkLayout(t, VoteRequest{PreVote: true, Purpose: TookBack, AsksInVain: true}, (*m).VoteRequest, m{Type: MsgPreVote, Token: 2, Overdue: true})
	checkLayout(t, PreVoteReply{Refused: true, CandidateBoot: 5, Purpose: Rehearsal}, (*m).PreVoteReply, m{Type: MsgPreVoteReply, Reject: true, Token: 5, Commit: 1})
	checkLayout(t, PreVoteReply{Forgetful: true}, (*m).PreVoteReply, m{Type: MsgPreVoteReply, Index: 1})
	checkLayout(t, VoteReply{Refused: true, CandidateBoot: 5}, (*m).VoteReply, m{Type: MsgVoteReply, Reject: true, Token: 5})
	checkLayout(t, Prepare{Attempt: 1, Goal: 2, Commit: 3, SentAt: 4, CountContacts: true, QuickBytes: 5}, (*m).Prepare,
		m{Type: MsgPrepare, Token: 1, Index: 2, Commit: 3, LogTerm: 4, Overdue: true, Credit: 5})
	checkLayout(t, Prepared{Attempt: 1, AskedAt: 2, Survey: leadership.Survey{Contacts: 3, QuickPaths: 4}}, (*m).Prepared, m{Type: MsgPrepared, Token: 1, LogTerm: 2, Index: 3, Commit: 4})
	checkLayout(t, TakeOver{Commit: 2, Leap: true}, (*m).TakeOver, m{Type: MsgTakeOver, Commit: 2, Index: 1})
	checkLayout(t, Read{Question: 1}, (*m).Read, m{Type: MsgRead, Token: 1})
	checkLayout(t, ReadReply{Question: 1, AskerBoot: 2, Commit: 3, Overloaded: true}, (*m).ReadReply, m{Type: MsgReadReply, Token: 1, Index: 2, Commit: 3, Overdue: true})
	checkLayout(t, Invite{Kind: "k", Since: 1}, (*m).Invite, m{Type: MsgInvite, Kind: "k", Index: 1})
	checkLayout(t, Removed{At: at}, (*m).Removed, m{Type: MsgRemoved, Index: 7, LogTerm: 8})
	checkLayout(t, SnapshotOffer{Header: data, Background: true, InMemoryUpTo: level}, (*m).SnapshotOffer, m{Type: MsgSnapshot, Data: data, Token: 1, Index: 3<<16 | 2})
	checkLayout(t, CostEcho{SentAt: 1000, AsksCost: true}, (*m).CostEcho, m{Type: MsgProbe, LogTerm: 1, Reject: true, Token: 0xec4<<52 | 1})
	checkLayout(t, CostEcho{SentAt: 1000, Slow: true}, (*m).CostEcho, m{Type: MsgProbe, LogTerm: 1, Index: 1, Token: 0xec4<<52 | 1})
	checkLayout(t, EchoReply{SentAt: 1000, Cost: leadership.Cost{Trip: 2, Preferred: true, Work: 3, AsLeader: 4, Sync: 5, Slowness: 6}}, (*m).EchoReply,
		m{Type: MsgProbeReply, Data: []byte{1}, Token: 0xec4<<52 | 1, Index: 2, Reject: true, LogTerm: 3, Term: 4, Commit: 5, Credit: 6})
	checkLayout(t, RecoveryProbe{Number: 1}, (*m).RecoveryProbe, m{Type: MsgProbe, Token: 1})
	checkLayout(t, RecoveryProbeReply{Number: 1, Last: at, Left: true, Leader: 2}, (*m).RecoveryProbeReply, m{Type: MsgProbeReply, Token: 1, Index: 7, LogTerm: 8, Reject: true, Commit: 2})
	checkLayout(t, OtherHistory{Commit: 1}, (*m).OtherHistory, m{Type: MsgOtherHistory, Commit: 1})
	checkLayout(t, Found{Kind: "k", Level: level, Fence: 1, DeleteBoot: 2}, (*m).Found, m{Type: MsgFound, Kind: "k", Supports: level, LogTerm: 1, Token: 2})
	checkLayout(t, FoundReply{Exists: true, NextBoot: 1, Supports: level}, (*m).FoundReply, m{Type: MsgFoundReply, Reject: true, Boot: 1, Supports: level})
	for standing, number := range map[backend.Standing]uint64{backend.Proven: 0, backend.Stale: 1, backend.Unproven: 2} {
		checkLayout(t, FoundReply{Accepted: true, Blank: BlankReplica{Boot: 3, Incarnation: 4, Standing: standing, FirstOpenTerm: 5, Members: data}}, (*m).FoundReply,
			m{Type: MsgFoundReply, Accepted: true, Token: 3, Index: 4, Commit: number, LogTerm: 5, Data: data})
	}
	checkLayout(t, Forward{Entries: entries, Proposal: 1, Attempt: 2, Overdue: true, Repeated: true, TimeLeft: 3e6}, (*m).Forward,
		m{Type: MsgForward, Reject: true, LogTerm: 3, Entries: entries, Index: 1, Token: 2, Overdue: true})
	checkLayout(t, ForwardReply{Proposal: 1, AskerBoot: 2, Outcome: 3, Index: 4, Result: data}, (*m).ForwardReply, m{Type: MsgForwardReply, Token: 1, LogTerm: 2, Commit: 3, Index: 4, Data: data})
	checkLayout(t, PathProbe{Timing: 1, Outbound: true}, (*m).PathProbe, m{Type: MsgForward, Entries: padding, Index: 1, Overdue: true})
	checkLayout(t, ChangeRequest{Attempt: 2, Change: data, Begun: true, Commit: 3}, (*m).ChangeRequest, m{Type: MsgChange, Token: 2, Data: data, Index: 1, Commit: 3})
	checkLayout(t, Echo{SentAt: 1, Queued: 2, AskerBoot: 3, Outbound: true}, (*m).Echo, m{Type: MsgChangeReply, Index: 1, Commit: 2, LogTerm: 3, Overdue: true})
	checkLayout(t, ChangeReply{Attempt: 1, AskerBoot: 3, Progress: Done, Refusal: 4, Reason: data}, (*m).ChangeReply, m{Type: MsgChangeReply, Token: 1, LogTerm: 3, Index: 2, Commit: 4, Data: data})
	checkLayout(t, Pull{Blob: 1, Chunk: 2, Request: 3, Urgent: true}, (*m).Pull, m{Type: MsgPull, Token: 1, Index: 2, Commit: 3, Overdue: true})
	checkLayout(t, Pull{Inquiry: true}, (*m).Pull, m{Type: MsgPull, Reject: true})
	checkLayout(t, Pull{Stored: true}, (*m).Pull, m{Type: MsgPull, LogTerm: 1})
	checkLayout(t, Chunk{Last: true}, (*m).Chunk, m{Type: MsgChunk, Overdue: true})
	checkLayout(t, Chunk{Blob: 1, Chunk: 2, Data: data, Gone: true, NotWaiting: 3}, (*m).Chunk, m{Type: MsgChunk, Token: 1, Index: 2, Data: data, Reject: true, Commit: 3})
	checkLayout(t, Repair{Index: 1}, (*m).Repair, m{Type: MsgRepair, Index: 1})
	checkLayout(t, Repair{Sole: true}, (*m).Repair, m{Type: MsgRepair, Overdue: true})
	checkLayout(t, Query{Number: 1, Stale: true, Query: data}, (*m).Query, m{Type: MsgQuery, Token: 1, Overdue: true, Data: data})
	checkLayout(t, QueryReply{Number: 1, AskerBoot: 2, Outcome: 3, Index: 4, Result: data}, (*m).QueryReply, m{Type: MsgQueryReply, Token: 1, LogTerm: 2, Commit: 3, Index: 4, Data: data})
	checkLayout(t, RepairReply{Header: data}, (*m).RepairReply, m{Type: MsgRepairReply, Data: data})
	checkLayout(t, Silence{Length: 1}, (*m).Silence, m{Type: MsgSilence, Index: 1})
}
