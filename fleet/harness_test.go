package fleet

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// counter adds one for every command.
type counter struct{ n uint64 }

func (c *counter) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		c.n++
		cmd.Result = binary.BigEndian.AppendUint64(nil, c.n)
	}
	return nil
}

func (c *counter) Query(context.Context, []byte) ([]byte, error) {
	return binary.BigEndian.AppendUint64(nil, c.n), nil
}
func (c *counter) Restore(_ afloat.Point, r io.Reader) error {
	return binary.Read(r, binary.BigEndian, &c.n)
}

func (c *counter) Snapshot(afloat.Point) func(io.Writer) error {
	n := c.n
	return func(w io.Writer) error { return binary.Write(w, binary.BigEndian, n) }
}

// Every testFleet is on the network of testenv. What listens on 127.0.0.1, such as an httptest.Server, has a real socket.
func init() {
	if testenv.RealClock {
		return
	}
	testNetwork = &network{listen: testenv.Listen, dial: func(ctx context.Context, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "127.0.0.1:") {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		return testenv.Dial(ctx, address)
	}}
}

// testFleet runs hosts in this process, on real disks, and is their supervisor. It belongs inside testenv.Run.
type testFleet struct {
	logger *slog.Logger // nil unless a test reads the hosts' log

	*Client
	t       *testing.T
	ctx     context.Context //nolint:containedctx // the test's
	root    string
	runtime string // holds the hosts' runtime folders
	ip      string
	file    Cluster
	skewed  afloat.HostID      // its counters start at one
	amend   func(*afloat.Kind) // unless nil, it changes every host's counters
	// amendRelease changes the counters of some releases.
	amendRelease map[string]func(*afloat.Kind)
	wires        *wires // unless nil, it can cut hosts' Raft links

	mu         sync.Mutex
	agents     map[afloat.HostID]*Agent
	options    map[afloat.HostID]Options // of hosts that do not start from the file
	restarting map[afloat.HostID]bool
	restarts   int
	programs   map[string]installed // unless nil, what the supervisors list; otherwise each name is its release's
	tellsNames bool                 // the supervisors tell their hosts under which name they run
	startedAs  map[afloat.HostID]string
	supervised sync.WaitGroup
	broken     atomic.Bool     // release v2 does not start
	deaf       atomic.Bool     // release v2 starts, but shares no dialect with v1
	slow       testenv.RWMutex // while it is held, pebble reads nothing back
	rotten     atomic.Bool     // pebble reads back other bytes than it was given
	shares     bool            // pebble is not wrapped, so it shares snapshot files with flat, and ignores slow and rotten
}

// newFleet describes hosts in as many zones as there are replicas. It starts none.
func newFleet(t *testing.T, hosts, groups, replicas int) *testFleet {
	t.Helper()
	ctx, cancel := testenv.WithLimit(context.Background(), t, time.Minute+time.Duration(hosts)*time.Second)
	f := &testFleet{
		t: t, ctx: ctx, root: t.TempDir(), runtime: afloattest.RuntimeDir(t), ip: "127.0.0.1", file: Cluster{Name: "test", Groups: groups, Replicas: replicas},
		agents: map[afloat.HostID]*Agent{}, options: map[afloat.HostID]Options{}, restarting: map[afloat.HostID]bool{},
		startedAs: map[afloat.HostID]string{},
	}
	f.file.FirstRollout = &Ends{From: Goal{"v1", "flat"}, To: Goal{"v2", "pebble"}}
	if runtime.GOOS == "linux" || !testenv.RealClock { // an address of its own, so that nobody takes a port during a restart
		f.ip = fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	}
	for i := range hosts {
		f.file.Hosts = append(f.file.Hosts, f.describe(afloat.HostID(i+1), string(rune('a'+i%replicas))))
	}
	t.Cleanup(func() {
		cancel()
		f.supervised.Wait()
		for _, id := range sortedKeys(f.agents) {
			f.stop(id)
		}
	})
	return f
}

// startFleet returns once every group has a leader.
func startFleet(t *testing.T, hosts, groups, replicas int, release string) *testFleet {
	t.Helper()
	return newFleet(t, hosts, groups, replicas).up(release)
}

