package hashicorp_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/hashicorp"
	"github.com/afloat-raft/afloat/hashicorp/internal/either"
)

// Most scenarios count on one leader from start to end, so the timeout leaves room for a busy machine.
const electionTimeout = time.Second

// cluster is some servers in this process. Their addresses are names, which lead to ports on loopback.
type cluster struct {
	*testing.T
	library either.Library
	dir     string
	log     sharedLog
	// adjust, unless nil, may change each server before it starts.
	adjust func(*server, *either.Server)

	mu      sync.Mutex
	running map[raft.ServerID]*server
	ports   map[raft.ServerAddress]string
	conns   map[raft.ServerAddress][]net.Conn
	cut     map[raft.ServerAddress]bool
}

type server struct {
	hashicorp.Node
	raft.Server
	fsm  *journal
	stop func() error
}

func (s *server) afloat() *hashicorp.Raft { return s.Node.(*hashicorp.Raft) }

func newCluster(t *testing.T, library either.Library) *cluster {
	c := &cluster{
		T: t, library: library, dir: t.TempDir(), running: map[raft.ServerID]*server{},
		ports: map[raft.ServerAddress]string{}, conns: map[raft.ServerAddress][]net.Conn{}, cut: map[raft.ServerAddress]bool{},
	}
	t.Cleanup(func() {
		c.kill(c.all()...)
		if t.Failed() {
			t.Log(c.log.String())
		}
		stores, _ := filepath.Glob(either.StoreDir(c.folder("*")))
		for _, dir := range stores {
			afloat.ForgetMark(afloat.Config{Dir: dir})
		}
	})
	return c
}

// onBoth runs a scenario on hashicorp/raft and on Afloat.
func onBoth(t *testing.T, scenario func(*cluster)) { onEach(t, scenario, either.Bolt, either.Afloat) }

func onEach(t *testing.T, scenario func(*cluster), libraries ...either.Library) {
	t.Parallel()
	for _, library := range libraries {
		t.Run(string(library), func(t *testing.T) {
			t.Parallel()
			scenario(newCluster(t, library))
		})
	}
}

func onAfloat(t *testing.T) *cluster {
	t.Parallel()
	return newCluster(t, either.Afloat)
}

func named(id raft.ServerID) raft.Server {
	return raft.Server{ID: id, Address: raft.ServerAddress(strings.ReplaceAll(string(id), "|", "") + ":1")}
}

func voters(ids ...raft.ServerID) (c raft.Configuration) {
	for _, id := range ids {
		c.Servers = append(c.Servers, named(id))
	}
	return c
}

func (c *cluster) folder(id raft.ServerID) string { return filepath.Join(c.dir, string(id)) }

func (c *cluster) tryStart(at raft.Server) (*server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	conf := raft.DefaultConfig()
	conf.LocalID, conf.TrailingLogs, conf.BatchApplyCh = at.ID, 4, true
	conf.HeartbeatTimeout, conf.ElectionTimeout, conf.LeaderLeaseTimeout = electionTimeout, electionTimeout, electionTimeout
	conf.Logger = hclog.New(&hclog.LoggerOptions{Name: string(at.ID), Output: &c.log, Level: hclog.Info})
	s := &server{Server: at, fsm: &journal{}}
	parts := either.Server{Dir: c.folder(at.ID), Config: conf, FSM: s.fsm, Stream: &stream{listener, c, at.Address}}
	if c.adjust != nil {
		c.adjust(s, &parts)
	}
	if s.Node, s.stop, err = c.library.Start(parts); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running[at.ID], c.ports[at.Address], c.cut[at.Address] = s, listener.Addr().String(), false
	return s, nil
}

func (c *cluster) start(id raft.ServerID) *server {
	c.Helper()
	s, err := c.tryStart(named(id))
	c.must(err)
	return s
}

// foundEmpty starts some voters, and bootstraps on the first.
func (c *cluster) foundEmpty(ids ...raft.ServerID) {
	c.Helper()
	for _, id := range ids[1:] {
		c.start(id)
	}
	c.must(c.start(ids[0]).BootstrapCluster(voters(ids...)).Error())
}

// found is foundEmpty with a first command, and returns the leader.
func (c *cluster) found(ids ...raft.ServerID) *server {
	c.Helper()
	c.foundEmpty(ids...)
	c.write("first")
	c.agree()
	return c.leader()
}

// kill stops servers, without a word to their peers.
func (c *cluster) kill(servers ...*server) {
	c.cutOff(servers...)
	for _, s := range servers {
		c.must(s.stop())
		c.mu.Lock()
		delete(c.running, s.ID)
		delete(c.ports, s.Address)
		c.mu.Unlock()
	}
}

