package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestChecksumsAgreeUnderLoadAndAreOfTheState(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		verify := f.write()
		for range 20 {
			if sums, err := f.Checksum(f.ctx, 1); err != nil || !sums.Equal || len(sums.Replicas) != 3 {
				t.Fatalf("%+v, %v", sums, err)
			}
		}
		verify()
		n, err := f.count(1)
		f.must(err)
		f.stop(3)
		sums, err := f.Checksum(f.ctx, 1)
		f.must(err)
		want := fmt.Sprintf("%x", sha256.Sum256(binary.BigEndian.AppendUint64(nil, n)))
		if r := sums.Replicas; sums.Equal || sums.Differ() || r[0].Checksum != want || r[1].Checksum != want || r[2].Error == "" {
			t.Fatalf("with host 3 down: %+v, want %s", sums, want)
		}
	})
}

func TestAChecksumFindsAReplicaThatHasDiverged(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.skewed = 2
		f.up("v1")
		sums, err := f.Checksum(f.ctx, 1)
		f.must(err)
		if r := sums.Replicas; sums.Equal || !sums.Differ() || r[0].Checksum != r[2].Checksum || r[1].Checksum == r[0].Checksum {
			t.Fatalf("%+v", sums)
		}
	})
}

func TestACommitComparesTheReplicasAndIsRefusedIfTheyDiffer(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 2, 3)
		f.skewed = 2
		f.up("v1")
		f.must(f.Forward(f.ctx, Rollout{NoCompare: true})) // so that the commit is the first to compare
		f.mustFail(f.Commit(f.ctx, Rollout{}), ErrRefused, "differ in groups 1, 2")
		plan, err := f.PlanCommit(f.ctx, Rollout{})
		f.must(err)
		f.mustFail(plan.Blocked(), ErrRefused, "differ in groups 1, 2")
		f.mustFail(f.Commit(f.ctx, Rollout{Planned: &plan}), ErrRefused, "differ in groups 1, 2")
		f.must(f.Back(f.ctx, Rollout{}))
	})
}

func TestReplicasThatDifferMakeTheFleetUnhealthyUntilTheyAreFoundEqual(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.skewed = 2
		f.up("v1")
		compare := func() { _, err := f.Checksum(f.ctx, 1); f.must(err) }
		expectDiverged := func(when string) {
			t.Helper()
			f.must(f.AwaitLeaders(f.ctx))
			if st, err := f.Status(f.ctx); err != nil || st.Healthy || st.Groups.Diverged != 1 {
				t.Fatalf("%s, the groups are %+v, and the problems %q; %v", when, st.Groups, st.Problems, err)
			}
		}
		compare()
		expectDiverged("after the comparison")
		f.stop(1, 2, 3)
		for _, h := range f.file.Hosts {
			f.must(f.start(h.ID, "v1"))
		}
		expectDiverged("after a restart of every host")
		f.stop(2)
		compare()
		expectDiverged("after a comparison without the odd one")

		f.wipe(2)
		f.skewed = 0
		f.must(f.start(2, "v1"))
		f.awaitStatus("only the difference is left", func(st Status) bool { return len(st.Problems) == 1 })
		compare()
		f.awaitHealth()
	})
}

func TestAKindWhoseSnapshotsVaryIsCommittedUncompared(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.skewed, f.amend = 2, func(k *afloat.Kind) { k.SnapshotsVary = true }
		f.up("v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		if sums, err := f.Checksum(f.ctx, 1); err != nil || !sums.Differ() {
			t.Fatalf("%+v, %v", sums, err)
		}
		f.awaitHealth()
		f.must(f.Commit(f.ctx, Rollout{}))
	})
}

// busyReplicas answers as a group does in which some replica misses each checksum, unless none has been started for as long as a snapshot takes.
type busyReplicas struct {
	http.RoundTripper
	snapshotTime time.Duration

	mu      sync.Mutex
	started time.Time
	misses  bool
}

func (b *busyReplicas) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/v1/group/checksum" {
		return b.RoundTripper.RoundTrip(r)
	}
	body, _ := r.GetBody()
	text, _ := io.ReadAll(body)
	asks := strings.Contains(string(text), "index")
	b.mu.Lock()
	if !asks {
		b.misses, b.started = time.Since(b.started) < b.snapshotTime, time.Now()
	}
	misses := asks && b.misses
	b.mu.Unlock()
	if misses {
		return nil, errMissed
	}
	return b.RoundTripper.RoundTrip(r)
}

func TestACommitLetsBusyReplicasFinishTheirSnapshots(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.must(f.Forward(f.ctx, Rollout{}))
		f.awaitHealth()
		c := f.newClient(ClientOptions{Patience: 5 * time.Second})
		c.http.Transport = &busyReplicas{RoundTripper: c.http.Transport, snapshotTime: 3 * time.Second, started: time.Now()}
		plan, err := c.PlanCommit(f.ctx, Rollout{})
		f.must(err)
		f.must(plan.Blocked())
	})
}
