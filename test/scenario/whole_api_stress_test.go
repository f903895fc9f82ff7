package scenario

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/status"
)

// This file drives the whole public API at random, while hosts stop, lose their disks and are cut off, and while
// state machines fail. Every state is a chain of hashes, so each answer can be checked against one shared history.
// It runs only if AFLOAT_STRESS gives a duration, such as 60s. AFLOAT_STRESS_SEED repeats the choices, though not the timing.

type chainState struct{ count, hash uint64 }

func (s chainState) bytes() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.count), s.hash)
}

func chainStateOf(b []byte) chainState {
	return chainState{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])}
}

// chainHistory is what all replicas of one group must agree on.
type chainHistory struct {
	id   afloat.GroupID
	kind string
	// seen is the highest count that any caller has been told of.
	seen  atomic.Uint64
	ended atomic.Bool

	mu     sync.Mutex
	hashes []uint64
	ranAt  map[uint64]uint64
	denied map[uint64]string
	// While rewritten is set, a forced recovery may replace any write after the first kept.
	rewritten bool
	kept      uint64
}

type chainFile struct {
	state chainState
	stamp afloat.Stamp
}

// chainDisk is a state machine's own file, with what a power cut would leave of it.
type chainDisk struct {
	written, durable, old chainFile
	open                  int
}

type chainWorld struct {
	t         *testing.T
	c         *afloattest.Cluster
	ops       atomic.Uint64
	faults    atomic.Bool
	mayDamage atomic.Bool
	pending   atomic.Int64 // callbacks that are still owed
	captures  atomic.Int64 // snapshots whose writers have not been called
	machines  atomic.Int64
	errors    atomic.Int64
	tls       map[afloat.HostID]*tls.Config

	mu     sync.Mutex
	groups []*chainHistory
	disks  map[[2]uint64]*chainDisk
	conns  []net.Conn
	counts map[string]int
}

func (w *chainWorld) fail(format string, args ...any) {
	if w.errors.Add(1) < 20 {
		w.t.Errorf(time.Now().Format("15:04:05.000 ")+format, args...)
	}
}

func (w *chainWorld) count(what string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.counts[what]++
}

func (w *chainWorld) history(id afloat.GroupID) *chainHistory {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.groups[id-1]
}

func (w *chainWorld) pick() *chainHistory {
	w.mu.Lock()
	defer w.mu.Unlock()
	for {
		if h := w.groups[rand.N(len(w.groups))]; !h.ended.Load() || rand.N(50) == 0 {
			return h
		}
	}
}

func (w *chainWorld) oneIn(n int) bool { return w.faults.Load() && rand.N(n) == 0 }

type chainMachine struct {
	w          *chainWorld
	h          *chainHistory
	host       afloat.HostID
	disk       *chainDisk
	concurrent bool

	calls, queries atomic.Int32
	closed, failed atomic.Bool
	lastIndex      uint64

	mu sync.RWMutex
	chainFile
}

func (m *chainMachine) enter(call string, alone bool) func() {
	if m.closed.Load() {
		m.w.fail("host %d group %d: %s after Close", m.host, m.h.id, call)
	}
	if m.calls.Add(1) != 1 || (alone || !m.concurrent) && m.queries.Load() != 0 {
		m.w.fail("host %d group %d: %s overlaps another call", m.host, m.h.id, call)
	}
	if m.w.oneIn(300) {
		time.Sleep(rand.N(300 * time.Millisecond))
	}
	return func() { m.calls.Add(-1) }
}

// mayFail leaves the memory spoiled, as a failed call may.
func (m *chainMachine) mayFail(call string, n int) error {
	if !m.w.oneIn(n) {
		return nil
	}
	m.w.count("failed " + call)
	m.failed.Store(true)
	m.mu.Lock()
	m.state.hash++
	m.mu.Unlock()
	if m.host == 5 && rand.N(2) == 0 && m.w.mayDamage.Load() {
		return fmt.Errorf("planned: %w", afloat.ErrStateDamaged)
	}
	if rand.N(2) == 0 {
		panic("planned")
	}
	return errors.New("planned")
}

func (m *chainMachine) save(durably bool) {
	if m.disk != nil {
		m.w.mu.Lock()
		defer m.w.mu.Unlock()
		if m.disk.written = m.chainFile; durably {
			if m.disk.durable = m.chainFile; rand.N(30) == 0 {
				m.disk.old = m.chainFile
			}
		}
	}
}