func (c *cluster) cutOff(servers ...*server) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range servers {
		c.cut[s.Address] = true
		for _, conn := range c.conns[s.Address] {
			conn.Close()
		}
		delete(c.conns, s.Address)
	}
}

func (c *cluster) heal() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.cut)
}

// all returns the running servers, but for some.
func (c *cluster) all(but ...*server) (servers []*server) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.running {
		if !slices.Contains(but, s) {
			servers = append(servers, s)
		}
	}
	return servers
}

// leader waits for a server that can commit.
func (c *cluster) leader(but ...*server) (leader *server) {
	c.Helper()
	c.eventually("a leader", func() bool {
		return slices.ContainsFunc(c.all(but...), func(s *server) bool {
			leader = s
			return s.State() == raft.Leader && s.Barrier(0).Error() == nil
		})
	})
	return leader
}

func (c *cluster) write(texts ...string) (last raft.ApplyFuture) {
	c.Helper()
	leader := c.leader()
	for _, text := range texts {
		last = leader.Apply([]byte(text), 0)
		c.must(last.Error())
	}
	return last
}

// agree waits until all running servers have the leader's journal, checks its indexes and terms, and returns its texts.
func (c *cluster) agree() (texts []string) {
	c.Helper()
	var lines []line
	c.eventually("equal journals", func() bool {
		lines = c.leader().fsm.read()
		return !slices.ContainsFunc(c.all(), func(s *server) bool { return !slices.Equal(s.fsm.read(), lines) })
	})
	for i, l := range lines {
		if i > 0 && (l.Index <= lines[i-1].Index || l.Term < lines[i-1].Term) {
			c.Fatalf("%+v follows %+v", l, lines[i-1])
		}
		texts = append(texts, l.Text)
	}
	return texts
}

func (c *cluster) agreeOn(want ...string) {
	c.Helper()
	if got := c.agree(); !slices.Equal(got, want) {
		c.Fatalf("the journals have %q, want %q", got, want)
	}
}

func (c *cluster) agreeOnServers(want ...raft.Server) {
	c.Helper()
	for _, s := range c.all() {
		if slices.ContainsFunc(want, func(w raft.Server) bool { return w.ID == s.ID }) {
			c.eventually("the configuration", func() bool { return slices.Equal(s.GetConfiguration().Configuration().Servers, want) })
		}
	}
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, s := range c.all() {
				c.Log(s.ID, len(s.fsm.read()), s.Stats())
			}
			c.Fatalf("waited in vain for %s", what)
		}
	}
}

func (c *cluster) withinAMinute() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	c.Cleanup(cancel)
	return ctx
}

func (c *cluster) logs(text string) {
	c.Helper()
	c.eventually("the log to say "+text, func() bool { return strings.Contains(c.log.String(), text) })
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// fails demands one of some errors, as programs compare them, or any error if none is named.
func (c *cluster) fails(err error, with ...error) {
	c.Helper()
	if err == nil || len(with) > 0 && !slices.Contains(with, err) {
		c.Fatalf("got the error %v, want one of %v", err, with)
	}
}

type sharedLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *sharedLog) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(b)
}

func (l *sharedLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

// stream is an application's own stream layer.
type stream struct {
	net.Listener
	c    *cluster
	self raft.ServerAddress
}

func (s *stream) Addr() net.Addr { return &net.UnixAddr{Name: string(s.self)} }

func (s *stream) Dial(to raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	c := s.c
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cut[s.self] || c.cut[to] || c.ports[to] == "" {
		return nil, errors.New("no route")
	}
	conn, err := net.DialTimeout("tcp", c.ports[to], timeout)
	if err == nil {
		c.conns[s.self], c.conns[to] = append(c.conns[s.self], conn), append(c.conns[to], conn)
	}
	return conn, err
}

// journal is an FSM that keeps each command, up to its first space. Its response is the line that it has added.
type journal struct {
	mu       sync.Mutex
	lines    []line
	restores int
}

type line struct {
	Index, Term      uint64
	Text, Extensions string
}

func (j *journal) read() []line {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.Clip(j.lines)
}

func (j *journal) Apply(log *raft.Log) any {
	j.mu.Lock()
	defer j.mu.Unlock()
	text, _, _ := strings.Cut(string(log.Data), " ")
	j.lines = append(j.lines, line{log.Index, log.Term, strings.Clone(text), string(log.Extensions)})
	return j.lines[len(j.lines)-1]
}

func (j *journal) Snapshot() (raft.FSMSnapshot, error) { return pages(j.read()), nil }

func (j *journal) Restore(from io.ReadCloser) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.lines = nil
	j.restores++
	return json.NewDecoder(from).Decode(&j.lines)
}

type pages []line

func (p pages) Release() {}

func (p pages) Persist(sink raft.SnapshotSink) error {
	return errors.Join(json.NewEncoder(sink).Encode(p), sink.Close())
}
