package fleet

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// cutCounter is a counter that keeps its count at each cut. A command of eight bytes is the number of a cut.
type cutCounter struct {
	counter
	atCut map[uint64]uint64
}

func (c *cutCounter) Apply(batch []*afloat.Command) error {
	for i, command := range batch {
		if len(command.Data) != 8 {
			if err := c.counter.Apply(batch[i : i+1]); err != nil {
				return err
			}
			continue
		}
		passed := map[uint64]uint64{binary.BigEndian.Uint64(command.Data): c.n}
		maps.Copy(passed, c.atCut)
		c.atCut = passed
	}
	return nil
}

// counterCuts are the [Cuts] of one host. As in the kit, group 1 passes a cut when that begins.
type counterCuts struct {
	f    *testFleet
	host afloat.HostID
	last *atomic.Uint64
}

func (c counterCuts) Begin(ctx context.Context) (uint64, error) {
	cut := c.last.Add(1)
	return cut, c.Pass(ctx, 1, cut)
}

func (c counterCuts) Pass(ctx context.Context, group afloat.GroupID, cut uint64) error {
	_, err := c.f.agent(c.host).Host().Group(group).Propose(ctx, binary.BigEndian.AppendUint64(nil, cut))
	return err
}

func (counterCuts) Release(context.Context, afloat.GroupID, uint64) error { return nil }

func startFleetWithCuts(t *testing.T, groups int) *testFleet {
	f, last := newFleet(t, 3, groups, 3), new(atomic.Uint64)
	f.amend = func(kind *afloat.Kind) {
		kind.New = func(afloat.GroupID) afloat.StateMachine { return new(cutCounter) }
		kind.SnapshotAtCut = func(m afloat.StateMachine, cut uint64) func(io.Writer) error {
			c, _ := m.(*cutCounter)
			return (&counter{n: c.atCut[cut]}).Snapshot(afloat.Point{})
		}
	}
	for _, h := range f.file.Hosts {
		f.options[h.ID] = Options{Cluster: f.file, Cuts: map[string]Cuts{"counter": counterCuts{f, h.ID, last}}}
	}
	return f.up("v2")
}

func TestABackupWithCutsIsOneMomentForAClientThatWritesToGroupsInTurn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const groups = 6
		live := startFleetWithCuts(t, groups)
		acknowledged, stopWriting := live.passTokenEvery(groups, time.Millisecond)
		defer stopWriting()
		client := live.newClient(ClientOptions{})
		client.http.Transport = unevenLinks{client.http.Transport}
		for round := range 4 {
			if round == 3 {
				live.stop(2)
			}
			before := acknowledged()
			saved, err := client.BackupFleet(live.ctx, t.TempDir(), nil)
			live.must(err)
			counts, sum := live.countsIn(saved), uint64(0)
			for i, n := range counts {
				if sum += n; n > counts[max(i-1, 0)] || n+1 < counts[0] {
					t.Fatalf("the backup has the counts %v, which were never so at one moment", counts)
				}
			}
			if sum < before {
				t.Fatalf("the backup has %d writes, and %d were acknowledged before it", sum, before)
			}
		}
	})
}

// oldHosts makes some hosts answer like those of version 0.1.0, which cannot hold writes.
type oldHosts struct {
	http.RoundTripper
	ids []string
}

func (o oldHosts) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.URL.Path, "/hold") && slices.Contains(o.ids, r.Header.Get(hostHeader)) {
		r = r.Clone(r.Context())
		r.URL.Path = "/v1/of-a-later-version"
	}
	return o.RoundTripper.RoundTrip(r)
}

func TestABackupIsOneMomentBesideOldHostsIfEachGroupHasANewVoter(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleetWithCuts(t, 6)
		live.awaitHealth()
		for _, old := range [][]string{{"1", "2"}, {"1", "2", "3"}} {
			client, uneven := live.newClient(ClientOptions{}), false
			client.http.Transport = oldHosts{client.http.Transport, old}
			_, err := client.BackupFleetWith(live.ctx, t.TempDir(), BackupOptions{OnUneven: func() { uneven = true }})
			if live.must(err); uneven != (len(old) == 3) {
				t.Errorf("beside the old hosts %v, the backup is uneven: %v", old, uneven)
			}
		}
	})
}

// endsAfterHold ends a backup, as a kill would, once its hosts hold their writes.
type endsAfterHold struct {
	http.RoundTripper
	end func()
}

func (e endsAfterHold) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.URL.Path, "/cut") || strings.HasSuffix(r.URL.Path, "/pass") {
		e.end()
		return nil, errors.New("killed")
	}
	return e.RoundTripper.RoundTrip(r)
}

func TestWritesGoOnAfterABackupIsKilledWhileItHoldsThem(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleetWithCuts(t, 2)
		ctx, cancel := context.WithCancel(live.ctx)
		client := live.newClient(ClientOptions{})
		client.http.Transport = endsAfterHold{client.http.Transport, cancel}
		_, err := client.BackupFleet(ctx, t.TempDir(), nil)
		live.mustFail(err, context.Canceled)
		live.countUp(1, 2)
	})
}

func TestNoBackupOrCutLeavesOutAnOwnGroupWhoseHostsAreAwayUnlessItIsDissolved(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 1, 1)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1}}, []afloat.HostID{1}
		f.up("v2")
		const dissolved = unlistedGroup + 1
		_, err := f.agent(4).Host().Create(f.ctx, unlistedGroup, "counter", 4)
		f.must(err)
		_, err = f.agent(1).Host().Create(f.ctx, dissolved, "counter", 1, 2, 3)
		f.must(err)
		f.countUp(unlistedGroup, dissolved)
		f.awaitStatus("the groups are announced", func(Status) bool {
			said := f.agent(1).Directory().Announced
			return len(said[3].Unlisted) > 0 && len(said[4].Unlisted) > 0
		})
		a := f.archiveTo(f.newArchive(), 0)
		a.awaitCut()
		f.stop(3)
		_, err = f.onGroup(dissolved, func(g *afloat.Group) ([]byte, error) { return make([]byte, 8), g.Dissolve(f.ctx) })
		f.must(err)
		a.await("a cut lacks the dissolved group", func(c *timeline.Cut) bool { return c.Restorable() && c.Find(dissolved) == nil })
		if saved := f.backUpFleet(t.TempDir()); len(saved.Groups) != 2 {
			t.Errorf("the backup has %+v", saved.Groups)
		}

		hasty := f.newClient(ClientOptions{Patience: time.Second})
		for _, lose := range []func(){func() { f.stop(4) }, func() { f.renew(4) }} {
			lose()
			if _, err := hasty.BackupFleet(f.ctx, t.TempDir(), nil); err == nil || !strings.Contains(err.Error(), "group 5000") {
				t.Errorf("without group 5000, a backup gives %v", err)
			}
			now := time.Now()
			if c := a.await("there is a cut", func(c *timeline.Cut) bool { return c.Time.After(now) }); c.Restorable() || c.Find(unlistedGroup) == nil {
				t.Errorf("without group 5000, the cut is %+v", c)
			}
		}
	})
}