func (m *chainMachine) Apply(batch []*afloat.Command) error {
	defer m.enter("Apply", false)()
	if len(batch) == 0 || m.failed.Load() {
		m.w.fail("host %d group %d: Apply of %d commands, after a failure: %v", m.host, m.h.id, len(batch), m.failed.Load())
	}
	for _, c := range batch {
		if err := m.mayFail("Apply", 8000); err != nil {
			return err
		}
		body := c.Data[:len(c.Data)-4]
		op := binary.BigEndian.Uint64(body)
		if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(c.Data[len(body):]) || c.Index <= m.lastIndex {
			m.w.fail("host %d group %d: entry %d is garbled, or follows %d", m.host, m.h.id, c.Index, m.lastIndex)
		}
		m.lastIndex = c.Index
		m.mu.Lock()
		m.state, m.stamp = chainState{m.state.count + 1, (m.state.hash ^ op) * 0x9e3779b97f4a7c15}, c.Stamp
		s := m.state
		h := m.h
		h.mu.Lock()
		if !h.rewritten || s.count <= h.kept {
			m.check(op, s)
		}
		h.mu.Unlock()
		m.mu.Unlock()
		c.Result = binary.BigEndian.AppendUint64(s.bytes(), op)
		if op%97 == 0 {
			c.Result = append(c.Result, make([]byte, 200<<10)...)
		}
	}
	m.save(false)
	return nil
}

// check needs the history's lock. A hash of 0 is one that a forced recovery has made unknown.
func (m *chainMachine) check(op uint64, s chainState) {
	h := m.h
	if s.count > uint64(len(h.hashes)) {
		h.hashes = append(h.hashes, s.hash)
	}
	if s.count > uint64(len(h.hashes)) || h.hashes[s.count-1] != s.hash && h.hashes[s.count-1] != 0 {
		m.w.fail("host %d group %d (%s): the replicas differ at write %d", m.host, h.id, h.kind, s.count)
	}
	if at, ran := h.ranAt[op]; ran && at != s.count {
		m.w.fail("group %d: op %d ran as writes %d and %d", h.id, op, at, s.count)
	}
	if why, denied := h.denied[op]; denied {
		m.w.fail("group %d: op %d ran after %q", h.id, op, why)
	}
	h.ranAt[op] = s.count
}

