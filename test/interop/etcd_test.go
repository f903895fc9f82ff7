package interop

import (
	"io"
	"log"

	etcdraft "go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// etcd is a replica of go.etcd.io/raft. It syncs before it sends, as its manual says.
type etcd struct {
	*seat
	adapter
	node    *etcdraft.RawNode
	storage fixedMembers
}

type fixedMembers struct {
	*etcdraft.MemoryStorage
	voters []uint64
}

func (s fixedMembers) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state, _, err := s.MemoryStorage.InitialState()
	return state, &pb.ConfState{Voters: s.voters}, err
}

func newEtcd(s *seat, voters []id) replica {
	r := &etcd{seat: s, storage: fixedMembers{MemoryStorage: etcdraft.NewMemoryStorage()}}
	for _, v := range voters {
		r.storage.voters = append(r.storage.voters, uint64(v))
	}
	return r
}

func (r *etcd) start(boot uint64) {
	var err error
	r.adapter = adapter{boot: boot}
	r.node, err = etcdraft.NewRawNode(&etcdraft.Config{
		ID: uint64(r.id), ElectionTick: 10, HeartbeatTick: 1, Storage: r.storage,
		PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
		MaxSizePerMsg: 256, MaxInflightMsgs: 16, Logger: &etcdraft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	r.must(err)
}

func (r *etcd) step(m *raft.Message) {
	status := r.node.BasicStatus()
	if reply, ok := r.rehearse(m); ok {
		r.send(reply)
		return
	}
	if m.Type == raft.MsgVote && m.Term == status.GetTerm() && status.GetVote() != 0 {
		return
	}
	if m.Type == raft.MsgRead && status.RaftState != etcdraft.StateLeader {
		return // it would pass the question on under the asker's name
	}
	r.must(r.node.Step(r.toEtcd(m)))
	r.drain()
}

func (r *etcd) tick(beat bool) {
	if beat {
		r.node.Tick()
	}
	r.drain()
}

func (r *etcd) drain() {
	for r.node.HasReady() {
		ready := r.node.Ready()
		if last, _ := r.storage.LastIndex(); len(ready.Entries) > 0 && ready.Entries[0].GetIndex() <= last {
			r.reached("entries replaced")
		}
		r.must(r.storage.Append(ready.Entries))
		if !etcdraft.IsEmptyHardState(ready.HardState) {
			r.must(r.storage.SetHardState(ready.HardState))
		}
		r.observe()
		r.apply(ourEntries(ready.CommittedEntries))
		for _, m := range ready.Messages {
			r.send(r.fromEtcd(m, r.node.BasicStatus().GetTerm(), r.applied))
		}
		for _, read := range ready.ReadStates {
			if boot, question := parseReadContext(read.RequestCtx); boot == r.adapter.boot {
				r.answered(question, read.Index)
			}
		}
		r.node.Advance(ready)
	}
}

func (r *etcd) leader() (id, uint64) {
	status := r.node.BasicStatus()
	return id(status.Lead), status.GetTerm()
}

func (r *etcd) propose(data []byte) {
	_ = r.node.Propose(etcdData(backend.EntryCommand, data)) // refused during a transfer
}

func (r *etcd) ask(question uint64) { r.node.ReadIndex(readContext(r.adapter.boot, question)) }

func (r *etcd) handOver(to id) { r.node.TransferLeader(uint64(to)) }
