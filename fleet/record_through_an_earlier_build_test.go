package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 4 stands for one on a build from before the record of recoveries, which hands on the directory's version without it.
// Hosts 5 and 6 start while only that answers, and must take the same version again from a host that has the record.
func TestHostsThatWereGivenUpHearOfItThoughAnEarlierBuildHasShownThemTheSameVersion(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(f *testFleet) { f.secure() })
		dir, err := f.Directory(f.ctx)
		f.must(err)
		stripped := *dir
		stripped.Recoveries = nil
		f.stop(1, 2, 3, 4)
		f.impersonate(4, func(*http.Request) (any, error) { return &stripped, nil })
		for _, id := range []afloat.HostID{5, 6, 1, 2, 3} {
			f.must(f.start(id, "v1"))
		}
		f.must(retry(f.ctx, longPoll+5*time.Second, func() error {
			ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
			defer cancel()
			if _, err := f.agent(5).Host().Group(1).Read(ctx, nil); err == nil {
				return errors.New("host 5 reaches the directory, and serves the history that was given up")
			}
			return nil
		}))
	})
}

// The later version comes from a host on an earlier build, or from a replica of the directory that has been on one.
func TestAHostKeepsTheRecordOfARecoveryThatALaterVersionLacks(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(*testFleet) {})
		f.must(f.start(5, "v1"))
		stripped := f.agent(5).Directory().next()
		stripped.Recoveries = nil
		f.agent(5).offerOurs(stripped)
		f.must(retry(f.ctx, forever, func() error {
			if f.agent(5).Directory().Version < stripped.Version {
				return errAgain
			}
			return nil
		}))
		f.stop(1, 2, 3, 4, 5)
		f.must(f.start(5, "v1"))
		f.expectStopped(5)
	})
}

func TestCopiesThatAreMergedHaveTheLaterVersionAndTheFullerRecord(t *testing.T) {
	type list = []afloat.Incarnation
	for _, c := range []struct{ earlier, later, want list }{
		{list{1, 2}, nil, list{1, 2}},
		{list{1, 2}, list{1}, list{1, 2}},
		{list{1, 2}, list{2}, list{1, 2}},
		{list{1}, list{1, 2}, list{1, 2}},
		{list{1, 2}, list{3}, list{1, 2, 3}}, // a restored directory has recorded another
		{list{1, 2}, list{2, 1}, list{2, 1}}, // 1 was drawn again
	} {
		earlier := &Directory{Version: 1, Recoveries: afloat.Recoveries{1: c.earlier}}
		later := &Directory{Version: 2, Recoveries: afloat.Recoveries{1: c.later}}
		for _, got := range []*Directory{earlier.merge(later), later.merge(earlier)} {
			if got.Version != 2 || !slices.Equal(got.Recoveries[1], c.want) || !slices.Equal(later.Recoveries[1], c.later) {
				t.Errorf("%v gives version %d with %v", c, got.Version, got.Recoveries)
			}
		}
	}
}

// strippedReplica stands for one that went back to ea7e7c7, took a snapshot of the directory without the field that it does not know, and came forward again.
func (f *testFleet) strippedReplica(dir *Directory) *registry {
	f.t.Helper()
	stripped := *dir
	stripped.Recoveries = nil
	snapshot, err := json.Marshal(registry{Directory: &stripped})
	replica := &registry{publish: func(*Directory) {}}
	f.must(errors.Join(err, replica.Restore(afloat.Point{}, bytes.NewReader(snapshot))))
	return replica
}

// It applies the placements of the next move, as the driver sends them.
func TestAReplicaOfTheDirectoryThatWasOnAnEarlierBuildGetsTheRecordOfRecoveriesBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(*testFleet) {})
		dir, err := f.Directory(f.ctx)
		f.must(err)
		replica, c := f.strippedReplica(dir), f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			var cmd command
			if body, err := r.GetBody(); err == nil && json.NewDecoder(body).Decode(&cmd) == nil && cmd.Op == opPlace {
				cmd.Incarnation, replica.Claim = dir.Incarnation, Claim{Epoch: cmd.Epoch, Driver: cmd.Driver, Held: true}
				f.must(replica.apply(cmd))
			}
			return send()
		}}
		f.must(c.AddReplica(f.ctx, 1, 1))
		if got := replica.Directory.Recoveries[1]; len(got) == 0 || !slices.Equal(got, dir.Recoveries[1]) {
			t.Fatalf("the other replicas have the record %v, and this one has %v", dir.Recoveries, got)
		}
	})
}

// Hosts merge no copies of two logs, so each of them would forget the record.
func TestADirectoryThatIsRecoveredFromAReplicaWithoutTheRecordOfRecoveriesKeepsIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(*testFleet) {})
		dir, err := f.Directory(f.ctx)
		f.must(err)
		replica := f.strippedReplica(dir)
		f.must(replica.apply(command{Op: opRecover, Incarnation: dir.Incarnation.Recovered(1), Directory: dir}))
		if got := replica.Directory; got.Incarnation == dir.Incarnation || len(got.Recoveries[1]) == 0 {
			t.Fatalf("the hosts have the record %v, and the recovered directory is %+v", dir.Recoveries, got)
		}
	})
}