func (f *testFleet) up(release string) *testFleet {
	f.t.Helper()
	for _, h := range f.file.Hosts {
		f.must(f.start(h.ID, release))
	}
	f.Client = f.newClient(ClientOptions{})
	if f.programs[release].build == "4e5f285" { // The real one reports no format, and so gets an id that upgrades no store.
		s, err := f.surveyPatiently(f.ctx)
		f.must(err)
		f.must(f.orderJoin(f.ctx, s, afloat.NewClusterID(false)))
	}
	_, err := f.found(f.ctx, f.Client)
	f.must(err)
	return f
}

var lastPort atomic.Int32

func (f *testFleet) describe(id afloat.HostID, zone string) Host {
	addr := func() string {
		for {
			addr := fmt.Sprintf("%s:%d", f.ip, 21000+lastPort.Add(1)%9000)
			if l, err := testenv.Listen(addr); err == nil && l.Close() == nil {
				return addr
			}
		}
	}
	return Host{ID: id, Zone: zone, Raft: addr(), Admin: addr(), Data: filepath.Join(f.root, fmt.Sprint("host-", id))}
}

// secure gives the fleet certificates, and returns their authority.
func (f *testFleet) secure() *certs.Authority {
	f.file.Certs = filepath.Join(f.root, "certs")
	authority, err := certs.OpenAuthority(f.file.Certs, f.file.Name)
	f.must(err)
	f.must(authority.Issue(OperatorCerts(f.file.Certs), certs.Request{Role: certs.Operator}))
	for _, h := range f.file.Hosts {
		f.must(authority.Issue(HostCerts(f.file.Certs, h.ID), certs.Request{Role: certs.Host, Host: h.ID}))
	}
	return authority
}

func (f *testFleet) newClient(o ClientOptions) *Client {
	o.Timeout = 10 * time.Second // a host that is down refuses at once; one that is slow must not count as down
	c, err := NewClient(f.file, o)
	f.must(err)
	f.t.Cleanup(c.Close)
	return c
}

func listenTLS(address string, config *tls.Config) (net.Listener, error) {
	l, err := testenv.Listen(address)
	if err != nil {
		return nil, err
	}
	return tls.NewListener(l, config), nil
}

