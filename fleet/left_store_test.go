package fleet

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The last original has not seen the record of its copy, so it calls itself unproven. A vouching would let the groups serve from beneath two volumes.
func TestStatusAsksForNoVouchingForAnOriginalBeneathItsVolume(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
		for _, group := range []afloat.GroupID{1, 2, DirectoryGroup} { // host 1 is to have the record of the last move, which health does not say
			f.must(retry(f.ctx, forever, func() error {
				moved, err3 := f.agent(3).host.Group(group).Status(f.ctx)
				st, err := f.agent(1).host.Group(group).Status(f.ctx)
				if moved.Standing != standingProven || st.Last < moved.Last {
					return errors.New("not yet")
				}
				return errors.Join(err3, err)
			}))
		}
		f.stop(1, 2, 3)
		f.must(os.Remove(f.config(1, "v1").Dir + "/PEERS")) // or host 1 would show the original to be old in their handshake
		f.must(f.start(1, "v1"))
		f.awaitStatus("no group has a leader", func(st Status) bool { return st.Groups.Leaderless == 2 && mentions(st, "the directory has no leader") })
		show(3, ".beneath", ".volume")
		f.awaitStatus("no vouching is asked for", func(st Status) bool { return st.Hosts[2].Replicas.Unproven == 3 && !mentions(st, "vouch") })
		f.must(f.start(2, "v1"))
		f.awaitStatus("the original is not accepted", func(st Status) bool { return st.Healthy && len(st.Unaccepted) == 1 })
	})
}
