package fleet

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/replay"
)

// archiving is an archiver that a test has started.
type archiving struct {
	f     *testFleet
	store timeline.Store
	stop  func() error
	last  atomic.Pointer[timeline.Cut]
	// trouble is the last that the archiver has told of.
	trouble atomic.Pointer[error]
	ended   atomic.Bool
}

func (f *testFleet) newArchive() timeline.Store {
	store, err := timeline.MakeFolder(f.t.TempDir())
	f.must(err)
	return store
}

func (f *testFleet) archiveTo(store timeline.Store, keep time.Duration, amend ...func(*Client)) *archiving {
	a, ended := &archiving{f: f, store: store}, make(chan error, 1)
	ctx, cancel := context.WithCancel(f.ctx)
	client := f.newClient(ClientOptions{})
	for _, change := range amend {
		change(client)
	}
	f.supervised.Go(func() {
		defer a.ended.Store(true)
		ended <- client.Archive(ctx, store, ArchiveOptions{
			Every: 100 * time.Millisecond, Keep: keep, OnCut: func(c ArchivedCut) { a.last.Store(c.Cut) }, OnTrouble: func(err error) { a.trouble.Store(&err) },
		})
	})
	a.stop = sync.OnceValue(func() error { cancel(); return <-ended })
	return a
}

func (a *archiving) await(what string, met func(*timeline.Cut) bool) *timeline.Cut {
	a.f.t.Helper()
	for sleep(a.f.ctx, 10*time.Millisecond) == nil {
		if c := a.last.Load(); c != nil && met(c) {
			return c
		}
	}
	a.f.t.Fatalf("gave up waiting until %s; the last cut is %v, and the last trouble %v", what, a.last.Load(), *cmp.Or(a.trouble.Load(), new(error)))
	return nil
}

// awaitCut returns a restorable cut that was taken after the call.
func (a *archiving) awaitCut() *timeline.Cut {
	a.f.t.Helper()
	now := time.Now()
	return a.await("there is a new cut", func(c *timeline.Cut) bool { return c.Restorable() && c.Time.After(now) })
}

func (f *testFleet) newCopy() *timeline.Copy {
	local, err := timeline.OpenCopy(f.t.TempDir())
	f.must(err)
	f.t.Cleanup(func() { local.Close() })
	return local
}

// backupAt brings a copy to a cut, and returns that as a backup, with the count of each group.
func (f *testFleet) backupAt(local *timeline.Copy, store timeline.Store, cut *timeline.Cut) (saved *archive.Backup, counts []uint64) {
	f.t.Helper()
	f.must(local.Update(f.ctx, store, nil, cut))
	saved, err := local.Backup(f.ctx, replay.Kinds(f.config(0, "v2").Kinds...))
	f.must(err)
	return saved, f.countsIn(saved)
}

func (f *testFleet) countsIn(saved *archive.Backup) (counts []uint64) {
	for _, g := range saved.Groups {
		file, err := saved.OpenGroup(g.Group)
		f.must(err)
		state, err := io.ReadAll(file)
		f.must(errors.Join(err, file.Close()))
		counts = append(counts, binary.BigEndian.Uint64(state[len(state)-8:]))
	}
	return counts
}

// passToken writes to the first groups in turn, each after the answer of the one before. So at any instant their counts fall by one at one place at most.
// It returns a function that says how many writes were acknowledged, and one that ends them.
func (f *testFleet) passToken(groups int) (acknowledged func() uint64, stop func()) {
	return f.passTokenEvery(groups, 7*time.Millisecond)
}

func (f *testFleet) passTokenEvery(groups int, gap time.Duration) (acknowledged func() uint64, stop func()) {
	var writes atomic.Uint64
	ctx, cancel := context.WithCancel(f.ctx)
	ended := make(chan struct{})
	f.supervised.Go(func() {
		defer close(ended)
		for round := uint64(1); ctx.Err() == nil; round++ {
			for i := range groups {
				if n, err := f.add(afloat.GroupID(i+1), afloat.RequestID{Client: 9, Seq: round, Done: round}); n != round && f.ctx.Err() == nil {
					f.t.Errorf("write %d to group %d is answered %d, %v", round, i+1, n, err)
				}
				if writes.Add(1); !testenv.RealClock { // Otherwise the fake clock would stand still.
					_ = sleep(ctx, gap)
				}
			}
		}
	})
	return writes.Load, func() { cancel(); <-ended }
}