func (m *chainMachine) Query(_ context.Context, q []byte) ([]byte, error) {
	m.queries.Add(1)
	defer m.queries.Add(-1)
	if m.closed.Load() || !m.concurrent && m.calls.Load() != 0 {
		m.w.fail("host %d group %d: Query beside another call, or after Close", m.host, m.h.id)
	}
	if m.w.oneIn(300) {
		time.Sleep(rand.N(100 * time.Millisecond))
	}
	if m.w.oneIn(8000) {
		panic("planned")
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	return append(m.state.bytes(), q...), nil
}

func (m *chainMachine) Snapshot(afloat.Point) func(io.Writer) error {
	defer m.enter("Snapshot", false)()
	if m.failed.Load() {
		m.w.fail("host %d group %d: Snapshot after a failure", m.host, m.h.id)
	}
	m.mu.RLock()
	s := m.state
	m.mu.RUnlock()
	m.w.captures.Add(1)
	var called atomic.Bool
	return func(to io.Writer) error {
		if m.w.captures.Add(-1); called.Swap(true) || m.closed.Load() {
			m.w.fail("host %d group %d: a snapshot is written twice, or after Close", m.host, m.h.id)
		}
		if m.w.oneIn(20) {
			time.Sleep(rand.N(300 * time.Millisecond))
		}
		if m.w.oneIn(30) {
			return errors.New("planned")
		}
		padding := 0
		if s.hash%8 == 0 {
			padding = 1200 << 10
		}
		_, err := to.Write(append(s.bytes(), make([]byte, padding)...))
		return err
	}
}

func (m *chainMachine) Restore(at afloat.Point, r io.Reader) error {
	defer m.enter("Restore", true)()
	b, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	if err := m.mayFail("Restore", 20); err != nil {
		return err
	}
	m.mu.Lock()
	m.chainFile, m.lastIndex = chainFile{chainStateOf(b), at.Stamp}, at.Index
	m.mu.Unlock()
	m.save(true)
	return nil
}

var chainKinds = []string{"memory", "memory-concurrent", "disk", "disk-concurrent", "cache"}

func (w *chainWorld) kinds(host afloat.HostID, level uint16) (kinds []afloat.Kind) {
	diskOf := func(g afloat.GroupID) *chainDisk {
		key := [2]uint64{uint64(host), uint64(g)}
		if w.disks[key] == nil {
			w.disks[key] = &chainDisk{}
		}
		return w.disks[key]
	}
	for _, name := range chainKinds {
		k := afloat.Kind{Name: name, Level: level, ConcurrentQueries: strings.HasSuffix(name, "concurrent")}
		open := func(g afloat.GroupID) *chainMachine {
			w.machines.Add(1)
			return &chainMachine{w: w, h: w.history(g), host: host, concurrent: k.ConcurrentQueries}
		}
		k.Close = func(sm afloat.StateMachine, removed bool) {
			m := sm.(*chainMachine)
			defer m.enter("Close", true)()
			m.closed.Store(true)
			w.machines.Add(-1)
			w.mu.Lock()
			defer w.mu.Unlock()
			if m.disk != nil {
				if m.disk.open--; removed {
					m.disk.written, m.disk.durable = chainFile{}, chainFile{}
				}
			}
		}
		if strings.HasPrefix(name, "memory") {
			k.New = func(g afloat.GroupID) afloat.StateMachine { return open(g) }
			kinds = append(kinds, k)
			continue
		}
		k.Open = func(g afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
			if w.oneIn(20) && w.history(g).seen.Load() > 0 {
				return nil, afloat.Stamp{}, errors.New("planned")
			}
			m := open(g)
			w.mu.Lock()
			defer w.mu.Unlock()
			m.disk = diskOf(g)
			if m.disk.open++; m.disk.open != 1 {
				w.fail("host %d group %d: the files are opened twice", host, g)
			}
			m.chainFile = m.disk.written
			return m, m.stamp, nil
		}
		k.SetAside = func(g afloat.GroupID) error {
			w.mu.Lock()
			defer w.mu.Unlock()
			d := diskOf(g)
			if d.open != 0 {
				w.fail("host %d group %d: open files are set aside", host, g)
			}
			w.counts["set aside"]++
			d.written, d.durable = chainFile{}, chainFile{}
			return nil
		}
		if name != "cache" {
			k.Sync = func(sm afloat.StateMachine, at afloat.Point) (afloat.Stamp, error) {
				m := sm.(*chainMachine)
				defer m.enter("Sync", false)()
				if err := m.mayFail("Sync", 200); err != nil {
					return afloat.Stamp{}, err
				}
				if rand.N(2) == 0 {
					m.stamp = at.Stamp
				}
				m.save(true)
				return m.stamp, nil
			}
		}
		kinds = append(kinds, k)
	}
	return kinds
}

func (w *chainWorld) build(old bool) afloattest.Build {
	return afloattest.Build{Configure: func(c *afloat.Config) {
		c.Release, c.Kinds = afloat.V2(flat.Driver(), pebble.Driver()), w.kinds(c.ID, 2)
		if old {
			c.Release, c.Kinds = afloat.V1(flat.Driver()), w.kinds(c.ID, 1)
		}
		c.ElectionTimeout, c.RequestTimeout = 300*time.Millisecond, 1500*time.Millisecond
		c.KeepLogBytes, c.Shards = 64<<10, 1+rand.N(3)
		c.MaxPendingBytes = []int{1 << 20, 64 << 20}[rand.N(2)]
		c.Logger = slog.New(slog.DiscardHandler)
		if os.Getenv("AFLOAT_STRESS_LOG") != "" {
			c.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
		}
		c.TLS, c.FS = w.tls[c.ID], unsteadyDisk{disk.OS(), w}
		host := c.ID
		c.Events.Stopped = func(g afloat.GroupID, cause error) {
			if cause != nil && !strings.Contains(cause.Error(), "planned") && !strings.Contains(cause.Error(), "has lost state") && !w.history(g).isRewritten() {
				w.fail("host %d group %d has stopped: %v", host, g, cause)
			}
		}
		dial := c.Dial
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			if err == nil {
				w.mu.Lock()
				w.conns = append(w.conns[max(0, len(w.conns)-60):], conn)
				w.mu.Unlock()
			}
			return conn, err
		}
	}}
}

func (h *chainHistory) isRewritten() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.rewritten
}

// unsteadyDisk takes its time over some syncs, so that state machines get ahead of their stores.
type unsteadyDisk struct {
	disk.FS
	w *chainWorld
}

type unsteadyFile struct {
	disk.File
	w *chainWorld
}

func (d unsteadyDisk) Create(path string) (disk.File, error) { return d.wrap(d.FS.Create(path)) }
func (d unsteadyDisk) Edit(path string) (disk.File, error)   { return d.wrap(d.FS.Edit(path)) }

func (d unsteadyDisk) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return unsteadyFile{f, d.w}, nil
}

func (f unsteadyFile) Sync() error {
	if f.w.oneIn(200) {
		time.Sleep(rand.N(300 * time.Millisecond))
	}
	return f.File.Sync()
}

