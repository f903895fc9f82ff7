package fleet

import (
	"bytes"
	"errors"
	"net"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// allocations counts the objects that the process allocates during f. A test that calls it must not be parallel.
func allocations(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs
}

// Placing a group allocates at least its list of hosts.
func TestAHostStartsWithoutPlacingGroups(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 50_000, 3)
		f.file.Placement.Directory = []afloat.HostID{1, 2, 3} // which has to be validated
		// The later hosts ask the earlier ones, which must not place groups for them either.
		for _, h := range f.file.Hosts {
			if n := allocations(func() { f.must(f.start(h.ID, "v1")) }); n >= uint64(f.file.Groups) {
				t.Errorf("the start of host %d made %d allocations in a fleet of %d groups", h.ID, n, f.file.Groups)
			}
		}
		draft := f.newClient(ClientOptions{}).hear(f.ctx, f.file.Hosts[0], question{})
		if f.must(draft.err); len(draft.dir.Groups) != f.file.Groups {
			t.Errorf("a caller is sent a draft of %d groups", len(draft.dir.Groups))
		}
	})
}

func TestAHostWithOnlyTheOutlineTakesAnyRecoveryForItsOwn(t *testing.T) {
	c := Cluster{Hosts: hostsIn(3, 3), Groups: 2}
	heard := answer{dir: c.draft().next()}
	if heard.accuses(1, c.outline()) {
		t.Error("a directory without recoveries accuses the host")
	}
	if heard.dir.noteRecovery(2, 1<<60); !heard.accuses(1, c.outline()) {
		t.Error("the recovery of one of the host's groups does not accuse it")
	}
}

// placeTryingEveryCell defines the layout that placeGroups must give.
func placeTryingEveryCell(cells [][]Host, groups, replicas int) []Placement {
	var layouts []*layout
	for _, cell := range cells {
		layouts = append(layouts, newLayout(cell, nil))
	}
	placements := make([]Placement, groups)
	for i := range placements {
		var home *layout
		for _, cell := range layouts {
			if p := cell.complete(Placement{Group: afloat.GroupID(i + 1), Replicas: replicas}, anyHost); home == nil || cell.busiest(p) < home.busiest(placements[i]) {
				placements[i], home = p, cell
			}
		}
		home.count(placements[i], +1)
	}
	return placements
}

func TestSkippingCellsSavesWorkAndChangesNoLayout(t *testing.T) {
	for _, c := range []struct{ hosts, zones, cellSize int }{{50, 5, 0}, {103, 5, 0}, {200, 3, 0}, {251, 1, 0}, {300, 7, 10}, {600, 5, 0}} {
		cells, groups := formCells(hostsIn(c.hosts, c.zones), c.cellSize, 5), c.hosts*20/3
		var got, want []Placement
		skipping := allocations(func() { got = placeGroups(cells, groups, 5) })
		trying := allocations(func() { want = placeTryingEveryCell(cells, groups, 5) })
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("%+v: the layouts differ", c)
		}
		if c.hosts == 600 && skipping > trying/20 {
			t.Fatalf("%+v: %d allocations, and %d if every cell is tried", c, skipping, trying)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		hosts := drawHosts(t)
		replicas := rapid.IntRange(1, min(5, len(hosts))).Draw(t, "replicas")
		cells := formCells(hosts, replicas+rapid.IntRange(0, 6).Draw(t, "further hosts"), replicas)
		if got, want := placeGroups(cells, 60, replicas), placeTryingEveryCell(cells, 60, replicas); !reflect.DeepEqual(got, want) {
			t.Fatalf("the layout is %v, want %v", got, want)
		}
	})
}

// adminTraffic counts what passes through the admin ports of a fleet.
type adminTraffic struct {
	copies       atomic.Int64 // whole, or as changes
	whole, marks atomic.Int64
}

type watchedListener struct {
	net.Listener
	seen *adminTraffic
}

func (l watchedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return watchedConn{conn, l.seen}, err
}

type watchedConn struct {
	net.Conn
	seen *adminTraffic
}

func (c watchedConn) Write(p []byte) (int, error) {
	c.seen.copies.Add(int64(bytes.Count(p, []byte(`"own":{`))))
	c.seen.whole.Add(int64(bytes.Count(p, []byte(`"groups":[{`))))
	return c.Conn.Write(p)
}

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.seen.marks.Add(int64(bytes.Count(p[:n], []byte(`"op":"founded"`))))
	return n, err
}

// newWatched is newFleet with cells of three, whose admin ports are watched until their hosts restart.
func newWatched(t *testing.T, hosts, groups int) (*testFleet, *adminTraffic) {
	t.Helper()
	f, seen := newFleet(t, hosts, groups, 3), new(adminTraffic)
	for _, h := range f.file.Hosts {
		l, err := testenv.Listen(h.Admin)
		f.must(err)
		f.options[h.ID] = Options{Cluster: f.file, Listener: watchedListener{l, seen}}
	}
	return f, seen
}

