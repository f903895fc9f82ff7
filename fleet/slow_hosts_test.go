package fleet

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// padded is a counter whose snapshot is large. Unless pace is nil, it is called for each piece that is restored.
type padded struct {
	counter
	pace func()
}

const paddedPieces, paddedPieceBytes = 16, 64 << 10

func (p *padded) Snapshot(at afloat.Point) func(io.Writer) error {
	write := p.counter.Snapshot(at)
	return func(w io.Writer) error {
		if _, err := w.Write(make([]byte, paddedPieces*paddedPieceBytes)); err != nil {
			return err
		}
		return write(w)
	}
}

func (p *padded) Restore(at afloat.Point, r io.Reader) error {
	for range paddedPieces {
		if _, err := io.CopyN(io.Discard, r, paddedPieceBytes); err != nil {
			return err
		}
		if p.pace != nil {
			p.pace()
		}
	}
	return p.counter.Restore(at, r)
}

// startWithPacedRestores returns a fleet on v1 whose one group has a snapshot, and too many entries for a host to count as caught up without it.
func startWithPacedRestores(t *testing.T, pace func()) *testFleet {
	t.Helper()
	f := newFleet(t, 3, 1, 3)
	f.amend = func(k *afloat.Kind) { k.New = func(afloat.GroupID) afloat.StateMachine { return new(padded) } }
	f.amendRelease = map[string]func(*afloat.Kind){"v2": func(k *afloat.Kind) {
		k.New = func(afloat.GroupID) afloat.StateMachine { return &padded{pace: pace} }
	}}
	f.up("v1")
	fanOut(2*appliedSlack, func(int) {
		if _, err := f.add(1, afloat.RequestID{}); err != nil {
			t.Error(err)
		}
	})
	f.must(f.agent(1).Host().Group(1).Snapshot(f.ctx))
	return f
}

func TestASlowHostIsWaitedForWhileItLoadsItsState(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		f := startWithPacedRestores(t, func() { time.Sleep(2 * timeout / paddedPieces) })
		began := time.Now()
		f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}, StartTimeout: timeout}))
		if took := time.Since(began); took < 2*timeout || f.restartCount() != 1 {
			t.Errorf("it took %v, and %d restarts", took, f.restartCount())
		}
	})
}

func TestAHostThatStopsLoadingItsStateIsTakenBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		var pieces atomic.Int64
		givenUp := make(chan struct{})
		f := startWithPacedRestores(t, func() {
			if pieces.Add(1) == paddedPieces/2 {
				<-givenUp
			}
		})
		var release testenv.Once
		defer release.Do(func() { close(givenUp) })
		var began time.Time
		f.mustFail(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}, StartTimeout: timeout, OnEvent: func(e Event) {
			if e.Phase == PhaseCatchingUp {
				began = time.Now()
			} else if e.Phase == PhaseDraining && !began.IsZero() {
				if release.Do(func() { close(givenUp) }); time.Since(began) >= restlessFactor*timeout {
					t.Errorf("it was given up only after %v", time.Since(began))
				}
			}
		}}), nil, "host 1 did not come up on v2", "back on v1")
	})
}

// A host of 4e5f285d reports only its lag, which first rises as it hears from leaders.
func TestAFallingLagIsProgressAndARisingOneIsNot(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		s, way := surveyWithSyncs(nil), catchUp{headway: newHeadway()}
		for _, look := range []struct {
			lag      uint64
			progress bool
		}{{0, false}, {9000, false}, {9500, false}, {6000, true}, {6100, false}, {5990, false}, {3000, true}} {
			before := way.at
			time.Sleep(time.Millisecond)
			s.reports[1].Replicas.ApplyLag = look.lag
			if way.observe(s, 1, s.dir.HeldBy(1)); look.lag > 0 && way.at.After(before) != look.progress {
				t.Errorf("a lag of %d counts as progress: %t", look.lag, !look.progress)
			}
		}
	})
}

// surveyWithSyncs has thirty hosts in five zones. A sync takes 2 ms on all but the given ones.
func surveyWithSyncs(means map[afloat.HostID]time.Duration) *survey {
	s := newSurvey(Cluster{Hosts: hostsIn(30, 5), Groups: 200}.draft().next())
	for _, id := range s.dir.hostIDs() {
		r, mean := new(Report), 2*time.Millisecond
		if given, ok := means[id]; ok {
			mean = given
		}
		r.ID, r.Accepted, r.Release, r.Storage.Authority = id, true, "v1", "flat"
		r.Latency.Sync.Counts[bucketOf(mean)], r.Latency.Sync.Sum = leastSyncs, leastSyncs*mean
		s.add(r)
	}
	for _, p := range s.dir.all() {
		s.leads[p.Group] = &Replica{Group: p.Group, Leader: p.Hosts[0], Voters: p.Hosts}
	}
	return s
}

func TestASlowHostIsNotTheCanary(t *testing.T) {
	type syncs = map[afloat.HostID]time.Duration
	const slow, quick = 20 * time.Millisecond, time.Millisecond
	for name, c := range map[string]struct {
		means         syncs
		ailing, begun []afloat.HostID
		failed        bool
		want          []afloat.HostID // the first host of each of the first waves
	}{
		"the first host, if it is about as quick": {means: syncs{1: 4 * time.Millisecond, 11: quick}, want: []afloat.HostID{1, 6, 2}},
		"the quickest of its wave":                {means: syncs{1: slow, 11: quick, 12: quick / 2}, want: []afloat.HostID{11, 1, 2}},
		"an ailing host goes before its peers":    {means: syncs{24: slow, 9: quick}, ailing: []afloat.HostID{24}, want: []afloat.HostID{9, 24, 1}},
		"no peer of an ailing host":               {means: syncs{12: slow, 24: slow, 22: quick, 27: quick}, ailing: []afloat.HostID{12, 24}, want: []afloat.HostID{27, 24, 12, 1}},
		"one that was begun stays":                {means: syncs{1: slow}, begun: []afloat.HostID{1}, want: []afloat.HostID{1, 6, 2}},
		"one that has failed stays":               {means: syncs{1: slow}, failed: true, want: []afloat.HostID{1, 6, 2}},
	} {
		s := surveyWithSyncs(c.means)
		s.ailing = map[replicaID]bool{}
		for _, id := range c.ailing {
			s.ailing[replicaID{id, s.dir.HeldBy(id)[0].Group}] = true
		}
		if c.failed {
			s.reports[1].Failed = "v2"
		}
		p := s.plan(course{action: actionForward, goal: Goal{"v2", "pebble"}}, c.begun)
		checkWaves(t, s.dir.Hosts, s.dir.all(), p.Waves)
		var firsts []afloat.HostID
		for _, wave := range p.Waves[:len(c.want)] {
			firsts = append(firsts, wave[0])
		}
		if !p.Canary || len(p.Waves[0]) != 1 || !slices.Equal(firsts, c.want) {
			t.Errorf("%s: the waves are %v", name, p.Waves)
		}
	}
}