func (w *chainWorld) eachDisk(host afloat.HostID, f func(*chainDisk)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for key, d := range w.disks {
		if key[0] == uint64(host) {
			f(d)
		}
	}
}

// startChainWorld founds one group of each kind on the old release. Odd seeds use TLS.
func startChainWorld(t *testing.T, everywhere bool) (w *chainWorld, choose *rand.Rand, length time.Duration) {
	length, err := time.ParseDuration(os.Getenv("AFLOAT_STRESS"))
	if err != nil {
		t.Skip("set AFLOAT_STRESS to a duration")
	}
	seed, err := strconv.ParseUint(os.Getenv("AFLOAT_STRESS_SEED"), 10, 64)
	if err != nil {
		seed = rand.Uint64()
	}
	t.Log("seed", seed)
	w = &chainWorld{t: t, disks: map[[2]uint64]*chainDisk{}, counts: map[string]int{}, tls: map[afloat.HostID]*tls.Config{}}
	authority, err := certs.OpenAuthority(t.TempDir(), "afloat")
	check(t, err)
	for id := afloat.HostID(1); id <= 5 && seed%2 == 1; id++ {
		dir := t.TempDir()
		check(t, authority.Issue(dir, certs.Request{Role: certs.Host, Host: id}))
		credential, err := certs.Load(dir)
		check(t, err)
		w.tls[id] = credential.PeerConfig()
	}
	w.c = afloattest.Start(t, 5, w.build(true))
	for range chainKinds {
		h, founders := w.newGroup()
		if everywhere {
			founders = w.c.IDs()
		}
		w.c.Create(h.id, h.kind, founders...)
	}
	return w, rand.New(rand.NewPCG(seed, 0)), length
}

func (w *chainWorld) anyHost() *afloat.Host { return w.c.Host(afloat.HostID(1 + rand.N(5))) }

// call gives f a context of a random length, and notes if f outlasts that by far.
func (w *chainWorld) call(what string, f func(context.Context)) {
	limit := []time.Duration{0, rand.N(3 * time.Millisecond), rand.N(200 * time.Millisecond), 2 * time.Second, 2 * time.Second, 2 * time.Second}[rand.N(6)]
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var returned atomic.Bool
	late := time.AfterFunc(limit+10*time.Second, func() {
		if time.Sleep(5 * time.Second); !returned.Load() { // in two steps, since the whole process may have been stalled
			w.fail("%s has outlasted its context by 15 s", what)
		}
	})
	defer late.Stop()
	f(ctx)
	returned.Store(true)
}

func raiseTo(n *atomic.Uint64, to uint64) {
	for old := n.Load(); old < to && !n.CompareAndSwap(old, to); old = n.Load() {
	}
}

func (w *chainWorld) checkState(h *chainHistory, what string, s chainState, least uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.count < least {
		w.fail("group %d: %s gave %d after %d was seen", h.id, what, s.count, least)
	}
	if s.count > uint64(len(h.hashes)) || s.count > 0 && h.hashes[s.count-1] != s.hash && h.hashes[s.count-1] != 0 || s.count == 0 && s.hash != 0 {
		w.fail("group %d (%s): %s gave a state that never was: %v", h.id, h.kind, what, s)
	}
}

func (w *chainWorld) checkWrite(h *chainHistory, what string, op, least uint64, res afloat.Result, err error) {
	denied, unknown, lost := errors.Is(err, afloat.ErrNotApplied), errors.Is(err, afloat.ErrUnknown), errors.Is(err, afloat.ErrResultLost)
	h.mu.Lock()
	_, ran := h.ranAt[op]
	if denied {
		h.denied[op] = what + ": " + err.Error()
	}
	h.mu.Unlock()
	switch {
	case err == nil && (len(res.Data) < 24 || binary.BigEndian.Uint64(res.Data[16:]) != op || !ran):
		w.fail("group %d: %s of op %d got another's result: %.24x", h.id, what, op, res.Data)
	case err == nil:
		s := chainStateOf(res.Data)
		w.checkState(h, what, s, least+1)
		raiseTo(&h.seen, s.count)
		w.count("written")
	case denied && (ran || unknown || lost), lost && !ran && !h.ended.Load(), !denied && !unknown && !lost, errors.Is(err, afloat.ErrIDReused), errors.Is(err, afloat.ErrInvalid):
		w.fail("group %d: %s of op %d, which has run: %v, said: %v", h.id, what, op, ran, err)
	case denied:
		w.count("not applied")
	case lost:
		w.count("result lost")
	default:
		w.count("unknown")
	}
}

