package kv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/certs"
)

// oneAttempt is the patience of a client whose test expects a refusal. A client that left a slow host would rightly call the outcome unknown.
const oneAttempt = time.Hour

// service is the real thing in one process: four hosts, each with three of four groups.
type service struct {
	t        *testing.T
	dir      string
	runtime  string
	options  ServerOptions
	topology Topology
	peers    map[afloat.HostID]string
	hosts    map[afloat.HostID]*afloat.Host
	servers  map[afloat.HostID]*Server
}

func newService(t *testing.T, options ServerOptions) *service {
	s := &service{
		t: t, dir: t.TempDir(), runtime: afloattest.RuntimeDir(t), options: options, topology: Topology{Hosts: map[afloat.HostID]string{}},
		peers: map[afloat.HostID]string{}, hosts: map[afloat.HostID]*afloat.Host{}, servers: map[afloat.HostID]*Server{},
	}
	s.options.Topology = func() *Topology { return &s.topology }
	ports := map[afloat.HostID][2]net.Listener{}
	for id := afloat.HostID(1); id <= 4; id++ {
		ports[id] = [2]net.Listener{listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")}
		s.peers[id], s.topology.Hosts[id] = ports[id][0].Addr().String(), ports[id][1].Addr().String()
		members := []afloat.HostID{id, id%4 + 1, (id+1)%4 + 1}
		s.topology.Groups = append(s.topology.Groups, Group{ID: afloat.GroupID(id), Members: members})
	}
	for id, l := range ports {
		s.start(id, l[0], l[1])
	}
	s.must(s.hosts[1].Init(t.Context()))
	for _, g := range s.topology.Groups {
		_, err := s.hosts[g.Members[0]].Create(t.Context(), g.ID, KindName, g.Members...)
		s.must(err)
	}
	s.awaitLeaders()
	return s
}

func (s *service) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *service) start(id afloat.HostID, peerPort, clientPort net.Listener) {
	host, err := afloat.Start(afloat.Config{
		ID: id, Dir: filepath.Join(s.dir, fmt.Sprint(id)), RuntimeDir: s.runtime, Peers: s.peers,
		Listener: peerPort, Release: afloat.V1(flat.Driver()), Kinds: []afloat.Kind{Kind(LevelReserve)}, KeepLogBytes: 32 << 10,
		Logger: slog.New(slog.DiscardHandler),
	})
	s.must(err)
	s.t.Cleanup(func() { _ = host.Close() })
	s.hosts[id], s.servers[id] = host, NewServer(host, s.options)
	serve(s.t, s.servers[id], clientPort)
}

func (s *service) awaitLeaders() {
	for _, g := range s.topology.Groups {
		for _, id := range g.Members {
			_, err := s.hosts[id].Group(g.ID).Read(s.t.Context(), nil)
			s.must(err)
		}
	}
}

func (s *service) dial(o ClientOptions) *Client {
	o.Addrs = []string{s.topology.Hosts[1]}
	return dial(s.t, o)
}

func (s *service) context() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), giveUpTime)
	s.t.Cleanup(cancel)
	return ctx
}

// raise retries, since the leader may not be where it was a moment ago.
func (s *service) raise() {
	for _, g := range s.topology.Groups {
		eventually(s.t, "the level was raised", func() bool {
			leader := s.hosts[s.hosts[g.Members[0]].Group(g.ID).Leader()]
			return leader != nil && leader.Group(g.ID).Upgrade(s.context(), afloat.Level{Protocol: 1, App: LevelReserve}) == nil
		})
	}
}

func TestValuesOfEverySizeComeBackAsTheyWent(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	c, ctx := s.dial(ClientOptions{}), s.context()
	for _, size := range []int{0, 1, inlineBytes + 1, MaxValueBytes} {
		key, first, second := fmt.Sprint("\r\n\x00", size), bytes.Repeat([]byte{'\r'}, size), bytes.Repeat([]byte{'\n'}, size)
		set, err1 := c.SetNX(ctx, key, first)
		swapped, err2 := c.CompareAndSwap(ctx, key, first, second)
		got, found, err3 := c.Get(ctx, key)
		deleted, err4 := c.Del(ctx, key)
		_, remains, err5 := c.Get(ctx, key)
		s.must(errors.Join(err1, err2, err3, err4, err5))
		if !set || !swapped || !found || !bytes.Equal(got, second) || !deleted || remains {
			t.Errorf("%d bytes: set %t, swapped %t, found %t, deleted %t, remains %t", size, set, swapped, found, deleted, remains)
		}
	}
	if err := c.Set(ctx, "k", make([]byte, MaxValueBytes+1)); !errors.Is(err, afloat.ErrInvalid) {
		t.Errorf("an oversized value got %v", err)
	}
}

func TestMSetIsRefusedWholeUntilLevel2(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	c, ctx := s.dial(ClientOptions{Patience: oneAttempt}), s.context()
	values := map[string][]byte{"{t}from": []byte("1"), "{t}to": []byte("2")}
	for _, want := range []error{afloat.ErrLevel, nil} {
		if err := c.MSet(ctx, values); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
		for key := range values {
			if _, found, err := c.Get(ctx, key); err != nil || found != (want == nil) {
				t.Fatalf("%s: found %t, %v", key, found, err)
			}
		}
		s.raise()
	}
}

