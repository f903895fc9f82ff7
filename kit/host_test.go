package kit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/route"
)

// hosts is a fleet of the scripted service in this process, with a client that is no host.
type hosts struct {
	scripted
	t            *testing.T
	ctx          context.Context
	cluster      fleet.Cluster
	dir, runtime string
	running      map[afloat.HostID]*Host
	admin        *fleet.Client
	// client has the operator's certificate, and shop a client's.
	client, shop *Client
	// full is the host whose database can write nothing, or 0.
	full atomic.Uint64
	// volumes, unless nil, hold the databases of the hosts that start from now on.
	volumes map[afloat.HostID]disk.FS
	// scrubInterval is for the hosts that start from now on.
	scrubInterval time.Duration
	// skew is added to every host's wall clock.
	skew atomic.Int64
}

func startHosts(t *testing.T, count, groups int) *hosts {
	testenv.NeedsRealClock(t)
	ctx, cancel := testenv.WithLimit(t.Context(), t, 2*time.Minute)
	t.Cleanup(cancel)
	h := &hosts{scripted: newScripted(1, 0), t: t, ctx: ctx, dir: t.TempDir(), runtime: afloattest.RuntimeDir(t), running: map[afloat.HostID]*Host{}}
	ports, release, err := local.ChoosePorts(0, count)
	check(t, err)
	t.Cleanup(func() {
		for _, host := range h.running {
			host.Close()
		}
		release()
	})
	h.cluster = fleet.Cluster{Name: "kit", Certs: h.dir + "/certs", Groups: groups, Replicas: 3}
	for id := range afloat.HostID(count) {
		host := ports.Host(id + 1)
		host.Zone = fmt.Sprint(id)
		h.cluster.Hosts = append(h.cluster.Hosts, host)
	}
	authority, err := certs.OpenAuthority(h.cluster.Certs, h.cluster.Name)
	check(t, err)
	check(t, authority.Issue(fleet.OperatorCerts(h.cluster.Certs), certs.Request{Role: certs.Operator}))
	for _, host := range h.cluster.Hosts {
		check(t, authority.Issue(fleet.HostCerts(h.cluster.Certs, host.ID), certs.Request{Role: certs.Host, Host: host.ID}))
		h.start(host.ID, h.Service)
	}
	h.admin, err = fleet.NewClient(h.cluster, fleet.ClientOptions{})
	check(t, err)
	plan, err := h.admin.PlanInit(ctx)
	check(t, err)
	_, err = h.admin.Init(ctx, plan.Token)
	check(t, err)
	h.client, err = Dial(ctx, h.cluster)
	check(t, err)
	h.shop = h.dialAs(certs.Client, "shop")
	return h
}

// dialAs returns a client with a certificate of its own.
func (h *hosts) dialAs(role certs.Role, name string) *Client {
	cluster := h.cluster
	cluster.Certs = h.t.TempDir()
	check(h.t, must(certs.OpenAuthority(h.cluster.Certs, h.cluster.Name)).Issue(cluster.Certs, certs.Request{Role: role, Name: name}))
	return must(Dial(h.ctx, cluster))
}

// fillingFS refuses every write to a file while full says so. It is no lack of space, for which a write would wait.
type fillingFS struct {
	disk.FS
	full func() bool
}

type fillingFile struct {
	disk.File
	full func() bool
}

func (f fillingFS) Create(path string) (disk.File, error) { return f.wrap(f.FS.Create(path)) }
func (f fillingFS) Edit(path string) (disk.File, error)   { return f.wrap(f.FS.Edit(path)) }

func (f fillingFS) wrap(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return fillingFile{file, f.full}, nil
}

func (f fillingFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.full() {
		return 0, syscall.EROFS
	}
	return f.File.WriteAt(p, offset)
}

func (h *hosts) start(id afloat.HostID, s *Service) {
	files := fillingFS{cmp.Or(h.volumes[id], disk.OS()), func() bool { return h.full.Load() == uint64(id) }}
	host, err := Start(s, Storage{Dir: fmt.Sprint(h.dir, "/state-", id), CacheBytes: 1 << 10, FS: files},
		afloat.Config{ID: id, Dir: fmt.Sprint(h.dir, "/store-", id), RuntimeDir: h.runtime, ScrubInterval: h.scrubInterval, Clock: h.clock, Logger: slog.New(slog.DiscardHandler)}, fleet.Options{Cluster: h.cluster})
	check(h.t, err)
	h.running[id] = host
}

func (h *hosts) clock() time.Time { return time.Now().Add(time.Duration(h.skew.Load())) }

func (h *hosts) await(what string, condition func() bool) {
	h.t.Helper()
	for ; !condition(); time.Sleep(10 * time.Millisecond) {
		if h.ctx.Err() != nil {
			h.t.Fatal("gave up waiting until", what)
		}
	}
}

func (h *hosts) awaitHealthy() {
	h.t.Helper()
	h.await("the fleet is healthy", func() bool {
		st, err := h.admin.Status(h.ctx)
		return err == nil && st.Healthy
	})
}

