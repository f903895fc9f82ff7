package raft

import "github.com/afloat-raft/afloat/backend"

// LevelQuery is the protocol level that a host must support to read a MsgQuery or its reply.
// Neither touches the log, so the group need not have activated that level.
var LevelQuery = backend.Level{Protocol: 3, App: 1}

// Query asks another replica to run a read, for a replica that may not answer from its own state.
type Query struct {
	// Number identifies the read among those since the sender's replica started.
	Number uint64
	// Stale allows an answer from whatever the receiver has applied.
	Stale bool
	Query []byte
}

// Pack makes m a MsgQuery.
func (b Query) Pack(m *Message) {
	m.Type, m.Token, m.Overdue, m.Data = MsgQuery, b.Number, b.Stale, b.Query
}

// Query unpacks a MsgQuery.
func (m *Message) Query() Query {
	return Query{Number: m.Token, Stale: m.Overdue, Query: m.Data}
}

// QueryReply answers the Query that Number and AskerBoot identify.
type QueryReply struct {
	Number    uint64
	AskerBoot uint64
	// Outcome is one of package replica's outcomes of a query. A query that succeeded ran at Index, and gave Result.
	Outcome uint64
	Index   uint64
	Result  []byte
}

// Pack makes m a MsgQueryReply.
func (b QueryReply) Pack(m *Message) {
	m.Type, m.Token, m.LogTerm, m.Commit, m.Index, m.Data = MsgQueryReply, b.Number, b.AskerBoot, b.Outcome, b.Index, b.Result
}

// QueryReply unpacks a MsgQueryReply.
func (m *Message) QueryReply() QueryReply {
	return QueryReply{Number: m.Token, AskerBoot: m.LogTerm, Outcome: m.Commit, Index: m.Index, Result: m.Data}
}
