package main

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/client"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/statemachine"
)

// This is Dragonboat v4 of December 2022, the newest that builds. "Tuned" has four
// execution and LogDB shards, heartbeats as rare as our idle ones, and a collector
// that runs a third as often. "Many" is tuned for thousands of groups: its queues, which
// each replica allocates whole, are shorter. The others are its default engine with medium memory.
func init() {
	lazyCollector := []string{"GOGC=300"}
	shortQueues := map[string]string{
		"dragonboat-soft-settings.json": `{"IncomingReadIndexQueueLength": 64, "IncomingProposalQueueLength": 256, "ReceiveQueueLength": 256}`,
	}
	tan, pebble := dragonboatSetting{tan: true, tuned: true}.start, dragonboatSetting{tuned: true}.start
	register(contender{name: "dragonboat-tan", allCores: true, start: dragonboatSetting{tan: true}.start})
	register(contender{name: "dragonboat-tan-tuned", env: lazyCollector, start: tan})
	register(contender{name: "dragonboat-pebble", allCores: true, start: dragonboatSetting{}.start})
	register(contender{name: "dragonboat-pebble-tuned", env: lazyCollector, start: pebble})
	register(contender{name: "dragonboat-pebble-many", env: lazyCollector, files: shortQueues, start: pebble})
}

var (
	errDragonboatTimeout = errors.New("timed out")
	errDragonboatDropped = errors.New("dropped or rejected")
)

type dragonboatSetting struct{ tan, tuned bool }

type dragonboatSystem struct {
	id       uint64
	host     *dragonboat.NodeHost
	sessions []*client.Session
	waiting  []dragonboatQueue
	loaded   bool
}

func (s dragonboatSetting) start(o nodeOptions) (system, error) {
	for _, name := range []string{"raft", "rsm", "transport", "dragonboat", "logdb", "config", "tan", "raftpb", "pebblekv"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	c := config.NodeHostConfig{NodeHostDir: o.Dir, RTTMillisecond: 100, RaftAddress: o.addr(o.ID)}
	c.Expert = config.GetDefaultExpertConfig()
	c.Expert.LogDB = config.GetMediumMemLogDBConfig()
	if s.tan {
		c.Expert.LogDBFactory = tan.Factory
	}
	if s.tuned {
		c.RTTMillisecond = 300
		c.Expert.LogDB.Shards = 4
		c.Expert.Engine = config.EngineConfig{ExecShards: 4, CommitShards: 4, ApplyShards: 4, SnapshotShards: 4, CloseShards: 4}
	}
	host, err := dragonboat.NewNodeHost(c)
	if err != nil {
		return nil, err
	}
	members := map[uint64]string{}
	for id := 1; id <= hosts; id++ {
		members[uint64(id)] = o.addr(id)
	}
	sys := &dragonboatSystem{id: uint64(o.ID), host: host, sessions: make([]*client.Session, o.Groups+1)}
	sys.waiting = make([]dragonboatQueue, o.Groups+1)
	for group := 1; group <= o.Groups; group++ {
		// Snapshots are rare, and only there so that a run fits on the disk.
		replica := config.Config{
			ReplicaID: sys.id, ShardID: uint64(group), ElectionRTT: 10, HeartbeatRTT: 1, CheckQuorum: true, PreVote: true,
			SnapshotEntries: 1_000_000, CompactionOverhead: 100_000,
		}
		create := func(_, _ uint64) statemachine.IStateMachine { return &dragonboatMachine{} }
		if err := host.StartReplica(members, false, create, replica); err != nil {
			return nil, err
		}
		sys.sessions[group] = host.GetNoOPSession(uint64(group))
	}
	return sys, nil
}

// leads reports whether this process leads a group. Before the first load it also transfers leaderships, so that they
// are spread as evenly as Afloat's are at the start.
func (s *dragonboatSystem) leads(group int) bool {
	leader, _, known, err := s.host.GetLeaderID(uint64(group))
	leading := err == nil && known && leader == s.id
	if preferred := uint64(preferredLeader(group)); leading && !s.loaded && preferred != s.id {
		_ = s.host.RequestLeaderTransfer(uint64(group), preferred) // the driver asks until it has worked
		return false
	}
	return leading
}

func (s *dragonboatSystem) submit(group int, payload []byte, done func(error)) {
	s.loaded = true
	request, err := s.host.Propose(s.sessions[group], payload, 5*time.Second)
	if err != nil {
		done(err)
		return
	}
	s.waiting[group].add(dragonboatRequest{request, done})
}

func (s *dragonboatSystem) submitRead(group int, done func(checksum, error)) {
	request, err := s.host.ReadIndex(uint64(group), 5*time.Second)
	if err != nil {
		done(checksum{}, err)
		return
	}
	s.waiting[group].add(dragonboatRequest{request, func(err error) {
		if err != nil {
			done(checksum{}, err)
			return
		}
		state, err := s.host.ReadLocalNode(request, nil)
		c, _ := state.(checksum)
		done(c, err)
	}})
}

type dragonboatRequest struct {
	request *dragonboat.RequestState
	done    func(error)
}

// dragonboatQueue is a group's writes under way. They end in order, so one goroutine
// waits for them all: a goroutine for each would be charged to Dragonboat.
type dragonboatQueue struct {
	mu      sync.Mutex
	writes  []dragonboatRequest
	watched bool
}

func (q *dragonboatQueue) add(w dragonboatRequest) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.writes = append(q.writes, w); !q.watched {
		q.watched = true
		go q.watch()
	}
}

func (q *dragonboatQueue) watch() {
	for writes := q.swap(nil); len(writes) > 0; writes = q.swap(writes[:0]) {
		for _, w := range writes {
			result := <-w.request.AppliedC()
			switch {
			case result.Completed():
				w.done(nil)
			case result.Timeout():
				w.done(errDragonboatTimeout)
			default:
				w.done(errDragonboatDropped)
			}
			w.request.Release()
		}
	}
}

func (q *dragonboatQueue) swap(empty []dragonboatRequest) (writes []dragonboatRequest) {
	q.mu.Lock()
	defer q.mu.Unlock()
	writes, q.writes = q.writes, empty
	q.watched = len(writes) > 0
	return writes
}

func (s *dragonboatSystem) read(group int) (checksum, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	state, err := s.host.SyncRead(ctx, uint64(group), nil)
	c, _ := state.(checksum)
	return c, err
}

type dragonboatMachine struct{ state checksum }

func (m *dragonboatMachine) Update(e statemachine.Entry) (statemachine.Result, error) {
	m.state.add(e.Cmd)
	return statemachine.Result{}, nil
}

func (m *dragonboatMachine) Lookup(any) (any, error) { return m.state, nil }
func (m *dragonboatMachine) Close() error            { return nil }

func (m *dragonboatMachine) SaveSnapshot(w io.Writer, _ statemachine.ISnapshotFileCollection, _ <-chan struct{}) error {
	return m.state.writeTo(w)
}

func (m *dragonboatMachine) RecoverFromSnapshot(r io.Reader, _ []statemachine.SnapshotFile, _ <-chan struct{}) error {
	return m.state.restore(r)
}