// expectInstants holds each cut up to the last against the rule of passToken, and some cuts against how many writes they must have.
func (f *testFleet) expectInstants(store timeline.Store, last *timeline.Cut, groups int, atLeast map[uint64]uint64) {
	following := f.newCopy()
	for number := uint64(1); number <= last.Number; number++ {
		cut, err := timeline.ReadCut(f.ctx, store, number)
		if f.must(err); !cut.Restorable() {
			continue
		}
		_, counts := f.backupAt(following, store, cut)
		var sum uint64
		for i, n := range counts[:groups] {
			if sum += n; n > counts[max(i-1, 0)] || n+1 < counts[0] {
				f.t.Fatalf("%s has the counts %v, which were never so at one instant", cut, counts)
			}
		}
		if sum < atLeast[number] {
			f.t.Fatalf("%s has %d writes, and %d were acknowledged before it", cut, sum, atLeast[number])
		}
	}
}

// unevenLinks delays each request by more for a host with a higher id.
type unevenLinks struct{ http.RoundTripper }

func (u unevenLinks) RoundTrip(r *http.Request) (*http.Response, error) {
	id, _ := strconv.Atoi(r.Header.Get(hostHeader))
	time.Sleep(time.Duration(max(id-1, 0)) * 15 * time.Millisecond)
	return u.RoundTripper.RoundTrip(r)
}

// No two hosts share a group, and each hears of a cut several writes after the one before.
func TestACutIsOneInstantThoughHostsHearOfItAtDifferentTimes(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const groups = 3
		live := startFleet(t, 3, groups, 1, "v2")
		_, stopWriting := live.passToken(groups)
		store := live.newArchive()
		a := live.archiveTo(store, 0, func(c *Client) { c.http.Transport = unevenLinks{c.http.Transport} })
		first := a.awaitCut()
		last := a.await("there are ten cuts", func(c *timeline.Cut) bool { return c.Number >= first.Number+10 })
		stopWriting()
		live.expectInstants(store, last, groups, nil)
	})
}

func TestEveryCutIsOneInstantThroughKillsARolloutAndNewGroups(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const groups = 6
		live := startFleet(t, 3, groups, 3, "v1")
		acknowledged, stopWriting := live.passToken(groups)
		store := live.newArchive()
		a, atLeast := live.archiveTo(store, 0), map[uint64]uint64{}
		settle := func() {
			before := acknowledged()
			atLeast[a.awaitCut().Number] = before
		}
		settle()
		live.stop(1)
		settle()
		live.must(live.start(1, "v1"))
		live.mustFail(a.stop(), context.Canceled)
		a = live.archiveTo(store, 0)
		live.must(live.Forward(live.ctx, Rollout{Soak: -1}))
		live.must(live.Commit(live.ctx, Rollout{}))
		live.must(live.AddGroups(live.ctx, groups+1, nil))
		settle()
		stopWriting()
		last := a.awaitCut()
		if lag := time.Since(live.agent(2).ArchivedUpTo()); lag < 0 || lag > time.Minute {
			t.Errorf("a host reports a lag of %v", lag)
		}
		live.mustFail(a.stop(), context.Canceled)

		live.expectInstants(store, last, groups, atLeast)
		saved, counts := live.backupAt(live.newCopy(), store, last)
		rounds := acknowledged() / groups
		if want := append(slices.Repeat([]uint64{rounds}, groups), 0); !slices.Equal(counts, want) {
			t.Fatalf("the last cut has %v, want %v", counts, want)
		}
		f := startEmpty(t, 3, 3, "v2")
		f.must(f.Restore(f.ctx, saved, nil))
		f.expectAll("v2", "pebble", "")
		if n, err := f.add(groups, afloat.RequestID{Client: 9, Seq: rounds, Done: rounds}); n != rounds {
			t.Errorf("a retry of the last write is answered %d, %v; want %d", n, err, rounds)
		}
		f.mustFail(f.Archive(f.ctx, store, ArchiveOptions{}), errOtherArchive)
	})
}