// underLoad runs each step after some more commands, each of which sends one message. It then checks that all have arrived.
func (h *hosts) underLoad(steps ...func()) {
	ctx, stop := context.WithCancel(h.ctx)
	var sending sync.WaitGroup
	var sent atomic.Int64
	defer sending.Wait()
	defer stop()
	for range 4 {
		sending.Go(func() {
			for ; ctx.Err() == nil; sent.Add(1) {
				if _, err := h.run.Do(h.ctx, h.shop, stormKey(rand.IntN(stormKeys)), fmt.Sprint(rand.Uint64()), []Step{{"send", stormKey(rand.IntN(stormKeys)), 0}}); err != nil {
					h.t.Error(err)
				}
			}
		})
	}
	for _, step := range append(steps, stop) {
		goal := sent.Load() + 200
		h.await("commands go on", func() bool { return sent.Load() >= goal })
		step()
	}
	sending.Wait()
	h.await("every message has arrived", func() bool { return h.undelivered() == 0 })
	if got := h.audit(h.t, h.client); got != int(sent.Load()) {
		h.t.Fatalf("%d commands have sent %d messages", sent.Load(), got)
	}
}

func (h *hosts) undelivered() uint64 {
	n, err := h.client.Undelivered(h.ctx)
	check(h.t, err)
	return n
}

func (h *hosts) raise(group afloat.GroupID) {
	dir, err := h.admin.Directory(h.ctx)
	check(h.t, err)
	check(h.t, h.running[dir.Groups[group-1].Hosts[0]].Agent().Host().Group(group).Upgrade(h.ctx, afloat.Level{App: 2}))
}

func (h *hosts) rollTo(s *Service) {
	for _, host := range h.cluster.Hosts {
		if old := h.running[host.ID]; old != nil {
			check(h.t, errors.Join(old.Agent().Host().Drain(h.ctx), old.Close()))
			h.start(host.ID, s)
			h.awaitHealthy()
		}
	}
}

func TestMessagesSurviveMovesAndARollout(t *testing.T) {
	h := startHosts(t, 5, 8)
	next := newScripted(2, 0)
	h.underLoad(func() {
		check(t, h.admin.RemoveHost(h.ctx, 1, nil))
		h.running[1].Close()
		delete(h.running, 1)
	}, func() { h.rollTo(next.Service) }, func() { h.rollTo(h.Service) }, func() { h.rollTo(next.Service) }, func() {
		for group := range afloat.GroupID(8) {
			h.raise(group + 1)
		}
	})
}

func TestNoCallReachesTheDirectoryOrRunsWhatTheHostsLack(t *testing.T) {
	h := startHosts(t, 3, 1)
	ctx, cancel := context.WithTimeout(h.ctx, 500*time.Millisecond)
	defer cancel()
	dir, err := h.admin.Directory(h.ctx)
	check(t, err)
	var answer struct{ Failure string }
	check(t, h.admin.Call(h.ctx, dir.Hosts[0], time.Minute, "/v1/route", map[string]afloat.GroupID{"group": fleet.DirectoryGroup}, &answer))
	if _, err := h.client.groups.Read(ctx, 2, nil); answer.Failure != "refused" || !errors.Is(err, afloat.ErrNotApplied) {
		t.Fatalf("a read of the directory gives %q, and one of no group %v", answer.Failure, err)
	}
	newer := NewCommand(new(Service), "new", func(*Tx, int) (int, error) { return 0, nil })
	if _, err := newer.Do(h.ctx, h.client, "key", "id", 0); !errors.Is(err, afloat.ErrInvalid) {
		t.Fatalf("a command that the hosts lack gives %v", err)
	}
	if _, err := newer.Since(2).Do(h.ctx, h.client, "key", "id", 0); !errors.Is(err, afloat.ErrLevel) {
		t.Fatalf("a command of a later level that the hosts lack gives %v", err)
	}
	if _, err := newScripted(2, 0).run.Since(2).Do(h.ctx, h.client, "key", "id", nil); !errors.Is(err, afloat.ErrLevel) {
		t.Fatalf("a command of a later level gives %v", err)
	}
}

func keyIn(group afloat.GroupID, groups int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(i); (route.Map{Founded: groups}).GroupOf(route.SlotOf(key)) == group {
			return key
		}
	}
}

