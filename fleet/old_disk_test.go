package fleet

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

// Host 3 is down throughout, so no group can spare host 2, and no log records its second run.
func TestStatusSuggestsNeitherVouchingForNorAcceptingADiskThatIsKnownToBeOld(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, hosts := startFleet(t, 3, 2, 3, "v1"), []afloat.HostID{2}
		config := f.config(2, "v1")
		f.awaitHealth()
		f.stop(2, 3)
		f.must(os.CopyFS(config.Dir+".old", os.DirFS(config.Dir)))
		f.awaitStatus("no group has a leader", func(st Status) bool { return st.Groups.Leaderless == 2 })
		f.must(f.start(2, "v1"))
		f.awaitStatus("two hosts serve", func(st Status) bool { return st.Groups.Leaderless == 0 })
		f.stop(2)
		f.must(errors.Join(os.RemoveAll(config.Dir), os.Rename(config.Dir+".old", config.Dir), os.RemoveAll(config.RuntimeDir)))
		f.must(f.start(2, "v1"))

		f.awaitStatus("the disk is called old", func(st Status) bool {
			advice := strings.Join(slices.Concat(st.Problems, st.Notices), "\n")
			return slices.Equal(st.OldDisks, hosts) && strings.Contains(advice, "is an old copy") &&
				!strings.Contains(advice, "vouch") && !strings.Contains(advice, "accept --host")
		})
		f.mustFail(f.Vouch(f.ctx, 2), nil, "is an old copy")
		f.mustFail(f.Accept(f.ctx, hosts, nil), ErrRefused, "is an old copy")
		f.must(f.start(3, "v1"))
		f.awaitStatus("the host catches up by itself", func(st Status) bool { return st.Healthy })
		f.must(f.AcceptOld(f.ctx, hosts, nil))
		f.awaitStatus("the store is accepted", func(st Status) bool { return len(st.Unaccepted)+len(st.OldDisks) == 0 })
	})
}

// Its mark is put back too, as on a machine that a host has left. Only the directory names the host that knows better.
func TestASoleVoterAsksTheHostsOfItsFleetBeforeItServes(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 4, 4, 1, "v1")
		config := f.config(4, "v1")
		f.awaitHealth()
		f.stop(4)
		for _, dir := range []string{config.Dir, config.RuntimeDir} {
			f.must(os.CopyFS(dir+".old", os.DirFS(dir)))
		}
		f.must(errors.Join(os.RemoveAll(config.RuntimeDir), f.start(4, "v1"), f.Vouch(f.ctx, 4)))
		f.awaitStatus("host 4 leads again", func(st Status) bool { return st.Groups.Leaderless == 0 })
		f.addLearner(4, 1)
		f.awaitStatus("host 1 has heard host 4", func(Status) bool {
			st, err := f.agent(1).Host().Group(4).Status(f.ctx)
			return err == nil && st.Leader == 4
		})
		f.stop(4)
		for _, dir := range []string{config.Dir, config.RuntimeDir} {
			files, err := filepath.Glob(dir + "/*")
			for _, file := range files {
				err = errors.Join(err, os.RemoveAll(file))
			}
			f.must(errors.Join(err, os.CopyFS(dir, os.DirFS(dir+".old"))))
		}
		f.must(f.start(4, "v1"))
		if st, err := f.agent(4).Host().Group(4).Status(f.ctx); err != nil || st.Standing != status.Stale {
			t.Fatalf("the old disk starts %s: %v", st.Standing, err)
		}
	})
}
