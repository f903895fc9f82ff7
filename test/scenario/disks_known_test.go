//go:build known_failures

package scenario

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestOneOldDiskLosesNoWriteThoughDisksAreTrusted(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		trusting := with(oldBuild, func(c *afloat.Config) { c.TrustDisk = true })
		c, old := startGroup(t, 3, 3, trusting), t.TempDir()
		c.WaitHealthy(1, c.IDs()...)
		c.Stop(3)
		c.Stop(2)
		check(t, os.CopyFS(old, os.DirFS(c.Dir(2))))
		check(t, c.Start(2, trusting))
		c.WaitHealthy(1, 1, 2)
		write(t, c.Leader(1), 3)
		c.Kill(1)
		c.Kill(2)
		files, err := filepath.Glob(c.Dir(2) + "/*")
		check(t, err)
		for _, file := range files { // the folder stays the same one, as when a volume is restored
			check(t, os.RemoveAll(file))
		}
		check(t, os.CopyFS(c.Dir(2), os.DirFS(old)))
		c.Reboot(2)
		check(t, c.Start(2, trusting))
		check(t, c.Start(3, trusting))
		if got, err := c.Host(3).Group(1).Read(t.Context(), nil); err == nil && binary.BigEndian.Uint64(got) != 3 {
			t.Errorf("the count is %d, and 3 writes were acknowledged", binary.BigEndian.Uint64(got))
		}
	})
}

func TestAHostStartsThoughItsStoresRecordIsLostWithItsSector(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Stop(2)
		record, err := os.ReadFile(c.Dir(2) + "/STORE")
		check(t, err)
		clear(record)
		check(t, os.WriteFile(c.Dir(2)+"/STORE", record, 0o600))
		check(t, c.Start(2, oldBuild))
	})
}