func (f *testFleet) dialTLS(address string, config *tls.Config) (*tls.Conn, error) {
	raw, err := testenv.Dial(f.ctx, address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(f.ctx); err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	return conn, nil
}

func (f *testFleet) config(id afloat.HostID, release string) afloat.Config {
	kind := afloat.Kind{Name: "counter", Level: 1, EqualSnapshots: true, New: func(afloat.GroupID) afloat.StateMachine { return new(counter) }}
	if id == f.skewed {
		kind.New = func(afloat.GroupID) afloat.StateMachine { return &counter{n: 1} }
	}
	if f.amend != nil {
		f.amend(&kind)
	}
	if amend := f.amendRelease[release]; amend != nil {
		amend(&kind)
	}
	c := afloat.Config{
		ID: id, Dir: filepath.Join(f.root, fmt.Sprint("host-", id)), RuntimeDir: filepath.Join(f.runtime, fmt.Sprint("run-", id)),
		Release: afloat.V1(flat.Driver(flat.SegmentBytes(256 << 10))), Shards: 1, Logger: slog.New(slog.DiscardHandler),
	}
	c.Budget.Off = !testenv.RealClock // backends wait for the budget while they hold mutexes, which stops a fake clock
	if f.logger != nil {
		c.Logger = f.logger
	} else if os.Getenv("AFLOAT_LOG") != "" {
		c.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	if major := uint16(release[1] - '0'); major > 1 { // a fix, such as v2.1, differs from v2 only in its name
		c.Release, kind.Level = afloat.V2(flat.Driver(flat.SegmentBytes(256<<10)), f.pebble()), major
		if f.deaf.Load() {
			c.Release.Dialects = c.Release.Dialects[1:]
		}
	}
	if f.wires != nil {
		c.Dial = f.wires.dialer(id)
	}
	c.Release.Name, c.Kinds = release, []afloat.Kind{kind}
	return c
}

func (f *testFleet) pebble() backend.Driver {
	d := pebble.Driver(pebble.WithMemory(1 << 20))
	if f.shares {
		return d
	}
	return backend.Driver{Name: d.Name, Open: func(o backend.Options) (backend.Backend, error) {
		b, err := d.Open(o)
		if err != nil {
			return nil, err
		}
		return spoilable{b, f}, nil
	}}
}

type spoilable struct {
	backend.Backend
	f *testFleet
}

func (s spoilable) Entries(group afloat.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	s.f.slow.RLock()
	defer s.f.slow.RUnlock()
	entries, err := s.Backend.Entries(group, first, last, maxBytes)
	if len(entries) > 0 && s.f.rotten.Load() {
		entries[0].Data = []byte("rot")
	}
	return entries, err
}

func (f *testFleet) start(id afloat.HostID, release string) error {
	return f.startInstead(id, release, "")
}

// startInstead starts a release in place of one that has failed.
func (f *testFleet) startInstead(id afloat.HostID, release, failed string) error {
	if release == "v2" && f.broken.Load() {
		return errors.New("this build does not start")
	}
	f.mu.Lock()
	o, ok := f.options[id]
	names, program := sortedKeys(f.programs), cmp.Or(f.programs[release], installed{release: release})
	f.mu.Unlock()
	if !ok {
		o = Options{Cluster: f.file}
	}
	o.Releases, o.Failed = []string{"v1", "v1.1", "v2", "v2.1", "v3"}, failed
	if len(names) > 0 {
		o.Releases = names
	}
	if f.tellsNames {
		o.Running = release
	}
	o.Restart = func(next string) error {
		f.supervised.Go(func() { f.restart(id, release, next) })
		return nil
	}
	config := f.config(id, program.release)
	config.Release.Build = program.build
	a, err := Start(config, o)
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.agents[id], f.startedAs[id] = a, release
	}
	return err
}

// restart is the supervisor's work. It fails the test if a host that shares a group is restarting too.
func (f *testFleet) restart(id afloat.HostID, former, next string) {
	f.mu.Lock()
	for _, p := range cmp.Or(f.agents[id].Directory(), &Directory{}).HeldBy(id) {
		for _, other := range p.Hosts {
			if f.restarting[other] || f.agents[other] == nil {
				f.t.Errorf("host %d restarts while host %d, which is also in group %d, is away", id, other, p.Group)
			}
		}
	}
	f.restarting[id] = true
	f.restarts++
	f.mu.Unlock()

	f.stop(id)
	if f.start(id, next) != nil {
		if err := f.startInstead(id, former, next); err != nil {
			f.t.Errorf("host %d starts on neither release: %v", id, err)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.restarting, id)
}

func (f *testFleet) restartCount() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.restarts
}

// join starts a host that knows only one admin address.
func (f *testFleet) join(id afloat.HostID, zone, release string) {
	f.t.Helper()
	f.mu.Lock()
	running := f.agents[sortedKeys(f.agents)[min(1, len(f.agents)-1)]].Self()
	f.options[id] = Options{
		Cluster: Cluster{Name: f.file.Name, Certs: f.file.Certs}, Join: []string{running.Admin}, Self: f.describe(id, zone),
	}
	f.mu.Unlock()
	f.must(f.start(id, release))
}

func (f *testFleet) stop(ids ...afloat.HostID) {
	for _, id := range ids {
		f.mu.Lock()
		a := f.agents[id]
		delete(f.agents, id)
		f.mu.Unlock()
		if a != nil {
			if err := a.Close(); err != nil {
				f.t.Errorf("close host %d: %v", id, err)
			}
		}
	}
}

func (f *testFleet) wipe(id afloat.HostID) {
	f.must(os.RemoveAll(f.config(id, "v1").Dir))
}

func (f *testFleet) agent(id afloat.HostID) *Agent {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.agents[id]
}

func (f *testFleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *testFleet) mustFail(err, want error, words ...string) {
	f.t.Helper()
	mustFail(f.t, err, want, words...)
}

// awaitStatus returns the first status that meets a condition.
func (f *testFleet) awaitStatus(what string, met func(Status) bool) Status {
	f.t.Helper()
	var st Status
	err := retry(f.ctx, forever, func() error {
		now, err := f.Status(f.ctx)
		if err != nil {
			return err
		}
		if st = now; !met(st) {
			return errors.New("not yet")
		}
		return nil
	})
	if err != nil {
		f.t.Fatalf("waiting until %s: %v\nproblems: %q\ngroups: %+v", what, err, st.Problems, st.Groups)
	}
	return st
}

func (f *testFleet) awaitHealth() Status {
	f.t.Helper()
	return f.awaitStatus("the fleet is healthy", func(st Status) bool { return st.Healthy })
}

// expectAll checks every host's release and backends.
func (f *testFleet) expectAll(release, authority, mirror string) Status {
	f.t.Helper()
	st := f.awaitHealth()
	for _, h := range st.Hosts {
		if h.Release != release || h.Authority != authority || (mirror != "any" && h.Mirror != mirror) || h.Replicas.Draining {
			f.t.Fatalf("host %d is %s on %s with mirror %q, draining %v; want %s on %s with %q",
				h.ID, h.Release, h.Authority, h.Mirror, h.Replicas.Draining, release, authority, mirror)
		}
	}
	return st
}

// onGroup tries something on one running host after another, until it works.
func (f *testFleet) onGroup(group afloat.GroupID, do func(*afloat.Group) ([]byte, error)) (uint64, error) {
	var data []byte
	err := retry(f.ctx, forever, func() (err error) {
		f.mu.Lock()
		var hosts []*afloat.Host
		for _, a := range f.agents {
			if a.Host().Group(group).Leader() != 0 {
				hosts = append(hosts, a.Host())
			}
		}
		f.mu.Unlock()
		if len(hosts) == 0 {
			return errors.New("no host knows a leader")
		}
		data, err = do(hosts[rand.N(len(hosts))].Group(group))
		return err
	})
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(data), nil
}

func (f *testFleet) add(group afloat.GroupID, id afloat.RequestID) (uint64, error) {
	return f.onGroup(group, func(g *afloat.Group) ([]byte, error) {
		res, err := g.Do(f.ctx, afloat.Request{Command: []byte("+"), ID: id})
		return res.Data, err
	})
}

func (f *testFleet) count(group afloat.GroupID) (uint64, error) {
	return f.onGroup(group, func(g *afloat.Group) ([]byte, error) { return g.Read(f.ctx, nil) })
}

// write keeps one writer going on every group, from zero. Each answer must be the
// last plus one, and so must be what is read back when the returned function is called.
func (f *testFleet) write() (verify func()) {
	ctx, stop := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	for i := range f.file.Groups {
		group := afloat.GroupID(i + 1)
		writers.Go(func() {
			id := afloat.RequestID{Client: rand.Uint64() | 1}
			for more := true; more; more = sleep(ctx, 20*time.Millisecond) == nil {
				id.Seq++
				id.Done = id.Seq
				if n, err := f.add(group, id); f.ctx.Err() == nil && (err != nil || n != id.Seq) {
					f.t.Errorf("group %d: write %d answered %d, %v", group, id.Seq, n, err)
					return
				}
			}
			if n, err := f.count(group); !f.t.Failed() && (err != nil || n != id.Seq) {
				f.t.Errorf("group %d: read %d, %v after %d writes", group, n, err, id.Seq)
			}
		})
	}
	f.supervised.Go(writers.Wait)
	return func() { stop(); writers.Wait() }
}

// cord lets a test kill or freeze a client, as a signal would its process.
type cord struct {
	http.RoundTripper
	cut    atomic.Bool
	frozen testenv.RWMutex
	after  func(*http.Request)
}

// cutAfter kills the client once n orders to change a group have been carried out.
func (c *cord) cutAfter(n int, kill func()) {
	var orders atomic.Int32
	c.after = func(r *http.Request) {
		if r.URL.Path == "/v1/group/change" && int(orders.Add(1)) == n {
			c.cut.Store(true)
			kill()
		}
	}
}

func attachCord(c *Client) *cord {
	line := &cord{RoundTripper: c.http.Transport}
	c.http.Transport = line
	return line
}

func (c *cord) RoundTrip(r *http.Request) (*http.Response, error) {
	c.frozen.RLock()
	c.frozen.RUnlock() //nolint:staticcheck // a gate
	if c.cut.Load() {
		return nil, final(errors.New("killed"))
	}
	if c.after != nil {
		defer c.after(r)
	}
	return c.RoundTripper.RoundTrip(r)
}