func (w *chainWorld) request() (uint64, afloat.Request) {
	op, size := w.ops.Add(1), rand.N(200)
	if rand.N(40) == 0 {
		size = rand.N(100 << 10)
	}
	body := append(binary.BigEndian.AppendUint64(nil, op), bytes.Repeat([]byte{byte(op)}, size)...)
	return op, afloat.Request{
		Command:  binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)),
		Compress: rand.N(20) == 0, Frees: rand.N(10) == 0, Level: []uint16{0, 1, 2}[rand.N(21)/10],
	}
}

func (w *chainWorld) client(sessions map[*afloat.Group]*afloat.Session) {
	h := w.pick()
	g, least := w.anyHost().Group(h.id), h.seen.Load()
	if sessions[g] == nil || rand.N(10) == 0 {
		sessions[g] = g.NewSession()
	}
	op, req := w.request()
	token := binary.BigEndian.AppendUint64(nil, op)
	checkRead := func(what string, data []byte, err error, least uint64) {
		if err != nil {
			return
		}
		if len(data) != 24 || binary.BigEndian.Uint64(data[16:]) != op {
			w.fail("group %d: %s got another's answer", h.id, what)
			return
		}
		w.count(what)
		if w.checkState(h, what, chainStateOf(data), least); what != "Peek" {
			raiseTo(&h.seen, chainStateOf(data).count)
		}
	}
	once := func(f func(afloat.Result, error)) func(afloat.Result, error) {
		w.pending.Add(1)
		var called atomic.Bool
		return func(res afloat.Result, err error) {
			if w.pending.Add(-1); called.Swap(true) {
				w.fail("a callback was called twice")
			}
			f(res, err)
		}
	}
	w.call("a request", func(ctx context.Context) {
		switch rand.N(9) {
		case 0, 1:
			res, err := g.Do(ctx, req)
			clear(req.Command)
			w.checkWrite(h, "Do", op, least, res, err)
		case 2:
			res, err := sessions[g].Do(ctx, req)
			clear(req.Command)
			w.checkWrite(h, "Session.Do", op, least, res, err)
		case 3:
			prepared, err := sessions[g].Prepare(ctx, req)
			for i := 0; err == nil && i < 3; i++ {
				w.anyHost().Group(h.id).Submit(prepared, once(func(res afloat.Result, err error) { w.checkWrite(h, "a prepared Submit", op, least, res, err) }))
				res, err := w.anyHost().Group(h.id).Do(ctx, prepared)
				w.checkWrite(h, "a prepared Do", op, least, res, err)
			}
			sessions[g].Release(prepared.ID)
		case 4:
			for range rand.N(12) {
				op, req := w.request()
				g.Submit(req, once(func(res afloat.Result, err error) { w.checkWrite(h, "Submit", op, least, res, err) }))
				clear(req.Command)
			}
		case 5, 6:
			data, err := g.Read(ctx, token)
			clear(token)
			checkRead("Read", data, err, least)
		case 7:
			g.SubmitRead(token, once(func(res afloat.Result, err error) { checkRead("SubmitRead", res.Data, err, least) }))
		case 8:
			res, err := g.Peek(ctx, token)
			checkRead("Peek", res.Data, err, 0)
		}
	})
	time.Sleep(rand.N(4 * time.Millisecond))
}

func (w *chainWorld) newGroup() (*chainHistory, []afloat.HostID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := len(w.groups)
	h := &chainHistory{id: afloat.GroupID(n + 1), kind: chainKinds[n%len(chainKinds)], ranAt: map[uint64]uint64{}, denied: map[uint64]string{}}
	w.groups = append(w.groups, h)
	hosts := w.c.IDs()
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return h, hosts[:3+rand.N(3)]
}

