package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/statemachine"
	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/examples/ledger/book"
)

// replica is this process's part of the group, on either library.
type replica struct {
	leads   func() bool
	propose func(context.Context, []byte) ([]byte, error)
	read    func(context.Context, []byte) ([]byte, error)
}

func runNode(system, dir string, id int, addrs []string) (err error) {
	if err := os.MkdirAll(hostDir(dir, id), 0o700); err != nil {
		return err
	}
	var r replica
	if system == "dragonboat" {
		r, err = startDragonboat(dir, id, addrs)
	} else {
		r, err = startAfloat(dir, id, addrs, system == "afloat-unbatched")
	}
	for err == nil {
		var word string
		if _, err = fmt.Scanln(&word); err != nil {
			break
		}
		n := r.total() // which also waits until the group serves
		if word == "load" && r.leads() {
			n, err = r.load()
		}
		fmt.Println(n)
	}
	return err
}

// load books transfers of one cent among a thousand accounts, and returns how many.
func (r replica) load() (int64, error) {
	var booked atomic.Int64
	var all errgroup.Group
	end := time.Now().Add(*duration)
	for range *clients {
		all.Go(func() error {
			for time.Now().Before(end) {
				debit := rand.N(1000)
				command := fmt.Appendf(nil, `{"verb":"transfer","id":"%012d","entry":{"debit":"%d","credit":"%d","cents":1}}`,
					booked.Add(1), debit, (debit+1+rand.N(999))%1000)
				if err := r.insist(command); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := all.Wait()
	return booked.Load(), err
}

// insist repeats a transfer until it has an answer. That is safe because each transfer has an id.
func (r replica) insist(command []byte) error {
	for ; ; time.Sleep(50 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		refusal, err := r.propose(ctx, command)
		if cancel(); len(refusal) > 0 {
			return errors.New(string(refusal))
		} else if err == nil {
			return nil
		}
	}
}

// total returns the sum of the debits, or -1 if that of the credits differs.
func (r replica) total() (debits int64) {
	var accounts map[string]book.Account
	for ; accounts == nil; time.Sleep(5 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		if answer, err := r.read(ctx, nil); err == nil {
			_ = json.Unmarshal(answer, &accounts)
		}
		cancel()
	}
	var credits int64
	for _, a := range accounts {
		debits, credits = debits+a.Debits, credits+a.Credits
	}
	if debits != credits {
		return -1
	}
	return debits
}

func startAfloat(dir string, id int, addrs []string, unbatched bool) (replica, error) {
	kind := book.Kind(hostDir(dir, id))
	if open, shut := kind.Open, kind.Close; unbatched {
		kind.Sync = nil
		kind.Close = func(sm afloat.StateMachine, removed bool) { shut(sm.(oneByOne).StateMachine, removed) }
		kind.Open = func(group afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
			sm, stamp, err := open(group)
			return oneByOne{sm}, stamp, err
		}
	}
	host, err := afloat.Start(afloat.Config{
		ID: afloat.HostID(id), Dir: hostDir(dir, id) + "/store", RuntimeDir: runtimeDir(dir), Kinds: []afloat.Kind{kind},
		Peers:  map[afloat.HostID]string{1: addrs[0], 2: addrs[1], 3: addrs[2]},
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	})
	if err != nil {
		return replica{}, err
	}
	if id == 1 {
		if err = host.Init(context.Background()); err == nil {
			_, err = host.Create(context.Background(), 1, kind.Name, 1, 2, 3)
		}
	}
	g := host.Group(1)
	return replica{leads: func() bool { return g.Leader() == host.ID() }, propose: g.Propose, read: g.Read}, err
}

// oneByOne gives each command a transaction of its own.
type oneByOne struct{ afloat.StateMachine }

func (o oneByOne) Apply(batch []*afloat.Command) (err error) {
	for i := 0; i < len(batch) && err == nil; i++ {
		err = o.StateMachine.Apply(batch[i : i+1])
	}
	return err
}

func startDragonboat(dir string, id int, addrs []string) (replica, error) {
	for _, name := range []string{"raft", "rsm", "transport", "dragonboat", "logdb", "config", "tan", "raftpb", "pebblekv"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	c := config.NodeHostConfig{NodeHostDir: hostDir(dir, id) + "/store", RTTMillisecond: 100, RaftAddress: addrs[id-1]}
	c.Expert = config.GetDefaultExpertConfig()
	c.Expert.LogDBFactory = tan.Factory
	host, err := dragonboat.NewNodeHost(c)
	if err != nil {
		return replica{}, err
	}
	err = host.StartOnDiskReplica(map[uint64]string{1: addrs[0], 2: addrs[1], 3: addrs[2]}, false,
		func(_, _ uint64) statemachine.IOnDiskStateMachine { return &onDisk{path: hostDir(dir, id) + "/book-1"} },
		config.Config{
			ReplicaID: uint64(id), ShardID: 1, ElectionRTT: 10, HeartbeatRTT: 1, CheckQuorum: true, PreVote: true,
			SnapshotEntries: 1_000_000, CompactionOverhead: 100_000,
		})
	session := host.GetNoOPSession(1)
	return replica{
		leads: func() bool { leader, _, _, _ := host.GetLeaderID(1); return leader == uint64(id) },
		propose: func(ctx context.Context, command []byte) ([]byte, error) {
			result, err := host.SyncPropose(ctx, session, command)
			return result.Data, err
		},
		read: func(ctx context.Context, _ []byte) ([]byte, error) {
			answer, err := host.SyncRead(ctx, 1, nil)
			data, _ := answer.([]byte)
			return data, err
		},
	}, err
}

// onDisk is the same book behind Dragonboat's interface. Where Afloat stores a stamp, it stores an index.
type onDisk struct {
	*book.Book
	path  string
	stamp afloat.Stamp
}

func (d *onDisk) Open(<-chan struct{}) (applied uint64, err error) {
	d.Book, d.stamp, err = book.Open(d.path)
	return binary.BigEndian.Uint64(d.stamp[:]), err
}

func (d *onDisk) Update(entries []statemachine.Entry) ([]statemachine.Entry, error) {
	batch := make([]*afloat.Command, len(entries))
	for i, e := range entries {
		binary.BigEndian.PutUint64(d.stamp[:], e.Index)
		batch[i] = &afloat.Command{Index: e.Index, Stamp: d.stamp, Level: 1, Data: e.Cmd}
	}
	err := d.Apply(batch)
	for i := range entries {
		entries[i].Result.Data = batch[i].Result
	}
	return entries, err
}

func (d *onDisk) Lookup(any) (any, error) { return d.Query(context.Background(), nil) }
func (d *onDisk) Sync() error             { return nil }

func (d *onDisk) PrepareSnapshot() (any, error) {
	stamp, write := d.stamp, d.Snapshot(afloat.Point{})
	return func(w io.Writer) error {
		_, err := w.Write(stamp[:])
		return errors.Join(err, write(w))
	}, nil
}

func (d *onDisk) SaveSnapshot(write any, w io.Writer, _ <-chan struct{}) error {
	return write.(func(io.Writer) error)(w)
}

func (d *onDisk) RecoverFromSnapshot(r io.Reader, _ <-chan struct{}) error {
	if _, err := io.ReadFull(r, d.stamp[:]); err != nil {
		return err
	}
	return d.Restore(afloat.Point{Stamp: d.stamp}, r)
}
