package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// startAll starts every host, and founds nothing.
func (f *testFleet) startAll() {
	f.t.Helper()
	for _, h := range f.file.Hosts {
		f.must(f.start(h.ID, "v1"))
	}
	f.Client = f.newClient(ClientOptions{})
}

// expectWaiting checks that every host waits, holds nothing, and gives the reason wherever it is asked.
func (f *testFleet) expectWaiting(words string) {
	f.t.Helper()
	for _, h := range f.file.Hosts {
		a := f.agent(h.ID)
		f.mustFail(a.Waiting(), nil, words)
		f.mustFail(f.get(f.ctx, h.ID, "/readyz", nil), nil, words)
		var health string
		f.must(f.get(f.ctx, h.ID, "/healthz", &health))
		groups, err := a.Host().Groups(f.ctx)
		if f.must(err); len(groups) > 0 || a.Directory() != nil || a.Host().ClusterID() != 0 || !strings.Contains(health, words) {
			f.t.Fatalf("host %d holds %+v of cluster %s, routes by %+v, and says %q", h.ID, groups, a.Host().ClusterID(), a.Directory(), health)
		}
	}
}

func (f *testFleet) expectAdvice(want, never string) {
	f.t.Helper()
	st, err := f.Status(f.ctx)
	if f.must(err); st.Healthy || !strings.Contains(st.Next, want) || strings.Contains(fmt.Sprint(st.Problems), never) {
		f.t.Fatalf("status says %q, and then: %s", st.Problems, st.Next)
	}
}

func TestOnlyInitFoundsAClusterAndOnlyOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 3, 3)
		f.startAll()
		f.expectAdvice("afloat init", "recover")
		f.mustFail(f.newClient(ClientOptions{Patience: time.Millisecond}).Forward(f.ctx, Rollout{}), errNotFounded)
		f.stop(4)
		_, err := f.newClient(ClientOptions{Patience: time.Millisecond}).Init(f.ctx)
		f.mustFail(err, nil, "start host 4")
		f.must(f.start(4, "v1"))
		f.expectWaiting("afloat init")

		for _, want := range []bool{true, false} {
			if founded, err := f.found(f.ctx, f.newClient(ClientOptions{})); err != nil || founded != want {
				t.Fatalf("Init returned %v, %v; want %v", founded, err, want)
			}
			for _, h := range f.file.Hosts {
				f.must(f.agent(h.ID).Waiting())
			}
		}
		f.write()()
	})
}

func TestHostsWithoutTheirVolumesWaitAndAreNotFoundedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.write()()
		before, err := f.count(1)
		f.must(err)
		f.stop(1, 2, 3)
		for _, h := range f.file.Hosts {
			f.must(os.Rename(h.Data, h.Data+"-unmounted"))
		}
		f.startAll()
		f.mustFail(f.order(f.ctx, 1, "init", order{}), nil, "belongs to no cluster")
		f.expectAdvice("mount the hosts' volumes", "recover")
		f.expectWaiting("check that this host's volume is mounted")

		f.stop(1, 2, 3)
		for _, h := range f.file.Hosts {
			f.must(errors.Join(os.RemoveAll(h.Data), os.Rename(h.Data+"-unmounted", h.Data), f.start(h.ID, "v1")))
		}
		f.awaitHealth()
		if after, err := f.count(1); err != nil || after != before {
			t.Fatalf("the counter was %d, and is %d (%v)", before, after, err)
		}
	})
}

// discard throws a stopped host's store away, with all that could show that it ever had one.
func (f *testFleet) discard(id afloat.HostID) {
	f.t.Helper()
	f.wipe(id)
	f.must(os.RemoveAll(f.config(id, "v1").RuntimeDir))
}

// The directory's hosts have lost everything and rebooted, so only the others can tell that there is a cluster.
func TestInitRefusesWhileAnyHostHoldsACluster(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 5, 3, "v1")
		own := f.awaitHealth().Directory.Own.Hosts
		f.stop(own...)
		for _, id := range own {
			f.discard(id)
			f.must(f.start(id, "v1"))
		}
		_, err := f.newClient(ClientOptions{Patience: time.Millisecond}).Init(f.ctx)
		f.mustFail(err, nil, "exists on", "nothing was founded")
		_ = f.order(f.ctx, 1, "init", order{}) // as from an operator whose file lists only that host
		for _, id := range own {
			_, err := f.agent(id).Host().Group(DirectoryGroup).Status(f.ctx)
			f.mustFail(err, afloat.ErrNoReplica)
		}
	})
}

