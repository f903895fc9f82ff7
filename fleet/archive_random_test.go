package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/replay"
)

// archiveTrial runs two archivers, which prune, and a standby through random troubles.
type archiveTrial struct {
	*testFleet
	random  *rand.Rand
	store   timeline.Store
	program *renamedProgram
	standby string
	// acknowledged counts the writes of passToken, to the first trialGroups groups.
	acknowledged func() uint64
	stores       [2]*freezing
	stops        [2]func()

	mu sync.Mutex
	// announced has the cuts that an archiver has called restorable, and that have not been checked yet.
	announced []*timeline.Cut
	// record has how many writes were acknowledged by some times, and began when each program began to serve.
	record []writesBy
	began  map[string]time.Time
}

type writesBy struct {
	time   time.Time
	writes uint64
}

const trialGroups, trialKeep = 3, 20 * time.Second

func (r *archiveTrial) startArchiver(i int) {
	ctx, cancel := context.WithCancel(r.ctx)
	client, ended := r.newClient(ClientOptions{}), make(chan struct{})
	client.http.Transport = &renamedProgram{RoundTripper: client.http.Transport, shared: r.program}
	r.stores[i], r.stops[i] = &freezing{Store: r.store}, func() { cancel(); <-ended }
	store := r.stores[i]
	r.supervised.Go(func() {
		defer close(ended)
		_ = client.Archive(ctx, store, ArchiveOptions{Every: time.Second + time.Duration(i)*time.Millisecond*370, Keep: trialKeep, OnCut: func(c ArchivedCut) {
			r.mu.Lock()
			defer r.mu.Unlock()
			if c.Restorable() {
				r.announced = append(r.announced, c.Cut)
			}
		}})
	})
}

func (r *archiveTrial) rollOut() {
	name := fmt.Sprint("build-", len(r.began))
	r.began[name] = time.Now()
	r.program.name.Store(&name)
}

func (r *archiveTrial) makeTrouble() {
	i, host := r.random.IntN(2), afloat.HostID(1+r.random.IntN(3))
	switch r.random.IntN(7) {
	case 0:
		r.rollOut()
	case 1:
		r.stores[i].freeze.Store(!r.stores[i].freeze.Load())
		r.stores[1-i].freeze.Store(false)
	case 2:
		r.stops[i]()
		r.startArchiver(i)
	case 3:
		r.stop(host)
		r.must(r.start(host, "v2"))
		r.awaitHealth()
	case 4:
		dir, err := r.Directory(r.ctx)
		r.must(err)
		r.must(r.AddGroups(r.ctx, len(dir.Groups)+1, nil))
	case 5: // This leaves a gap in the group's archived log, as a forced recovery does.
		for id := range afloat.HostID(3) {
			_ = r.agent(id + 1).Host().Group(afloat.GroupID(host)).Snapshot(r.ctx)
		}
	case 6:
		if files, _ := filepath.Glob(r.standby + "/*"); len(files) > 0 {
			r.must(os.WriteFile(files[r.random.IntN(len(files))], []byte("rotten"), 0o600))
		}
	}
}

// checkAnnounced waits for a new cut, and then restores each announced one, from nothing and through the standby.
func (r *archiveTrial) checkAnnounced() {
	now, cuts := time.Now(), []*timeline.Cut(nil)
	r.record = append(r.record, writesBy{now, r.acknowledged()})
	for !slices.ContainsFunc(cuts, func(c *timeline.Cut) bool { return c.Time.After(now.Add(time.Millisecond)) }) {
		r.must(sleep(r.ctx, 100*time.Millisecond))
		r.mu.Lock()
		cuts, r.announced = append(cuts, r.announced...), nil
		r.mu.Unlock()
	}
	r.record = append(r.record, writesBy{time.Now(), r.acknowledged()})
	slices.SortFunc(cuts, func(a, b *timeline.Cut) int { return a.Time.Compare(b.Time) })
	for _, cut := range cuts {
		if time.Since(cut.Time) > trialKeep/2 { // It may be pruned while it is read.
			continue
		}
		found, err := timeline.Before(r.ctx, r.store, cut.Time)
		if r.must(err); found.Hash != cut.Hash {
			r.t.Fatalf("%s was announced, and its time finds %s", cut, found)
		}
		r.checkRestore(r.t.TempDir(), cut)
		r.checkRestore(r.standby, cut)
	}
}

func (r *archiveTrial) checkRestore(dir string, cut *timeline.Cut) {
	local, err := timeline.OpenCopy(dir)
	r.must(err)
	defer local.Close()
	_ = local.ForgetIfDamaged()
	if err := local.Update(r.ctx, r.store, nil, cut); errors.Is(err, timeline.ErrOlderCut) { // An archiver may announce its cut late.
		return
	} else if err != nil {
		r.t.Fatalf("%s was announced: %v", cut, err)
	}
	apply := replay.Kinds(r.config(0, "v2").Kinds...).WithAnyProgram()
	saved, err := local.Backup(r.ctx, func(ctx context.Context, scratch string, jobs []timeline.Job) ([]afloat.GroupBackup, error) {
		for _, job := range jobs {
			if job.Refusal != nil || !slices.Equal(job.Programs, cut.Programs) {
				r.t.Errorf("the log of group %d in %s goes to %v (%v)", job.Saved.Group, cut, job.Programs, job.Refusal)
			}
			if since, err := timeline.ReadCut(ctx, r.store, job.Since); err == nil && since.Time.Before(r.began[cut.Programs[0]]) {
				r.t.Errorf("%s is given the log of group %d from %s on, which is before it served", cut.Programs[0], job.Saved.Group, since)
			}
		}
		return apply(ctx, scratch, jobs)
	})
	r.must(err)
	counts, sum := r.countsIn(saved)[:trialGroups], uint64(0)
	for i, n := range counts {
		if sum += n; n > counts[max(i-1, 0)] || n+1 < counts[0] {
			r.t.Fatalf("%s has the counts %v, which were never so at one instant", cut, counts)
		}
	}
	for _, by := range r.record {
		if by.time.Before(cut.Time) && sum < by.writes || by.time.After(cut.Time) && sum > by.writes+1 {
			r.t.Fatalf("%s has %d writes, and %d were acknowledged at %v", cut, sum, by.writes, by.time)
		}
	}
}

func TestEveryAnnouncedCutIsRestoredRightlyThroughRandomTroubles(t *testing.T) {
	if testenv.RealClock {
		t.Skip("each trial spans minutes")
	}
	t.Parallel()
	for seed := range testenv.Sample(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				live := startFleet(t, 3, trialGroups, 3, "v2")
				r := &archiveTrial{
					testFleet: live, random: rand.New(rand.NewPCG(uint64(seed), 0)), store: live.newArchive(), program: new(renamedProgram),
					standby: t.TempDir(), began: map[string]time.Time{},
				}
				var stopWriting func()
				r.acknowledged, stopWriting = live.passTokenEvery(trialGroups, 70*time.Millisecond)
				defer stopWriting()
				r.rollOut()
				for i := range r.stops {
					r.startArchiver(i)
					defer func() { r.stops[i]() }()
				}
				for range 40 {
					r.makeTrouble()
					r.checkAnnounced()
				}
				if last, err := timeline.Last(r.ctx, r.store); err != nil || last.Oldest == 1 || len(r.began) < 2 {
					t.Errorf("the trial has not pruned, or not rolled out: %+v, %v, %v", last, slices.Collect(maps.Keys(r.began)), err)
				}
			})
		})
	}
}
