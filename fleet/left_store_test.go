package fleet

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

// The last original has not seen the record of its copy, so it calls itself unproven. A vouching would let the groups serve from beneath two volumes.
func TestStatusAsksForNoVouchingForAnOriginalBeneathItsVolume(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells folders apart")
	}
	f := startFleet(t, 3, 2, 3, "v1")
	mentions := func(st Status, words string) bool {
		return slices.ContainsFunc(st.Problems, func(p string) bool { return strings.Contains(p, words) })
	}
	show := func(id afloat.HostID, folder, hidden string) {
		c := f.config(id, "v1")
		f.must(errors.Join(os.Rename(c.Dir, c.Dir+hidden), os.Rename(c.Dir+folder, c.Dir), os.RemoveAll(c.RuntimeDir)))
		f.must(f.start(id, "v1"))
	}
	for id := afloat.HostID(1); id <= 3; id++ {
		f.awaitHealth()
		f.stop(id)
		dir := f.config(id, "v1").Dir
		f.must(os.CopyFS(dir+".volume", os.DirFS(dir)))
		show(id, ".volume", ".beneath")
	}
	f.awaitHealth()
	f.stop(2, 3)
	f.awaitStatus("no group has a leader", func(st Status) bool { return st.Groups.Leaderless == 2 && mentions(st, "the directory has no leader") })
	show(3, ".beneath", ".volume")
	f.awaitStatus("no vouching is asked for", func(st Status) bool { return st.Hosts[2].Replicas.Unproven == 3 && !mentions(st, "vouch") })
	f.must(f.start(2, "v1"))
	f.awaitStatus("the original is not accepted", func(st Status) bool { return st.Healthy && len(st.Unaccepted) == 1 })
}
