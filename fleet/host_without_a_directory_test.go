package fleet

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 6 knows only the host that it joined by. That is down when host 6 loses its copy of the directory, so it cannot route a client.
func TestAHostThatHasNoDirectoryLeadsNoGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		leadsNoGroupWithoutADirectory(t, func(st afloat.HostStatus) bool { return st.Replicas.Draining }, func(f *testFleet) {
			f.must(afloat.WriteNote(f.config(6, "v1"), cacheNote, nil))
		})
	})
}

// On a new disk it is refilled, and has no evidence for its build either.
func TestAHostOnANewDiskLeadsNoGroupUntilItHasTheDirectory(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		leadsNoGroupWithoutADirectory(t, func(st afloat.HostStatus) bool { return st.Replicas.OnProbation > 0 }, func(f *testFleet) { f.wipe(6) })
	})
}

func leadsNoGroupWithoutADirectory(t *testing.T, yields func(afloat.HostStatus) bool, lose func(*testFleet)) {
	f := newFleet(t, 5, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{3, 4, 5}}, []afloat.HostID{1, 2, 3}
	f.up("v1").awaitHealth()
	f.join(6, "a", "v1") // by host 2
	f.awaitStatus("host 6 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 6 })
	f.accept(6)
	f.must(f.AddReplica(f.ctx, 1, 6))
	f.must(f.Transfer(f.ctx, 1, 6))
	f.stop(2, 6)
	lose(f)
	f.mu.Lock()
	options := f.options[6]
	options.ignoresIntroductions = true // Another host's could bring it the directory at any moment.
	f.options[6] = options
	f.mu.Unlock()
	f.must(f.start(6, "v1"))

	host := f.agent(6).Host()
	await := func(draining bool) {
		t.Helper()
		f.must(retry(f.ctx, forever, func() error {
			st, err := host.Status(f.ctx)
			leader := f.agent(3).Host().Group(1).Leader()
			if err != nil || yields(st) != draining || leader == 0 || (leader == 6) == draining {
				return errors.Join(err, errors.New("host 6 leads without a directory, or does not lead with one"))
			}
			return nil
		}))
	}
	await(true)
	f.must(retry(f.ctx, 20*time.Second, func() error { return f.SafeToStop(f.ctx, 4) })) // host 6 is not about to stop
	f.must(f.start(2, "v1"))
	await(false)
}