// operator makes one of the calls that are not requests. mayCommit says whether levels may rise and backends switch.
func (w *chainWorld) operator(mayCommit bool, members *sync.Mutex) {
	h, host, other := w.pick(), w.anyHost(), w.anyHost().ID()
	g := host.Group(h.id)
	if leader := g.Leader(); leader != 0 && rand.N(2) == 0 {
		host = w.c.Host(leader)
		g = host.Group(h.id)
	}
	w.call("an operator's call", func(ctx context.Context) {
		note := func(what string, err error) {
			if err == nil {
				w.count(what)
			}
		}
		switch rand.N(16) {
		case 0, 1:
			note("Transfer", g.Transfer(ctx, other*afloat.HostID(rand.N(2))))
		case 2, 3:
			note("AddVoter", g.AddVoter(ctx, other, fmt.Sprint("host-", other)))
		case 4:
			// Only hosts 4 and 5 leave, and only full groups, so that three voters always remain.
			if !members.TryLock() {
				return
			}
			defer members.Unlock()
			st, err := g.Status(ctx)
			if staying := slices.DeleteFunc(st.Members, func(m afloat.MemberStatus) bool { return m.Role != status.Voter || m.Host > 3 }); err != nil || len(staying) < 3 {
				return
			}
			leaving := [][]afloat.HostID{{4}, {5}, {4, 5}}[rand.N(3)]
			note("Change", g.Change(ctx, []afloat.Change{{Remove: leaving}, {Demote: leaving}}[rand.N(2)]))
		case 5:
			note("Snapshot", g.Snapshot(ctx))
		case 6:
			index, err := g.StartChecksum(ctx)
			var first []byte
			for _, id := range w.c.IDs() {
				if sum, sumErr := w.c.Host(id).Group(h.id).Checksum(ctx, index); err == nil && sumErr == nil {
					if first != nil && !bytes.Equal(first, sum) {
						w.fail("group %d: the checksums at %d differ", h.id, index)
					}
					first = sum
					w.count("Checksum")
				}
			}
		case 7:
			_, err := host.Status(ctx)
			_, groupsErr := host.Groups(ctx)
			note("Status", errors.Join(err, groupsErr))
		case 8:
			_, err := g.ConfirmLeadership(ctx, rand.N(20*time.Millisecond))
			note("ConfirmLeadership", err)
		case 9:
			note("Drain", host.Drain(ctx))
			_ = host.Undrain(context.Background())
		case 10:
			note("SnapshotLongLogs", host.SnapshotLongLogs(ctx))
		case 11:
			if mayCommit {
				note("Upgrade", g.Upgrade(ctx, afloat.Level{Protocol: 1 + uint16(rand.N(2)), App: 1 + uint16(rand.N(2))}))
			}
		case 12:
			if mayCommit && rand.N(4) == 0 {
				note("Migrate", host.Storage().Migrate([]string{"flat", "pebble"}[rand.N(2)], ""))
			}
		case 13:
			if rand.N(4) == 0 {
				h, founders := w.newGroup()
				_, err := w.c.Host(founders[0]).Create(ctx, h.id, h.kind, founders...)
				if note("Create", err); err != nil {
					h.ended.Store(true)
				}
			}
		case 14:
			if h.id > afloat.GroupID(len(chainKinds)) {
				h.ended.Store(true)
				note("Dissolve", g.Dissolve(ctx))
			}
		case 15:
			note("Accept", host.Accept(ctx))
		}
	})
	time.Sleep(rand.N(60 * time.Millisecond))
}

func (w *chainWorld) backUp() {
	var backup bytes.Buffer
	late := time.AfterFunc(90*time.Second, func() { w.fail("a backup hangs") })
	defer late.Stop()
	if err := w.anyHost().Storage().BackupWith(&backup, nil); err == nil || errors.Is(err, afloat.ErrPartialBackup) {
		dir, _ := os.MkdirTemp("", "import")
		defer os.RemoveAll(dir)
		if err := afloat.ImportStore(afloat.Config{ID: 1, Dir: dir, RuntimeDir: dir}, "", &backup); err != nil {
			w.fail("a backup cannot be imported: %v", err)
		}
		w.count("Backup")
	}
	time.Sleep(rand.N(2 * time.Second))
}

