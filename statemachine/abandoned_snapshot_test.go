package statemachine_test

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// Hosts 1 and 2 are put back and vouched for, which gives up the writes "x". Host 3 returns, and has counted those as committed.
func TestAReplicaThatHasCommittedWhatItsGroupGaveUpAnswersNoRead(t *testing.T) {
	t.Parallel()
	for name, commit := range map[string]func(*testing.T, *afloattest.Cluster){
		"by a backup while it was cut off": func(_ *testing.T, c *afloattest.Cluster) {
			_ = c.Host(3).Storage().BackupWith(io.Discard, []afloat.GroupID{1})
		},
		"by an earlier snapshot": nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, files := start(t, 3)
			snapshot(t, c)
			old, copies := files.read(t, 1, 1), map[afloat.HostID]string{1: t.TempDir(), 2: t.TempDir()}
			for id, copied := range copies {
				c.Kill(id)
				check(t, os.CopyFS(copied, os.DirFS(c.Dir(id))))
			}
			for id := range copies { // only now, or one copy would know that the other is old
				check(t, c.Start(id, files.build()))
			}
			write(t, c, 1, "x", 50)
			if mustAgree(t, c, "map[a:5 x:50]", 1, 2, 3); commit == nil {
				snapshot(t, c)
			}
			c.Kill(3)
			for id, copied := range copies {
				loseStore(c, id)
				check(t, os.CopyFS(c.Dir(id), os.DirFS(copied)))
				check(t, os.WriteFile(files.path(id, 1), old, 0o600))
			}
			for id := range copies {
				check(t, c.Start(id, files.build()))
			}
			for id := range copies {
				check(t, c.Host(id).Vouch(c.Context()))
			}
			write(t, c, 1, "b", 3)

			c.Isolate(3)
			check(t, c.Start(3, afloattest.Build{Configure: func(c *afloat.Config) {
				files.build().Configure(c)
				c.RequestTimeout = time.Second
			}}))
			if commit != nil {
				commit(t, c)
			}
			c.Heal()
			c.Eventually("host 3 has caught up, or stopped", func() bool {
				got, err := c.Host(3).Group(1).Read(c.Context(), nil)
				if err == nil && string(got) != "map[a:5 b:3]" {
					t.Fatalf("host 3 reads %s", got)
				}
				st, _ := c.Host(3).Group(1).Status(c.Context())
				return err == nil || strings.Contains(st.Stopped, "a vouching for old disks")
			})
			mustAgree(t, c, "map[a:5 b:3]", 1, 2)
		})
	}
}