// No host of the cluster file has its volume, or can tell. Only a host that joined later knows the cluster.
func TestInitDoesNotFoundAgainUnderAnIDThatItsHostsLearnedFromAPeer(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.join(4, "a", "v1")
		f.awaitStatus("host 4 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 4 })
		f.must(f.AddReplica(f.ctx, 1, 4))
		f.write()()
		before, err := f.count(2)
		f.must(err)
		f.stop(1, 2, 3)
		for _, h := range f.file.Hosts {
			f.must(os.Rename(h.Data, h.Data+".volume"))
			f.discard(h.ID)
		}
		f.startAll()
		f.must(retry(f.ctx, forever, func() error {
			if r, err := f.agent(1).Report(f.ctx); err != nil || r.Cluster+r.MetCluster == 0 {
				return errors.New("host 4 has not connected yet")
			}
			return nil
		}))
		_, err = f.Init(f.ctx)
		f.mustFail(err, ErrRefused, "nothing was founded", "Mount their volumes")
		for _, h := range f.file.Hosts {
			if r, err := f.agent(h.ID).Report(f.ctx); err != nil || r.Accepted {
				t.Fatalf("the folder beneath the volume of host %d is accepted (%v)", h.ID, err)
			}
		}

		f.stop(1, 2, 3)
		for _, h := range f.file.Hosts {
			f.wipe(h.ID)
			f.must(os.Rename(h.Data+".volume", h.Data))
		}
		f.startAll()
		if after, err := f.count(2); err != nil || after != before {
			t.Fatalf("the counter was %d, and is %d (%v)", before, after, err)
		}
	})
}

func TestInitsAtOnceFoundOneCluster(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 8, 3)
		f.startAll()
		plan, err := f.PlanInit(f.ctx)
		f.must(err)
		var operators sync.WaitGroup
		for range 6 {
			operators.Go(func() {
				if _, err := f.newClient(ClientOptions{}).Init(f.ctx, plan.Token); err != nil {
					t.Error(err)
				}
			})
		}
		operators.Wait()
		f.awaitHealth()
		f.expectOneHistory()
	})
}

// Each host meets each fault at each step of the founding.
func TestAFoundingOutlastsAHostThatDiesOrIsWipedAtAnyPoint(t *testing.T) {
	const died, wiped, wipedAndRebooted = 0, 1, 2
	for round := range 36 {
		victim, fault, step := afloat.HostID(1+round%4), round/4%3, round/12
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 4, 8, 3)
				f.startAll()
				ctx, cutOff := context.WithCancel(f.ctx)
				ended := make(chan struct{})
				go func() { defer close(ended); _, _ = f.found(ctx, f.newClient(ClientOptions{})) }()
				f.awaitFoundingStep(step, ended)
				f.stop(victim)
				cutOff()
				switch <-ended; fault {
				case died:
				case wiped:
					f.wipe(victim)
				case wipedAndRebooted:
					f.discard(victim)
				}
				f.must(f.start(victim, "v1"))
				_, err := f.found(f.ctx, f.newClient(ClientOptions{Patience: 10 * time.Second}))
				if fault != died && errors.Is(err, afloat.ErrNotAccepted) { // the cluster exists, so it is for the operator to accept a new disk
					f.mustAskFor(err, fmt.Sprint(victim))
					_, err = f.Directory(f.ctx)
					f.must(err)
					f.accept(victim)
					_, err = f.Init(f.ctx)
				}
				f.must(err)
				f.awaitHealth()
				f.expectOneHistory()
				f.write()()
			})
		})
	}
}

// awaitFoundingStep returns a moment after host 1 has drawn the cluster's id, has a directory's group, or has its first directory.
func (f *testFleet) awaitFoundingStep(step int, ended <-chan struct{}) {
	a := f.agent(1)
	reached := []func() bool{
		func() bool { return a.Host().ClusterID() != 0 },
		func() bool { _, err := a.Host().Group(DirectoryGroup).Status(f.ctx); return err == nil },
		func() bool { return a.newest().Version > 0 },
	}[step]
	for !reached() {
		select {
		case <-ended:
			return
		case <-time.After(50 * time.Microsecond):
		}
	}
	time.Sleep(rand.N(5 * time.Millisecond))
}

func (f *testFleet) expectOneHistory() {
	f.t.Helper()
	histories := map[afloat.GroupID]afloat.Incarnation{}
	for _, h := range f.file.Hosts {
		groups, err := f.agent(h.ID).Host().Groups(f.ctx)
		f.must(err)
		for _, g := range groups {
			if other, ok := histories[g.Group]; ok && other != g.Incarnation {
				f.t.Fatalf("group %d was founded twice: as %s, and as %s", g.Group, other, g.Incarnation)
			}
			histories[g.Group] = g.Incarnation
		}
	}
}
