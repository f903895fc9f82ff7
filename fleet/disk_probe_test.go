package fleet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestSafeToStopDoesNotCountOnAQuietVoterThatCannotWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v2")
		obstacle := filepath.Join(f.file.Hosts[2].Data, "notes", probeNote)
		f.must(os.MkdirAll(filepath.Join(obstacle, "in-the-way"), 0o700))
		f.awaitQuiet(3)
		f.awaitReady(3)
		f.mustFail(f.SafeToStop(f.ctx, 1), nil, "host 3, which cannot write")
		f.awaitStatus("status names the disk", func(st Status) bool { return strings.Contains(st.Next, "host 3: its disk takes no writes") })
		f.mustFail(f.get(f.ctx, 3, "/readyz", nil), nil, "takes no writes")
		f.must(os.RemoveAll(filepath.Join(obstacle, "in-the-way")))
		f.must(os.Remove(obstacle))
		f.awaitHealth()
	})
}

// The log and the anchor may lie on other volumes than the store's folder.
func TestSafeToStopHasQuietVotersSyncTheirLogs(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v2")
		f.awaitQuiet(3)
		began := time.Now()
		f.must(f.SafeToStop(f.ctx, 1))
		if quiet := f.agent(3).latency.sinceSync(); quiet > time.Since(began) {
			t.Fatalf("host 3 last synced its log %v ago", quiet)
		}
	})
}

func (f *testFleet) awaitQuiet(id afloat.HostID) {
	f.awaitStatus("the host is quiet", func(st Status) bool {
		return st.Healthy && st.Groups.Displaced == 0 && f.agent(id).latency.sinceSync() > 3*recentSync
	})
}
