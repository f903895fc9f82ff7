package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// outdoneBySilentHost returns a group whose hosts 1 to 3 run on old disks. Host 6 has shown them its log, which has five writes, and has died.
func outdoneBySilentHost(t *testing.T) *afloattest.Cluster {
	c := startGroup(t, 6, 5, oldBuild)
	c.WaitHealthy(1, 1, 2, 3, 4, 5)
	old := copyDisks(t, c, oldBuild, 1, 2, 3)
	c.WaitHealthy(1, 1, 2, 3, 4, 5)
	check(t, change(c, afloat.Change{Add: ids(6), Promote: ids(6)}))
	write(t, c.Leader(1), 5)
	wantCount(t, c.Host(6).Group(1), 5)
	check(t, transfer(c, 6)) // so that the writes are on its disk
	for _, id := range c.IDs() {
		c.Kill(id)
	}
	check(t, os.Remove(filepath.Join(c.Dir(6), "PEERS"))) // as if its notes had not been saved yet
	for id, dir := range old {
		restoreDisk(t, c, id, dir)
		check(t, c.Start(id, oldBuild))
	}
	check(t, c.Start(6, oldBuild))
	for id := range old {
		c.Eventually("the host has seen the newer log", func() bool {
			return strings.Contains(statusOf(t, c.Host(id).Group(1)).Withholds, "host 6 has a newer log")
		})
	}
	c.Kill(6)
	for id := range old {
		c.Eventually("the host has lost its connections to host 6", func() bool {
			st, err := c.Host(id).Status(t.Context())
			return err == nil && !slices.ContainsFunc(st.Peers, func(p afloat.PeerStatus) bool { return p.Host == 6 && p.Connected })
		})
	}
	return c
}

func TestAVouchingIsRefusedWhileAHostThatHasShownANewerLogIsSilent(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := outdoneBySilentHost(t)
		for _, id := range ids(1, 2, 3) {
			if err := c.Host(id).Vouch(c.Context()); err == nil || !strings.Contains(err.Error(), "host 6 has shown a newer log") {
				t.Errorf("the vouching for host %d ended with %v", id, err)
			}
		}
		wantCountOrNoAnswer(t, c.Host(1).Group(1), 5)
	})
}

func TestARestartGivesUpTheNewerLogOfASilentHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := outdoneBySilentHost(t)
		for _, id := range ids(1, 2, 3) {
			c.Kill(id)
		}
		for _, id := range ids(1, 2, 3) {
			check(t, c.Start(id, oldBuild))
			check(t, c.Host(id).Vouch(c.Context()))
		}
		c.WaitHealthy(1, 1, 2, 3)
	})
}