// All its rounds share one time limit, so it does not share the cores with other tests.
func TestEveryAddCountsOnceWhileHostsStopPlannedAndUnplanned(t *testing.T) {
	s := newService(t, ServerOptions{})
	c, ctx := s.dial(ClientOptions{}), s.context()
	var adds atomic.Int64
	var stop atomic.Bool
	var adders sync.WaitGroup
	defer adders.Wait()
	defer stop.Store(true)
	for i := range 16 {
		adders.Go(func() {
			for want := int64(1); !stop.Load(); want++ {
				if sum, err := c.IncrBy(ctx, strconv.Itoa(i), 1); sum != want || err != nil {
					t.Errorf("add %d gave %d, %v", want, sum, err)
					return
				}
				adds.Add(1)
			}
		})
	}
	goOn := func() {
		from := adds.Load()
		eventually(t, "the adds went on", func() bool { return adds.Load() > from+200 || t.Failed() })
	}
	for round := range 8 {
		id := afloat.HostID(round%4 + 1)
		if goOn(); round < 4 {
			s.must(s.hosts[id].Drain(ctx))
		} else {
			cut(s.servers[id])
			s.must(s.hosts[id].Close())
		}
		s.must(errors.Join(s.servers[id].Shutdown(ctx), s.hosts[id].Close()))
		goOn()
		s.start(id, listen(t, s.peers[id]), listen(t, s.topology.Hosts[id]))
		s.awaitLeaders()
	}
}

func TestGoRedisWorksAtABareServerAsTheUserNoResend(t *testing.T) {
	s := newService(t, ServerOptions{Password: "sesame"})
	s.raise()
	seq := 0
	for name, o := range map[string]redis.ClusterOptions{"resp2": {Protocol: 2}, "resp3": {}, "followers": {RouteRandomly: true}} {
		o.Addrs, o.Username, o.Password, o.ReadTimeout = []string{s.topology.Hosts[1]}, "no-resend", "sesame", giveUpTime
		c, ctx := redis.NewClusterClient(&o), s.context()
		expect := func(cmd redis.Cmder, want string) {
			t.Helper()
			if got := cmd.String(); !strings.HasSuffix(got, ": "+want) {
				t.Errorf("%s: %s; want %s", name, got, want)
			}
		}
		for i := range 8 {
			key := fmt.Sprint(name, i)
			seq++
			expect(c.Get(ctx, key), "redis: nil")
			expect(c.SetNX(ctx, key, 1, 0), "true")
			expect(c.SetNX(ctx, key, 2, 0), "false")
			expect(c.Do(ctx, "SET", key, 10, "IFEQ", 1), "OK")
			expect(c.IncrBy(ctx, key, 5), "15")
			expect(c.Do(ctx, "ONCE", 77, seq, 0, 0, "INCRBY", key, 1), "16")
			expect(c.Do(ctx, "ONCE", 77, seq, 0, 0, "INCRBY", key, 1), "16")
			expect(c.MSet(ctx, key, "x", "{"+key+"}", "y"), "OK")
			expect(c.Get(ctx, key), "x")
			expect(c.Del(ctx, key, "{"+key+"}"), "2")
		}
		pipe := c.Pipeline()
		var sums []*redis.IntCmd
		for i := range 80 {
			sums = append(sums, pipe.Incr(ctx, fmt.Sprint(name, i%8)))
		}
		_, err := pipe.Exec(ctx)
		for i, sum := range sums {
			expect(sum, strconv.Itoa(i/8+1))
		}
		shards, err2 := c.ClusterShards(ctx).Result()
		if s.must(errors.Join(err, err2, c.Close())); len(shards) != 4 || len(shards[3].Nodes) != 3 || shards[3].Slots[0].End != Slots-1 {
			t.Errorf("%s: the shards are %+v", name, shards)
		}
	}
}

func TestRedisCLIWorksAsTheUserNoResend(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not installed")
	}
	s := newService(t, ServerOptions{})
	for id, addr := range s.topology.Hosts {
		_, port := splitAddress(addr)
		for _, step := range [][2]string{
			{"SET a 1", "OK"}, {"SET b 2 NX", "OK"}, {"INCRBY a 2", "3"}, {"GET b", "2"}, {"DEL b", "1"},
			{"MSET a 1", "FEATURE"}, {"CLUSTER NODES", nodeID(id) + " " + addr}, {"CLUSTER KEYSLOT foo", "12182"},
		} {
			args := append([]string{"--user", "no-resend", "-a", "any", "-c", "-p", strconv.Itoa(port)}, strings.Fields(step[0])...)
			if out, _ := exec.CommandContext(s.context(), "redis-cli", args...).CombinedOutput(); !strings.Contains(string(out), step[1]) {
				t.Errorf("%s on host %d printed %q", step[0], id, out)
			}
		}
	}
}

func TestAClientNeedsBothTLSAndThePassword(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	authority, err := certs.OpenAuthority(filepath.Join(dir, "authority"), "test")
	if err == nil {
		err = authority.Issue(dir, certs.Request{Role: certs.Host, Host: 1})
	}
	credential, loadErr := certs.Load(dir)
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	s := newStage(t, ServerOptions{TLS: credential.OpenServerConfig(), Password: "sesame"})
	s.automatic.Store(true)
	if err := s.dial(ClientOptions{TLS: credential.ClientConfig(), Password: "sesame"}).Set(t.Context(), "k", nil); err != nil {
		t.Error(err)
	}
	for _, password := range []string{"", "wrong"} {
		o := ClientOptions{Addrs: []string{s.topology.Hosts[1]}, TLS: credential.ClientConfig(), Password: password}
		if _, err := Dial(t.Context(), o); !errors.Is(err, ErrAuth) {
			t.Errorf("password %q got %v", password, err)
		}
	}
	if line, err := s.terminal(1).send("AUTH sesame").in.ReadString('\n'); err == nil {
		t.Errorf("a client without TLS was told %q", line)
	}
}