func TestTheWholeAPIGivesRightAnswersUnderRandomFaults(t *testing.T) {
	goroutines := runtime.NumGoroutine()
	w, choose, length := startChainWorld(t, false)
	c := w.c
	w.mayDamage.Store(true)
	var stopping, mayCommit atomic.Bool
	var running sync.WaitGroup
	var members sync.Mutex
	repeat := func(n int, newStep func() func()) {
		for range n {
			running.Go(func() {
				for step := newStep(); !stopping.Load(); {
					step()
				}
			})
		}
	}
	defer running.Wait()
	defer stopping.Store(true)
	w.faults.Store(true)
	repeat(24, func() func() {
		sessions := map[*afloat.Group]*afloat.Session{}
		return func() { w.client(sessions) }
	})
	repeat(3, func() func() { return func() { w.operator(mayCommit.Load(), &members) } })
	repeat(1, func() func() { return w.backUp })

	// settled reports whether every replica of the lasting groups is healthy, so that another disk may be lost.
	settled := func() bool {
		for id := range afloat.GroupID(len(chainKinds)) {
			leader := w.anyHost().Group(id + 1).Leader()
			if leader == 0 {
				return false
			}
			st, err := c.Host(leader).Group(id + 1).Status(t.Context())
			if err != nil || st.Leader != leader || slices.ContainsFunc(st.Members, func(m afloat.MemberStatus) bool { return !m.Healthy }) {
				return false
			}
		}
		return true
	}
	for began := time.Now(); time.Since(began) < length && !t.Failed(); time.Sleep(time.Duration(choose.Int64N(int64(time.Second)))) {
		mayCommit.Store(time.Since(began) > length/2)
		id := afloat.HostID(1 + choose.IntN(5))
		switch step := choose.IntN(10); step {
		case 0, 1, 2, 3, 4:
			loses := false
			for wait := time.Now(); step >= 2 && !loses && time.Since(wait) < 2*time.Second; time.Sleep(20 * time.Millisecond) {
				loses = settled()
			}
			host := c.Host(id)
			go host.Close()
			c.Kill(id)
			w.count("restart")
			switch {
			case loses && step == 2:
				c.Reboot(id)
				w.eachDisk(id, func(d *chainDisk) { d.written = d.durable })
				w.count("reboot")
			case loses && step == 3:
				c.Wipe(id)
				w.count("lost store")
			case loses && step == 4:
				w.eachDisk(id, func(d *chainDisk) { d.written, d.durable = d.old, d.old })
				w.count("old files")
			}
			time.Sleep(time.Duration(choose.Int64N(int64(500 * time.Millisecond))))
			check(t, c.Start(id, w.build(!mayCommit.Load() && choose.IntN(2) == 0)))
			c.Accept(id)
			for wait := time.Now(); loses && !settled() && time.Since(wait) < 5*time.Second; {
				time.Sleep(50 * time.Millisecond)
			}
		case 7:
			w.count("all restarted")
			for _, id := range c.IDs() {
				c.Kill(id)
				w.eachDisk(id, func(d *chainDisk) { d.written = []chainFile{d.written, d.durable}[choose.IntN(2)] })
			}
			for _, id := range c.IDs() {
				check(t, c.Start(id, w.build(!mayCommit.Load() && choose.IntN(2) == 0)))
			}
		case 5, 6:
			c.Isolate(id, afloat.HostID(1+choose.IntN(5)))
			time.Sleep(time.Duration(choose.Int64N(int64(1500 * time.Millisecond))))
			c.Heal()
		default:
			w.mu.Lock()
			conns := slices.Clone(w.conns)
			w.mu.Unlock()
			for _, conn := range conns {
				if choose.IntN(3) == 0 {
					_ = conn.Close()
				}
			}
		}
	}
	stopping.Store(true)
	w.faults.Store(false)
	running.Wait()

	for id := range afloat.GroupID(len(chainKinds)) {
		h := w.history(id + 1)
		c.Eventually(fmt.Sprintf("group %d takes a write", h.id), func() bool {
			op, req := w.request()
			res, err := w.anyHost().Group(h.id).Do(t.Context(), req)
			w.checkWrite(h, "the last Do", op, 0, res, err)
			return err == nil
		})
		for _, m := range statusOf(t, c.Leader(h.id)).Members {
			c.Eventually(fmt.Sprintf("host %d reads group %d", m.Host, h.id), func() bool {
				least := h.seen.Load()
				data, err := c.Host(m.Host).Group(h.id).Read(t.Context(), nil)
				if err == nil {
					w.checkState(h, "the last Read", chainStateOf(data), least)
				}
				st, _ := c.Leader(h.id).Status(t.Context())
				return err == nil || !slices.ContainsFunc(st.Members, func(now afloat.MemberStatus) bool { return now.Host == m.Host && !now.Parked })
			})
		}
	}
	for _, id := range c.IDs() {
		c.Kill(id)
	}
	for wait := time.Now(); runtime.NumGoroutine() > goroutines+2 && time.Since(wait) < 10*time.Second; {
		time.Sleep(50 * time.Millisecond)
	}
	if n := runtime.NumGoroutine(); n > goroutines+2 {
		stacks := make([]byte, 1<<16)
		t.Errorf("%d goroutines are left:\n%s", n-goroutines, stacks[:runtime.Stack(stacks, true)])
	}
	if w.pending.Load() != 0 || w.captures.Load() != 0 || w.machines.Load() != 0 {
		t.Errorf("after Close, %d callbacks are owed, %d captures were never written, and %d machines are open", w.pending.Load(), w.captures.Load(), w.machines.Load())
	}
	t.Log(w.counts)
}

