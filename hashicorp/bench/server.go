package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	mathrand "math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/hashicorp"
	"github.com/afloat-raft/afloat/hashicorp/internal/either"
)

// setup is the first thing that a server reads from its standard input. Loads follow, and it answers each with a report.
type setup struct {
	Library      either.Library
	RPCsInFlight int
	ID           raft.ServerID
	Dir          string
	Servers      []raft.Server
}

// load is one run of clients against a server. A load without clients only asks for a report.
type load struct {
	Name           string
	Clients, Bytes int
	For            time.Duration
	// Pause is the mean of the random time that a client waits before each write.
	Pause time.Duration
}

type report struct {
	Leads               bool
	State, Acknowledged total
	PerSecond           float64
	Median, P99         time.Duration
}

func serve() error {
	orders, reports := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var s setup
	listener, err := net.FileListener(os.NewFile(3, "socket"))
	if err := errors.Join(err, orders.Decode(&s)); err != nil {
		return err
	}
	conf, fsm := raft.DefaultConfig(), &summer{}
	conf.LocalID, conf.Logger = s.ID, hclog.NewNullLogger()
	conf.MaxAppendEntries, conf.BatchApplyCh = 1024, true
	node, stop, err := s.Library.Start(either.Server{Dir: s.Dir, Config: conf, FSM: fsm, Stream: stream{listener}, RPCsInFlight: s.RPCsInFlight})
	if err != nil {
		return err
	}
	defer afloat.ForgetMark(afloat.Config{Dir: either.StoreDir(s.Dir)})
	if s.ID == s.Servers[0].ID {
		err = node.BootstrapCluster(raft.Configuration{Servers: s.Servers}).Error()
	}
	for l := (load{}); err == nil && orders.Decode(&l) == nil; {
		var r report
		if r, err = l.run(node); err == nil {
			r.Leads, r.State = node.State() == raft.Leader, fsm.state()
			err = reports.Encode(r)
		}
	}
	return errors.Join(err, stop())
}

type stream struct{ net.Listener }

func (stream) Dial(address raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	return net.DialTimeout("tcp", string(address), timeout)
}

func (l load) run(node hashicorp.Node) (r report, err error) {
	var clients errgroup.Group
	took, totals, began := make([][]time.Duration, l.Clients), make([]total, l.Clients), time.Now()
	for i := range l.Clients {
		clients.Go(func() (err error) {
			took[i], totals[i], err = l.client(node, began.Add(l.For))
			return err
		})
	}
	err = clients.Wait()
	elapsed := time.Since(began)
	for _, t := range totals {
		r.Acknowledged.add(t)
	}
	if all := slices.Concat(took...); len(all) > 0 {
		slices.Sort(all)
		r.PerSecond, r.Median, r.P99 = float64(len(all))/elapsed.Seconds(), all[len(all)/2], all[len(all)*99/100]
	}
	return r, err
}

func (l load) client(node hashicorp.Node, until time.Time) (took []time.Duration, acknowledged total, err error) {
	var seed [32]byte
	rand.Read(seed[:])
	random := mathrand.NewChaCha8(seed)
	for time.Now().Before(until) {
		time.Sleep(time.Duration(mathrand.ExpFloat64() * float64(l.Pause)))
		size := l.Bytes
		if size == 0 {
			size = 64 << min(12, int(mathrand.ExpFloat64()*3))
		}
		command := make([]byte, size)
		_, _ = random.Read(command) // It never fails.
		want, began := crc32.ChecksumIEEE(command), time.Now()
		f := node.Apply(command, 0)
		if err := f.Error(); errors.Is(err, raft.ErrNotLeader) {
			break
		} else if err != nil {
			return nil, total{}, err
		} else if f.Response() != want {
			return nil, total{}, fmt.Errorf("the response is %v, and not %d", f.Response(), want)
		}
		took = append(took, time.Since(began))
		acknowledged.add(total{1, uint64(want)})
	}
	return took, acknowledged, nil
}

// total counts commands, and adds up their checksums. It is its own snapshot.
type total struct{ Count, Sum uint64 }

func (t *total) add(other total)                      { t.Count, t.Sum = t.Count+other.Count, t.Sum+other.Sum }
func (t *total) Persist(sink raft.SnapshotSink) error { return json.NewEncoder(sink).Encode(t) }
func (t *total) Release()                             {}

// summer is an FSM that only adds up checksums, so that the benchmark measures the library alone.
type summer struct {
	mu    sync.Mutex
	total total
}

func (s *summer) state() total {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.total
}

func (s *summer) Apply(log *raft.Log) any { return s.ApplyBatch([]*raft.Log{log})[0] }

func (s *summer) ApplyBatch(logs []*raft.Log) []any {
	s.mu.Lock()
	defer s.mu.Unlock()
	responses := make([]any, len(logs))
	for i, log := range logs {
		if log.Type == raft.LogCommand {
			sum := crc32.ChecksumIEEE(log.Data)
			s.total.add(total{1, uint64(sum)})
			responses[i] = sum
		}
	}
	return responses
}

func (s *summer) Snapshot() (raft.FSMSnapshot, error) { return new(s.state()), nil }

func (s *summer) Restore(from io.ReadCloser) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return json.NewDecoder(from).Decode(&s.total)
}
