//go:build known_failures

package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func TestABitInPebblesManifestCostsNoStanding(t *testing.T) {
	r, path := withAnIndex(t, "pebble")
	r.must(r.disk.FlipBit(path, 10))
	r.open()
	r.wantStanding(backend.Proven)
}

func TestABitInAShortEntryOfBoltIsPutRight(t *testing.T) {
	r := newRig(t, 1, "bolt")
	r.options.FS, r.options.Dir = nil, t.TempDir()
	r.open()
	u := r.create(1, 3, 100)
	r.write(u)
	path := filepath.Join(r.current().Authority.Dir(r.options.Dir), "log.db")
	r.stopCleanly()
	content, err := os.ReadFile(path)
	r.must(err)
	content[bytes.Index(content, u.Entries[1].Data)] ^= 4
	r.must(os.WriteFile(path, content, 0o600))
	r.open()
	_, err = r.Entries(1, 2, 2, 1)
	r.must(err)
}
