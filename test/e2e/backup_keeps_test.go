package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// Group 2 stands for one of the application's own: after the restore, no directory says that the host should hold it.
func TestABackupKeepsAnEarlierOneThatHasAGroupWhichItLacks(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 1, Groups: 1, Release: local.Old})
	first, last := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "last")
	r.operate("storage backup", "--host", 1, "--out", first)
	r.operate("storage backup", "--host", 1, "--out", last)
	r.check(r.Fleet().AddGroups(r.ctx, 2, nil))
	r.operate("storage backup", "--host", 1, "--out", last)
	if _, err := os.Stat(last + ".earlier"); err == nil {
		t.Fatal("a backup that lacks nothing has kept the earlier one")
	}

	st, err := r.Fleet().Status(r.ctx)
	r.check(err)
	r.check(r.Kill(r.ctx, 1))
	r.check(os.RemoveAll(r.data(1)))
	r.succeeds(newProgram, "store", "import", "--data", r.data(1), "--cluster", r.File(), "--cluster-id", st.ClusterID, "--host", 1, "--in", first)
	r.check(r.Start(r.ctx, 1, ""))
	r.operate("host accept", "--host", 1)
	for _, group := range []int{1000000, 1} {
		r.operate("group recover", "--group", group, "--yes")
	}
	r.refuses("has lost the groups [2]", newProgram, r.operatorArgs("storage backup", "--host", 1, "--out", last)...)
	_, err = os.Stat(last + ".earlier")
	r.check(err)
}