func TestAMessageWaitsForItsLevelAndAWaitingTimerWritesNothing(t *testing.T) {
	h := startHosts(t, 3, 3)
	h.rollTo(newScripted(2, 0).Service)
	h.raise(1)
	_, err := h.run.Do(h.ctx, h.client, keyIn(1, 3), "1", []Step{{"send", keyIn(2, 3), 0}, {"send", keyIn(3, 3), 0}})
	check(t, err)
	h.await("only the messages' levels hold them up", func() bool { return h.undelivered() == 2 })
	h.raise(3)
	h.await("the raised group has its message", func() bool { return h.undelivered() == 1 })

	_, err = h.run.Do(h.ctx, h.client, keyIn(3, 3), "1", []Step{{"set", "a", 60}})
	check(t, err)
	entries := func() (last uint64) {
		for _, host := range h.running {
			st, err := host.Agent().Host().Group(3).Status(h.ctx)
			check(t, err)
			last = max(last, st.Last-st.Term) // Each election adds an entry.
		}
		return last
	}
	before := entries()
	if time.Sleep(time.Second); entries() > before || h.undelivered() != 1 {
		t.Fatalf("an idle group has gone from %d entries to %d, and %d messages wait", before, entries(), h.undelivered())
	}
	h.raise(2)
	h.await("the other has its message", func() bool { return h.undelivered() == 0 })
}

func TestAHostWhoseDatabaseFailsStopsAndIsMendedByARestart(t *testing.T) {
	h := startHosts(t, 3, 2)
	awaitStop := func(id afloat.HostID, why string) {
		h.await("the host stops", func() bool { return h.running[id].Err() != nil })
		if <-h.running[id].Done(); !strings.Contains(h.running[id].Err().Error(), why) {
			t.Fatalf("host %d has stopped with %v", id, h.running[id].Err())
		}
	}
	h.underLoad(func() {
		check(t, h.running[2].Close())
		h.start(2, h.Service) // A start turns the log into a table, whereas a stop does not wait for a flush.
		check(t, h.running[2].Close())
		tables, _ := filepath.Glob(h.dir + "/state-2/pebble/*.sst")
		for _, table := range tables {
			data, err := os.ReadFile(table)
			if check(t, err); len(data) > 0 {
				data[len(data)/3] ^= 1
				check(t, os.WriteFile(table, data, 0o600))
			}
		}
		h.start(2, h.Service)
		if _, err := os.Stat(h.dir + "/state-2/set-aside-pebble-1"); err != nil { // The start reads a few blocks, and may find the damage itself.
			awaitStop(2, "damaged")
			h.start(2, h.Service)
		}
		h.awaitHealthy()
		if kept, _ := filepath.Glob(h.dir + "/state-2/set-aside-pebble-1/*.sst"); len(kept) == 0 {
			t.Fatal("the damaged database was not kept")
		}
	}, func() {
		h.full.Store(3)
		awaitStop(3, "cannot write")
		h.full.Store(0)
		h.start(3, h.Service)
		h.awaitHealthy()
	})
}

func TestAnIdleReplicaWhoseRowsAreWrongIsRefilledByItsScrub(t *testing.T) {
	h := startHosts(t, 3, 1)
	_, err := h.run.Do(h.ctx, h.client, "key", "1", []Step{{"count", "the row that is lost", 0}})
	check(t, err)
	h.await("host 2 has the row", func() bool {
		got, _, _ := h.show.Peek(h.ctx, h.running[2].Client(), "key", Position{1, route.Latest}, struct{}{})
		return len(got.Notes) == 1
	})
	check(t, h.running[2].Close())
	db := must(pebble.Open(h.dir+"/state-2/pebble", nil))
	it := must(db.NewIter(nil))
	for it.First(); it.Valid(); it.Next() {
		if strings.HasSuffix(string(it.Key()), "the row that is lost") {
			check(t, db.Delete(it.Key(), pebble.Sync))
		}
	}
	check(t, errors.Join(it.Close(), db.Close()))
	h.scrubInterval = time.Second
	h.start(2, h.Service)
	h.await("the state is set aside", func() bool {
		_, err := os.Stat(h.dir + "/state-2/set-aside-group-1-1")
		return err == nil
	})
	h.await("host 2 has the row again", func() bool {
		got, _, _ := h.show.Peek(h.ctx, h.running[2].Client(), "key", Position{1, route.Latest}, struct{}{})
		return len(got.Notes) == 1
	})
}

func TestAHostClosesThoughAHandlerNeverReturns(t *testing.T) {
	h, s := startHosts(t, 3, 1), &Service{Name: "scripted"}
	var stuck atomic.Int32
	released := make(chan struct{})
	hang := NewCommand(s, "hang", func(*Tx, int) (int, error) {
		stuck.Add(1)
		<-released
		return 0, nil
	})
	h.rollTo(s)
	ctx, cancel := context.WithCancel(h.ctx)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer close(released)
	defer cancel()
	waiting.Go(func() { _, _ = hang.Do(ctx, h.client, "ada", "1", 0) })
	h.await("every replica is stuck", func() bool { return stuck.Load() == 3 })
	h.await("the leader reports its group as degraded", func() bool { st, _ := h.admin.Status(h.ctx); return st.Groups.Degraded > 0 })
	var closed atomic.Int32
	for _, host := range h.running {
		waiting.Go(func() {
			if host.Close() == nil {
				closed.Add(1)
			}
		})
	}
	h.await("every host has closed", func() bool { return closed.Load() == 3 })
}
