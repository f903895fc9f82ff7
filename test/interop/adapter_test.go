package interop

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// adapter translates for one run of an etcd replica. The network carries Afloat's
// messages. Most fields map one to one; the protocols differ in four places:
//
//   - Our leader tells everyone its commit index, and the follower clips that to
//     what it has matched. etcd's leader clips it. So the adapter does.
//   - Our candidate asks for votes before its new term is synced, which is safe
//     because a vote names the candidate's boot and is never repeated. etcd
//     repeats votes, so the adapter withholds a second request (see etcd.step).
//   - Our voters defend a leader only in the pre-vote. etcd's also ignore a vote
//     request, unless it is marked as a transfer. So the adapter marks them all.
//   - Our leader has its successor rehearse the election before a handover. etcd
//     knows nothing of that, so the adapter says yes for it (see rehearse).
type adapter struct {
	boot uint64
	// asker is the boot that sent the message now being answered.
	asker uint64
	// matched is the most that the replica has acknowledged in matchedTerm.
	matched, matchedTerm uint64
}

var etcdTypes = map[raft.Type]pb.MessageType{
	raft.MsgAppend: pb.MsgApp, raft.MsgAppendReply: pb.MsgAppResp,
	raft.MsgHeartbeat: pb.MsgHeartbeat, raft.MsgHeartbeatReply: pb.MsgHeartbeatResp,
	raft.MsgPreVote: pb.MsgPreVote, raft.MsgPreVoteReply: pb.MsgPreVoteResp,
	raft.MsgVote: pb.MsgVote, raft.MsgVoteReply: pb.MsgVoteResp,
	raft.MsgRead: pb.MsgReadIndex, raft.MsgReadReply: pb.MsgReadIndexResp,
	raft.MsgTakeOver: pb.MsgTimeoutNow,
}

func ourType(t pb.MessageType) raft.Type {
	for ours, theirs := range etcdTypes {
		if theirs == t {
			return ours
		}
	}
	panic("etcd sent a " + t.String())
}

func (a *adapter) toEtcd(m *raft.Message) *pb.Message {
	t, known := etcdTypes[m.Type]
	if !known {
		panic("the core sent a " + m.Type.String())
	}
	a.asker = m.Boot
	out := &pb.Message{
		Type: t.Enum(), From: new(uint64(m.From)), To: new(uint64(m.To)), Term: new(m.Term),
		Index: new(m.Index), LogTerm: new(m.LogTerm), Commit: new(m.Commit), Reject: new(m.Reject),
	}
	switch m.Type {
	case raft.MsgAppend:
		for _, e := range m.Entries {
			out.Entries = append(out.Entries, &pb.Entry{Index: new(e.Index), Term: new(e.Term), Data: etcdData(e.Kind, e.Data)})
		}
	case raft.MsgAppendReply:
		out.RejectHint = new(m.Commit)
	case raft.MsgHeartbeat, raft.MsgHeartbeatReply:
		if a.matchedTerm != m.Term {
			out.Commit = nil
		} else {
			out.Commit = new(min(m.Commit, a.matched))
		}
		if m.Token != 0 {
			out.Context = binary.LittleEndian.AppendUint64(nil, m.Token)
		}
	case raft.MsgVote:
		out.Context = []byte("CampaignTransfer")
	case raft.MsgRead:
		out.Term, out.Entries = nil, []*pb.Entry{{Data: readContext(m.Boot, m.Token)}}
	case raft.MsgReadReply:
		out.Index, out.Entries = new(m.Commit), []*pb.Entry{{Data: readContext(m.Index, m.Token)}}
	default:
	}
	return out
}

// rehearse answers the messages that prepare a handover.
func (a *adapter) rehearse(m *raft.Message) (reply raft.Message, ok bool) {
	reply = raft.Message{
		Group: group, From: m.To, To: m.From, Boot: a.boot, Term: m.Term,
		Standing: backend.Proven, Supports: backend.FirstLevel, Pinned: backend.FirstLevel,
	}
	switch {
	case m.Type == raft.MsgPrepare:
		reply.Type, reply.Token = raft.MsgPrepared, m.Token
	case m.Type == raft.MsgPreVote && m.VoteRequest().Purpose == raft.Rehearsal:
		reply.Type, reply.Token = raft.MsgPreVoteReply, m.Boot
	default:
		return reply, false
	}
	return reply, true
}

// fromEtcd needs the sender's term and applied index, which etcd leaves out of some messages.
func (a *adapter) fromEtcd(m *pb.Message, term, applied uint64) raft.Message {
	out := raft.Message{
		Type: ourType(m.GetType()), Group: group, From: id(m.GetFrom()), To: id(m.GetTo()), Boot: a.boot,
		Term: m.GetTerm(), Index: m.GetIndex(), LogTerm: m.GetLogTerm(), Commit: m.GetCommit(), Reject: m.GetReject(),
		Standing: backend.Proven, Supports: backend.FirstLevel, Pinned: backend.FirstLevel,
	}
	switch out.Type {
	case raft.MsgAppend:
		out.Entries = ourEntries(m.GetEntries())
	case raft.MsgAppendReply:
		if out.Commit = m.GetRejectHint(); !out.Reject {
			if a.matchedTerm != out.Term {
				a.matched, a.matchedTerm = 0, out.Term
			}
			a.matched = max(a.matched, out.Index)
		}
	case raft.MsgHeartbeat, raft.MsgHeartbeatReply:
		if out.Index = applied; len(m.GetContext()) > 0 {
			out.Token = binary.LittleEndian.Uint64(m.GetContext())
		}
	case raft.MsgPreVoteReply, raft.MsgVoteReply:
		out.Token = a.asker
	case raft.MsgRead:
		out.Term = term
		out.Boot, out.Token = parseReadContext(m.GetEntries()[0].GetData())
	case raft.MsgReadReply:
		out.Commit = m.GetIndex()
		out.Index, out.Token = parseReadContext(m.GetEntries()[0].GetData())
	default:
	}
	return out
}

// etcdData puts an entry's kind before its data. Both have an empty entry to begin a term.
func etcdData(kind backend.EntryKind, data []byte) []byte {
	if kind == backend.EntryNoop {
		return nil
	}
	return append([]byte{byte(kind)}, data...)
}

func ourEntries(entries []*pb.Entry) (out []backend.Entry) {
	for _, theirs := range entries {
		e := backend.Entry{Index: theirs.GetIndex(), Term: theirs.GetTerm(), Kind: backend.EntryNoop, Level: backend.FirstLevel}
		if data := theirs.GetData(); len(data) > 0 {
			e.Kind, e.Data = backend.EntryKind(data[0]), data[1:]
		}
		out = append(out, e)
	}
	return out
}

func readContext(boot, question uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, boot), question)
}

func parseReadContext(b []byte) (boot, question uint64) {
	return binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])
}
