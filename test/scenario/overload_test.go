package scenario

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Each limit lets about 900 commands through in a second.
const (
	overloadCommandBytes = 1024
	overloadCommandTime  = time.Second / 900
)

// meter makes its users wait for the time that their bytes take.
type meter struct {
	mu     testenv.RWMutex
	freeAt time.Time
	// overran is by how much the last sleep did. Without it a busy machine would make the link or the disk slower than the test says.
	overran time.Duration
}

func (m *meter) pass(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if earliest := time.Now().Add(-20*time.Millisecond - m.overran); m.freeAt.Before(earliest) { // it makes up for a sleep that overran
		m.freeAt = earliest
	}
	m.freeAt = m.freeAt.Add(overloadCommandTime * time.Duration(bytes) / overloadCommandBytes)
	if wait := time.Until(m.freeAt); wait > 0 {
		time.Sleep(wait)
		m.overran = time.Since(m.freeAt)
	} else {
		m.overran = min(m.overran, -wait) // time in which it was idle is not made up for
	}
}

type meteredConn struct {
	net.Conn
	in, out meter
}

func (c *meteredConn) Write(p []byte) (int, error) {
	c.out.pass(len(p))
	return c.Conn.Write(p)
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	c.in.pass(n)
	return n, err
}

// meteredFS charges for what is written, but not for the zeros that make a file ready.
type meteredFS struct {
	disk.FS
	meter *meter
}

type meteredFile struct {
	disk.File
	meter *meter
}

func (f meteredFS) Create(path string) (disk.File, error) { return f.wrap(f.FS.Create(path)) }
func (f meteredFS) Edit(path string) (disk.File, error)   { return f.wrap(f.FS.Edit(path)) }

func (f meteredFS) wrap(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return meteredFile{file, f.meter}, nil
}

func (f meteredFile) WriteAt(p []byte, offset int64) (int, error) {
	f.meter.pass(bytes.Count(p, []byte{'x'}))
	return f.File.WriteAt(p, offset)
}

func limitedBy(limit string) afloattest.Build {
	var machines [4]meter
	return waiters(func(host afloat.HostID, _ afloat.GroupID) {
		if limit == "state machine" {
			machines[host].pass(overloadCommandBytes)
		}
	}, func(c *afloat.Config) {
		switch dial := c.Dial; limit {
		case "disk":
			c.FS = meteredFS{disk.OS(), &meter{}}
		case "network":
			c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := dial(ctx, addr)
				if err != nil {
					return nil, err
				}
				return &meteredConn{Conn: conn}, nil
			}
		}
	})
}

// A group that does about 900 commands a second is offered 3,000 for 15 s.
func TestOverloadOfASlowStateMachineIsRefusedNotQueued(t *testing.T) {
	t.Parallel()
	var cases sync.WaitGroup // they mostly sleep, so they run together however few the cores
	for _, limit := range []string{"state machine", "disk", "network"} {
		for through, offset := range map[string]afloat.HostID{"leader": 0, "follower": 1} {
			cases.Go(func() {
				t.Run(limit+", through the "+through, func(t *testing.T) {
					testenv.Run(t, func(t *testing.T) {
						c := startCluster(t, 3, limitedBy(limit))
						c.Create(1, "tally")
						overload(t, c, c.Host((c.Leader(1).Leader()-1+offset)%3+1).Group(1))
					})
				})
			})
		}
	}
	cases.Wait()
}

func overload(t *testing.T, c *afloattest.Cluster, g *afloat.Group) {
	const rounds, perRound = 1500, 30
	var good, busy, other atomic.Uint64
	var otherErr atomic.Value
	command := bytes.Repeat([]byte{'x'}, overloadCommandBytes)
	term := statusOf(t, g).Term
	began := time.Now()
	for i := range rounds {
		time.Sleep(time.Until(began.Add(time.Duration(i) * 10 * time.Millisecond)))
		for range perRound {
			g.Submit(afloat.Request{Command: command}, func(_ afloat.Result, err error) {
				switch {
				case err == nil:
					good.Add(1)
				case errors.Is(err, afloat.ErrBusy) && !errors.Is(err, afloat.ErrUnknown):
					busy.Add(1)
				default:
					other.Add(1)
					otherErr.Store(err.Error())
				}
			})
		}
	}
	// The read's wait is counted in commands, so that a busy machine cannot lengthen it.
	before, ended := good.Load(), time.Now()
	answer, err := g.Read(t.Context(), nil)
	check(t, err)
	took := time.Since(ended)
	ahead := int64(binary.BigEndian.Uint64(answer)) - int64(before)
	c.Eventually("every write is answered", func() bool { return good.Load()+busy.Load()+other.Load() == rounds*perRound })
	t.Logf("%d done and %d refused, with %d elections; then a read took %v, behind %d commands",
		good.Load(), busy.Load(), statusOf(t, g).Term-term, took, ahead)
	switch {
	case other.Load() > 0:
		t.Errorf("%d writes were neither done nor refused; one ended with: %v", other.Load(), otherErr.Load())
	case busy.Load() == 0 || good.Load() == 0:
		t.Error("some writes should be done, and some refused")
	case time.Duration(ahead)*overloadCommandTime > time.Second:
		t.Errorf("the first read waited for %d commands, which is more than a second's worth", ahead)
	default:
		wantCount(t, g, good.Load())
	}
}

// Otherwise an overload would begin with a burst that no such link or disk allows.
func TestTheMeterSavesUpNothingWhileItIsHardlyUsed(t *testing.T) {
	t.Parallel()
	var m meter
	for range 25 {
		m.pass(1)
		time.Sleep(30 * time.Millisecond)
	}
	began := time.Now()
	if m.pass(450 * overloadCommandBytes); time.Since(began) < 450*time.Millisecond {
		t.Fatalf("the bytes of half a second passed in %v", time.Since(began))
	}
}

// Each group has a shard to itself. Its write waits on the link for those of the others, and may time out.
func TestOverloadOfALinkThatManyShardsShareCausesNoElection(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("the overload lasts for 20 s; set AFLOAT_LONG=1")
	}
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const groups = 4
		limited := limitedBy("network")
		c := startCluster(t, 3, with(limited, func(c *afloat.Config) { limited.Configure(c); c.Shards = groups }))
		terms := map[*afloat.Group]uint64{}
		for id := afloat.GroupID(1); id <= groups; id++ {
			c.Create(id, "tally")
			check(t, c.Lead(id, func(ctx context.Context, g *afloat.Group) error { return g.Transfer(ctx, 1) }))
			terms[c.Host(1).Group(id)] = statusOf(t, c.Host(1).Group(id)).Term
		}
		command := make([]byte, 900<<10)
		rand.Read(command) // so that it is not compressed
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var writers sync.WaitGroup
		for g := range terms {
			for range 2 {
				writers.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
						_, _ = g.Propose(ctx, command)
					}
				})
			}
		}
		writers.Wait()
		for g, term := range terms {
			if now := statusOf(t, g).Term; now != term {
				t.Errorf("a group has gone from term %d to %d", term, now)
			}
		}
	})
}