func TestAStartingHostIsSentTheDirectoryOnlyIfItDiffers(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, seen := newWatched(t, 6, 4)
		clear(f.up("v1").options)
		f.stop(6)
		seen.copies.Store(0)
		f.must(f.start(6, "v1"))
		if n := seen.copies.Load(); n != 0 {
			t.Errorf("a host whose copy is current was sent %d", n)
		}

		// The record grows on one bystander, with no new version. No directory host is up to pass that on.
		dir := *f.agent(6).Directory()
		f.stop(6)
		f.stop(dir.Own.Hosts...)
		dir.noteRecovery(reservations, 1<<60)
		bystander, _ := dir.Host(except(dir.hostIDs(), append(slices.Clone(dir.Own.Hosts), 6)...)[0])
		f.must(f.handRecord(f.ctx, bystander, &dir))
		seen.copies.Store(0)
		f.must(f.start(6, "v1"))
		if n, got := seen.copies.Load(), f.agent(6).Directory(); n != 1 || got.Version != dir.Version || !got.hasRecordOf(&dir) {
			t.Errorf("the host was sent %d copies, and has version %d with the record %v; want one, and %d with %v", n, got.Version, got.Recoveries, dir.Version, dir.Recoveries)
		}
	})
}

// beginInit writes the first directory while some hosts are away, so that the groups of their cells cannot be founded.
func (f *testFleet) beginInit(away ...afloat.HostID) {
	f.t.Helper()
	f.startAll()
	clear(f.options)
	const id = 7
	for _, h := range f.file.Hosts {
		f.must(f.order(f.ctx, h.ID, "init/join", order{ClusterID: id}))
	}
	f.stop(away...)
	a, first := f.agent(1), f.file.draft().next()
	first.Kind, first.ClusterID, first.Own.Founded = "counter", id, true
	f.must(a.create(f.ctx, first.Own, directoryKind))
	f.must(retry(f.ctx, forever, func() error { _, err := a.propose(f.ctx, command{Op: opFound, Directory: first}); return err }))
}

// Each host needs the first version, the one that it founds its groups by, and the last. The operator's client fetches some too.
func TestInitSendsEachHostFewCopiesAndEachMarkOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const hosts = 30
		f, seen := newWatched(t, hosts, hosts)
		f.up("v1")
		if copies, marks := seen.copies.Load(), seen.marks.Load(); copies > 4*hosts || marks != hosts {
			t.Errorf("%d hosts that lead a group each were sent %d copies, and sent %d marks", hosts, copies, marks)
		}
	})
}

func TestAnUnfinishedBootstrapHoldsBackMarksAndNoOtherNews(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, seen := newWatched(t, 12, 12)
		f.beginInit(9, 12)
		time.Sleep(2 * longPoll)
		const follower = 4 // it holds no replica of the directory
		held := f.agent(follower).newest().Version
		f.must(f.start(9, "v1"))
		time.Sleep(2 * longPoll)
		dir := *f.agent(1).newest()
		if !dir.beingFounded() || dir.Own.Has(follower) || seen.marks.Load() != 9 {
			t.Fatalf("after %d marks the directory is %+v", seen.marks.Load(), dir)
		}
		if now := f.agent(follower).newest().Version; now != held || held >= dir.Version {
			t.Errorf("a follower went from version %d to %d while the directory, which is at %d, only marked groups", held, now, dir.Version)
		}

		dir.noteRecovery(reservations, 1<<60)
		for _, id := range dir.Own.Hosts {
			h, _ := dir.Host(id)
			f.must(f.handRecord(f.ctx, h, &dir))
		}
		f.must(retry(f.ctx, longPoll/10, func() error {
			if !f.agent(follower).newest().hasRecordOf(&dir) {
				return errors.New("the record is held back")
			}
			return nil
		}))
		f.must(f.start(12, "v1"))
		f.awaitHealth()
	})
}

func TestOnlyMarksOfAnUnfinishedBootstrapLeaveATagAsItIs(t *testing.T) {
	first := Cluster{Hosts: hostsIn(4, 3), Groups: 2, Replicas: 3}.draft().next()
	for name, change := range map[string]func(*Directory){
		"":                func(*Directory) {},
		"the last mark":   func(d *Directory) { d.Groups[1].Founded = true },
		"a retirement":    func(d *Directory) { d.Retired = append(d.Retired, 9) },
		"a recovery":      func(d *Directory) { d.noteRecovery(1, 1<<60) },
		"another history": func(d *Directory) { d.Incarnation++ },
		"another cluster": func(d *Directory) { d.ClusterID++ },
		"a new host":      func(d *Directory) { d.Hosts = append(d.Hosts, Host{ID: 9}) },
	} {
		next := first.next()
		next.Groups[0].Founded = true
		if change(next); (next.tag() == first.tag()) != (name == "") || !next.Groups[0].Founded {
			t.Errorf("after a mark and %q the tag is %s, and was %s", name, next.tag(), first.tag())
		}
	}
}
