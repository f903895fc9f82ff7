package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// startWithoutMajority returns a fleet whose directory is on hosts 1 to 3. Group 1 is on hosts 4 to 6, of which 5 and 6 are down.
func startWithoutMajority(t *testing.T) *testFleet {
	t.Helper()
	f := newFleet(t, 6, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
	f.up("v1").awaitHealth()
	f.stop(5, 6)
	return f
}

// A replica of an earlier build applies no op that it does not know, and would be one version behind the others from then on.
// A replica that was rolled back replays the log too, so it is not enough to look at the hosts first.
func TestARecoveryIsRecordedByOpsThatEveryBuildApplies(t *testing.T) {
	f := startWithoutMajority(t)
	c := f.newClient(ClientOptions{})
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		var cmd command
		if body, err := r.GetBody(); err == nil && json.NewDecoder(body).Decode(&cmd) == nil && !slices.Contains([]string{"", "take", "beat", "place"}, cmd.Op) {
			t.Errorf("the directory is sent the op %q", cmd.Op)
		}
		return send()
	}}
	f.must(c.Recover(f.ctx, f.planRecovery(1, 5, 6)))
	if dir, err := f.Directory(f.ctx); err != nil || len(dir.Recoveries[1]) != 1 {
		t.Fatalf("the directory is %+v (%v)", dir, err)
	}
}

func TestARecoveryIsRefusedWhileAHostOfTheDirectoryWouldNotRecordIt(t *testing.T) {
	f := startWithoutMajority(t)
	plan := f.planRecovery(1, 5, 6)
	c := f.newClient(ClientOptions{})
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		resp, err := send()
		if err != nil || r.URL.Path != "/v1/report" || r.URL.Host != f.file.Hosts[1].Admin {
			return resp, err
		}
		data, err := io.ReadAll(resp.Body)
		err = errors.Join(err, resp.Body.Close())
		resp.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(data, []byte("records_recoveries"), []byte("unknown"))))
		return resp, err
	}}
	f.mustFail(c.Recover(f.ctx, plan), ErrRefused, "host 2", "earlier build")
	if st, err := f.agent(4).Host().Group(1).Status(f.ctx); err != nil || len(st.Members) != 3 {
		t.Fatalf("host 4 has the replica %+v (%v)", st, err)
	}
}

// The group serves again once its survivor has rebuilt it, so the operator may well go on with a repair.
func TestARecoveryThatWasCutOffIsRecordedBeforeItsGroupMoves(t *testing.T) {
	f := startWithoutMajority(t)
	c := f.newClient(ClientOptions{})
	var rebuilt atomic.Bool
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		if rebuilt.Load() {
			return nil, final(errors.New("killed"))
		}
		resp, err := send()
		rebuilt.CompareAndSwap(false, strings.HasSuffix(r.URL.Path, "group/recover"))
		return resp, err
	}}
	f.mustFail(c.Recover(f.ctx, f.planRecovery(1, 5, 6)), nil, "killed")
	f.must(f.repair())
	f.must(f.RemoveHost(f.ctx, 4, nil))
	f.stop(4)
	for _, id := range []afloat.HostID{5, 6} {
		f.must(f.start(id, "v1"))
		f.expectStopped(id)
	}
}

// Two recoveries of one backup draw the same incarnation once in 65,536 times.
func TestTheRecoveryThatWasRecordedLastIsNeverGivenUp(t *testing.T) {
	const founding = afloat.Incarnation(7)
	first := founding.Recovered(1)
	dir := new(Directory)
	for _, made := range []afloat.Incarnation{first, first, first.Recovered(2), first} {
		if dir.noteRecovery(1, made); dir.gaveUp(1, made) || !dir.gaveUp(1, founding) {
			t.Fatalf("after %v the record is %v", made, dir.Recoveries)
		}
	}
}

// The incarnation of host 5 cannot tell that it is two recoveries behind, but the directory can.
func TestAHostThatHasMissedTwoRecoveriesIsAddedAgainAsStatusAdvises(t *testing.T) {
	f := startRecovered(t, func(*testFleet) {})
	f.must(errors.Join(f.start(5, "v1"), f.start(6, "v1"), f.AddReplica(f.ctx, 1, 5)))
	f.stop(5)
	f.must(f.Recover(f.ctx, f.planRecovery(1, 5)))
	f.must(f.AddReplica(f.ctx, 1, 6))
	f.stop(6)
	f.must(f.Recover(f.ctx, f.planRecovery(1, 6)))

	f.must(f.start(5, "v1"))
	f.expectStopped(5)
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	f.must(f.AddReplica(ctx, 1, 5))
	if aside, _ := filepath.Glob(filepath.Join(f.config(5, "v1").Dir, "set-aside", "*")); len(aside) != 2 {
		t.Fatalf("host 5 was replaced twice, and has set aside %v", aside)
	}
}