// stallable is a store that hangs while a test says so, and then fails that request.
type stallable struct {
	timeline.Store
	stalled, hangs atomic.Bool
}

func (s *stallable) Create(ctx context.Context, name string, data []byte) error {
	if !s.stalled.Load() {
		return s.Store.Create(ctx, name, data)
	}
	for s.hangs.Store(true); s.stalled.Load() && sleep(ctx, 10*time.Millisecond) == nil; {
	}
	return errors.New("the bucket was away")
}

func TestAStalledArchiveStopsNoWriteAndGoesOnFromItsLogOrFromSnapshots(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 3, 2, 3, "v2")
		store := &stallable{Store: live.newArchive()}
		a := live.archiveTo(store, 0)
		first := a.awaitCut()
		store.stalled.Store(true)
		a.await("the archiver hangs, and so copies no more log", func(*timeline.Cut) bool { return store.hangs.Load() })
		live.countUp(1, 2)
		for _, id := range []afloat.HostID{1, 2, 3} { // This drops the log, whoever needs it.
			live.must(live.agent(id).Host().Group(2).Snapshot(live.ctx))
		}
		store.stalled.Store(false)
		cut := a.awaitCut()
		if kept, renewed := cut.Find(1), cut.Find(2); kept.Base != first.Find(1).Base || renewed.Began <= first.Number {
			t.Errorf("after the stall group 1 is %+v, and group 2 is %+v", kept, renewed)
		}
		local := live.newCopy()
		live.backupAt(local, store, first)
		ofAnother := *cut
		ofAnother.Programs = []string{"v2/another"}
		stranger, apply := live.newCopy(), replay.Kinds(live.config(0, "v2").Kinds...)
		live.must(stranger.Update(live.ctx, store, nil, &ofAnother))
		if _, err := stranger.Backup(live.ctx, apply); err == nil || len(cut.Programs) != 1 {
			t.Errorf("the cut has the programs %v, and a build that it lacks applies its log", cut.Programs)
		}
		_, err := stranger.Backup(live.ctx, apply.WithAnyProgram())
		live.must(err)
		if _, counts := live.backupAt(local, store, cut); !slices.Equal(counts, []uint64{1, 2}) {
			t.Errorf("the counts are %v", counts)
		}
	})
}

func TestNoCutIsTakenWithoutAQuorumOrFromReplicasOnProbation(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 3, 1, 3, "v2")
		live.countUp(1)
		dir, err := live.Directory(live.ctx)
		live.must(err)
		endOf := func(hosts []Host) (at *instant, end *afloat.LogEnd) {
			live.must(retry(live.ctx, forever, func() (err error) {
				at = live.pauseFleet(live.ctx, hosts, mostPauseLimit)
				if end, err = at.endOf(1); len(at.absent) > 0 || len(hosts) == 3 && err != nil {
					return errors.Join(err, at.whyAbsent())
				}
				return nil
			}))
			return at, end
		}
		if _, end := endOf(dir.Hosts[:1]); end != nil {
			t.Errorf("one host of three gives the end %+v", end)
		}
		suspect := live.agent(2).Host().Group(1)
		live.must(suspect.SetProbation(live.ctx, true))
		at, end := endOf(dir.Hosts)
		if sources := at.sources(end, end.Last.Index); slices.Contains(sources, 2) || len(sources) == 0 {
			t.Errorf("the sources are %v", sources)
		}
		live.mustFail(suspect.ReadLog(live.ctx, end.Incarnation, end.Last, end.Last, nil), afloat.ErrProbation)
	})
}

type watchedCounter struct {
	counter
	onSnapshot func(afloat.Point)
}

func (c *watchedCounter) Snapshot(at afloat.Point) func(io.Writer) error {
	c.onSnapshot(at)
	return c.counter.Snapshot(at)
}