// Each round takes backups under load, and then either restores them as docs/operating/host-backups.md says, or loses three stores.
// The state machines' files stay where they are. Hosts restart in the middle of the recoveries.
func TestGroupsThatAreRestoredAgainAndAgainKeepWhatTheirBackupsHold(t *testing.T) {
	w, choose, length := startChainWorld(t, true)
	c := w.c
	for began := time.Now(); time.Since(began) < length && !t.Failed(); {
		var stopping atomic.Bool
		var running sync.WaitGroup
		w.faults.Store(true)
		for range 8 {
			running.Go(func() {
				for sessions := map[*afloat.Group]*afloat.Session{}; !stopping.Load(); {
					w.client(sessions)
				}
			})
		}
		time.Sleep(time.Duration(choose.Int64N(int64(time.Second))))
		kept, backups, whole := map[*chainHistory]uint64{}, map[afloat.HostID]*bytes.Buffer{}, true
		var groups []afloat.GroupID
		for _, h := range w.groups {
			kept[h], groups = h.seen.Load(), append(groups, h.id)
		}
		for _, id := range c.IDs() {
			backups[id] = new(bytes.Buffer)
			whole = c.Host(id).Storage().BackupWith(backups[id], groups) == nil && whole
		}
		time.Sleep(time.Duration(choose.Int64N(int64(time.Second))))
		for _, id := range c.IDs() {
			c.Kill(id)
		}
		stopping.Store(true)
		running.Wait()
		restores := whole && choose.IntN(3) > 0
		for _, h := range w.groups {
			if h.rewritten, h.kept = true, 0; restores {
				h.kept = kept[h]
			}
		}
		w.count(fmt.Sprint("restored from backups: ", restores))
		for i, n := range choose.Perm(5) {
			id := afloat.HostID(n + 1)
			if restores || i < 3 {
				c.Wipe(id)
				c.Reboot(id)
			}
			if restores {
				check(t, importIntoItsCluster(afloat.Config{ID: id, Dir: c.Dir(id), RuntimeDir: t.TempDir()}, "", backups[id]))
			}
			w.eachDisk(id, func(d *chainDisk) { d.written = []chainFile{d.written, d.durable}[choose.IntN(2)] })
			check(t, c.Start(id, w.build(choose.IntN(2) == 0)))
			c.Accept(id)
		}

		restart := time.Now().Add(time.Duration(choose.Int64N(int64(2 * time.Second))))
		for _, h := range w.groups {
			running.Go(func() { w.recoverAndRegrow(h) })
		}
		time.Sleep(time.Until(restart))
		id := afloat.HostID(1 + choose.IntN(5))
		c.Kill(id)
		check(t, c.Start(id, w.build(false)))
		running.Wait()
		w.faults.Store(false)
		for _, h := range w.groups {
			if t.Failed() {
				break
			}
			c.WaitHealthy(h.id, c.IDs()...)
			var first []byte
			for _, id := range c.IDs() {
				c.Eventually(fmt.Sprintf("host %d reads group %d", id, h.id), func() bool {
					data, err := c.Host(id).Group(h.id).Read(t.Context(), nil)
					if err == nil && first != nil && !bytes.Equal(first, data) {
						w.fail("group %d (%s): host %d reads %v, and host 1 %v", h.id, h.kind, id, chainStateOf(data), chainStateOf(first))
					} else if err == nil {
						first = data
					}
					return err == nil
				})
			}
			s := chainStateOf(first)
			if s.count < h.kept {
				w.fail("group %d (%s): %d writes were acknowledged before the backups, and %d are restored", h.id, h.kind, h.kept, s.count)
			}
			h.mu.Lock()
			h.hashes, h.ranAt, h.denied, h.rewritten = make([]uint64, s.count), map[uint64]uint64{}, map[uint64]string{}, false
			if h.seen.Store(s.count); s.count > 0 {
				h.hashes[s.count-1] = s.hash
			}
			h.mu.Unlock()
		}
	}
	t.Log(w.counts)
}

// recoverAndRegrow tries one host after another, and stays with the first on which a recovery may have begun.
func (w *chainWorld) recoverAndRegrow(h *chainHistory) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	id, err := afloat.HostID(1), error(nil)
	for begun := false; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		g := w.c.Host(id).Group(h.id)
		if st, _ := g.Status(ctx); len(st.Members) == 1 && st.Leader == id {
			break
		}
		err = g.Recover(ctx)
		if begun = begun || err == nil || errors.Is(err, afloat.ErrUnknown); !begun {
			id = id%5 + 1
		}
	}
	for _, other := range w.c.IDs() {
		for ctx.Err() == nil {
			if err = w.c.Host(id).Group(h.id).AddVoter(ctx, other, fmt.Sprint("host-", other)); err == nil {
				break
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	if ctx.Err() != nil {
		w.fail("group %d (%s) is not back after a minute, on host %d: %v", h.id, h.kind, id, err)
		for _, id := range w.c.IDs() {
			st, err := w.c.Host(id).Group(h.id).Status(context.Background())
			w.t.Logf("host %d: %+v %v", id, st, err)
		}
	}
}
