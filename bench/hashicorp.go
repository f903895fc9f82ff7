package main

import (
	"errors"
	"io"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"
)

// hashicorp/raft has one group in each process. It runs on raft-wal, with large batches and a log cache. It has a
// smaller window of requests in flight, since with the default window its peak is little more than half as high.
func init() { register(contender{name: "hashicorp-wal", window: 8192, start: startHashicorp}) }

type hashicorpSystem struct {
	raft *raft.Raft
	// waits has the writes under way. They end in order, so one goroutine can wait for them all.
	waits chan func()

	mu    sync.Mutex
	state checksum
}

func startHashicorp(o nodeOptions) (system, error) {
	c := raft.DefaultConfig()
	c.LocalID, c.LogLevel = raft.ServerID(strconv.Itoa(o.ID)), "ERROR"
	c.MaxAppendEntries, c.BatchApplyCh = 1024, true
	log, err := wal.Open(o.Dir)
	if err != nil {
		return nil, err
	}
	cache, cacheErr := raft.NewLogCache(16384, log)
	snapshots, snapshotErr := raft.NewFileSnapshotStore(o.Dir, 1, os.Stderr)
	transport, err := raft.NewTCPTransport(o.addr(o.ID), nil, 3, 10*time.Second, os.Stderr)
	if err := errors.Join(cacheErr, snapshotErr, err); err != nil {
		return nil, err
	}
	s := &hashicorpSystem{waits: make(chan func(), 1<<16)}
	go func() {
		for wait := range s.waits {
			wait()
		}
	}()
	if s.raft, err = raft.NewRaft(c, s, cache, log, snapshots, transport); err != nil {
		return nil, err
	}
	var members raft.Configuration
	for id := 1; id <= hosts; id++ {
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(strconv.Itoa(id)), Address: raft.ServerAddress(o.addr(id))})
	}
	if o.ID == 1 {
		err = s.raft.BootstrapCluster(members).Error()
	}
	return s, err
}

func (s *hashicorpSystem) leads(int) bool { return s.raft.State() == raft.Leader }

func (s *hashicorpSystem) submit(_ int, payload []byte, done func(error)) {
	future := s.raft.Apply(payload, 5*time.Second)
	s.waits <- func() { done(future.Error()) }
}

func (s *hashicorpSystem) submitRead(_ int, done func(checksum, error)) {
	future := s.raft.VerifyLeader()
	s.waits <- func() { done(s.stateAfter(future)) }
}

func (s *hashicorpSystem) read(int) (checksum, error) {
	return s.stateAfter(s.raft.Barrier(5 * time.Second))
}

func (s *hashicorpSystem) stateAfter(future raft.Future) (checksum, error) {
	err := future.Error()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state, err
}

func (s *hashicorpSystem) Apply(l *raft.Log) any { return s.ApplyBatch([]*raft.Log{l})[0] }

func (s *hashicorpSystem) ApplyBatch(logs []*raft.Log) []any {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range logs {
		if l.Type == raft.LogCommand {
			s.state.add(l.Data)
		}
	}
	return make([]any, len(logs))
}

func (s *hashicorpSystem) Snapshot() (raft.FSMSnapshot, error) {
	return hashicorpSnapshot(s.state), nil
}
func (s *hashicorpSystem) Restore(r io.ReadCloser) error { return s.state.restore(r) }

type hashicorpSnapshot checksum

func (c hashicorpSnapshot) Release() {}

func (c hashicorpSnapshot) Persist(sink raft.SnapshotSink) error {
	return errors.Join(checksum(c).writeTo(sink), sink.Close())
}