func TestAGroupWithoutAQuorumIsNamedAndTheOthersLogIsStillCopied(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 3, 3, 1, "v2") // Each host has one group, and the directory.
		live.countUp(1, 2, 3)
		dir, err := live.Directory(live.ctx)
		live.must(err)
		lost, kept := dir.Groups[0], dir.Groups[1]
		store := live.newArchive()
		a := live.archiveTo(store, 0)
		a.awaitCut()
		live.stop(lost.Hosts[0])
		_, err = live.add(kept.Group, afloat.RequestID{Client: 8, Seq: 1})
		live.must(err)
		written := time.Now()
		uneven := *a.await("a group is behind", func(c *timeline.Cut) bool { return len(c.Behind) > 0 && c.Time.After(written) })
		if named := live.agent(kept.Hosts[0]).ArchiveWaitsFor(); named != lost.Group || uneven.Restorable() {
			t.Errorf("group %d is lost, a host names %d, and the cut is %+v", lost.Group, named, uneven)
		}
		live.mustFail(live.newCopy().Update(live.ctx, store, nil, &uneven), timeline.ErrEmpty, "no quorum")
		inStep, err := timeline.Newest(live.ctx, store, nil)
		if live.must(err); inStep.Number != uneven.LastInStep {
			t.Errorf("the newest is %s, and the last in step is cut %d", inStep, uneven.LastInStep)
		}
		following, want := live.newCopy(), []uint64{1, 2, 3}
		live.backupAt(following, store, inStep)
		want[kept.Group-1]++
		uneven.AcceptBehind()
		var toldBehind []afloat.GroupID
		live.amend = func(kind *afloat.Kind) {
			kind.New = func(group afloat.GroupID) afloat.StateMachine {
				return &watchedCounter{onSnapshot: func(at afloat.Point) {
					if at.Behind && at.Recovering {
						toldBehind = append(toldBehind, group)
					}
				}}
			}
		}
		if _, counts := live.backupAt(live.newCopy(), store, &uneven); !slices.Equal(counts, want) {
			t.Errorf("%s has %v, want %v", &uneven, counts, want)
		}
		if live.amend = nil; !slices.Equal(toldBehind, []afloat.GroupID{lost.Group}) {
			t.Errorf("group %d is behind, and the state machines of %v were told so", lost.Group, toldBehind)
		}

		live.must(live.start(lost.Hosts[0], "v2"))
		_, err = live.add(lost.Group, afloat.RequestID{Client: 8, Seq: 1})
		live.must(err)
		want[lost.Group-1]++
		cut := a.awaitCut()
		if _, counts := live.backupAt(following, store, cut); !slices.Equal(counts, want) || cut.Find(kept.Group).Began != inStep.Find(kept.Group).Began {
			t.Errorf("%+v has %v, want %v and no gap", cut, counts, want)
		}
	})
}

func TestAnArchiveIsPrunedByAgeAndAFenceEndsIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const keep = 500 * time.Millisecond
		live := startFleet(t, 1, 2, 1, "v2")
		_, stopWriting := live.passToken(2)
		store := live.newArchive()
		a := live.archiveTo(store, keep)
		first := a.awaitCut()
		a.await("the first cut is deleted", func(*timeline.Cut) bool {
			_, err := timeline.ReadCut(live.ctx, store, first.Number)
			return errors.Is(err, timeline.ErrDamaged)
		})
		live.must(timeline.Fence(live.ctx, store, first))
		last, err := timeline.Newest(live.ctx, store, first)
		live.must(err)
		live.mustFail(a.awaitEnd(), timeline.ErrFenced)
		live.must(live.Unfence(live.ctx)) // The writer waits for its last answer.
		stopWriting()
		live.mustFail(live.Archive(live.ctx, store, ArchiveOptions{}), timeline.ErrFenced)
		summary, err := timeline.Check(live.ctx, store, nil)
		if live.must(err); !summary.Fenced || summary.Last.Hash != last.Hash || summary.First.Number <= first.Number {
			t.Fatalf("after the fence behind %s, the archive is %+v", last, summary)
		}
		oldest, err := timeline.Before(live.ctx, store, last.Time.Add(-keep))
		live.must(err)
		live.backupAt(live.newCopy(), store, oldest)
		_, err = timeline.Before(live.ctx, store, first.Time)
		live.mustFail(err, timeline.ErrEmpty)
	})
}
