package scenario

import (
	"bytes"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// wantPartial demands a partial backup that can be imported, has so many replicas, and whose error has some words.
func wantPartial(t *testing.T, err error, words string, backup *bytes.Buffer, replicas int) {
	t.Helper()
	if wantErr(t, err, afloat.ErrPartialBackup); !strings.Contains(err.Error(), words) {
		t.Fatalf("the error does not say %q: %v", words, err)
	}
	config := afloat.Config{Cluster: "restored", ID: 3, Dir: t.TempDir(), RuntimeDir: afloattest.RuntimeDir(t), Release: soundBuild.Release, Kinds: soundBuild.Kinds}
	check(t, afloat.ImportStore(config, "flat", backup))
	info, err := afloat.InspectStore(config)
	if check(t, err); len(info.Replicas) != replicas {
		t.Fatalf("the backup has %d replicas, want %d", len(info.Replicas), replicas)
	}
}

func TestABackupLeavesOutAReplicaOnProbation(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, soundBuild)
		c.Restart(3, onProbation)
		write(t, c.Host(3).Group(1), 5)
		var backup bytes.Buffer
		backUp := func() error { backup.Reset(); return c.Host(3).Storage().BackupWith(&backup, []afloat.GroupID{1}) }
		wantPartial(t, backUp(), "on probation", &backup, 0)
		check(t, c.Host(3).EndProbation(t.Context()))
		check(t, backUp())

		c.Restart(3, onProbation)
		c.Kill(1)
		c.Kill(2)
		wantPartial(t, backUp(), "on probation", &backup, 0)
		check(t, c.Host(3).EndProbation(t.Context()))
		wantPartial(t, backUp(), "no quorum", &backup, 1)
	})
}

func TestAnExportLeavesOutAReplicaThatHasDiverged(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, soundBuild)
		write(t, c.Leader(1), 5)
		check(t, c.Host(3).Group(1).SetStateAside(t.Context(), "it counts twice"))
		c.Stop(3)
		var backup bytes.Buffer
		wantPartial(t, afloat.ExportStore(afloat.Config{Dir: c.Dir(3), Release: soundBuild.Release}, &backup), "diverged", &backup, 0)
	})
}
