//go:build known_failures

package store

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// A stale take-up is recorded in one batch, which takes no new sync number. The host then starts,
// saves nothing, and loses that batch. Its replica lacks an acknowledged write, so it must stay stale.
// The simulator found this with seed 50033790.
func TestAStaleTakeUpIsRememberedAfterTheHostHasRun(t *testing.T) {
	put := func(r *rig, path, content string) {
		r.must(r.disk.MkdirAll(filepath.Dir(path)))
		f, err := r.disk.Create(path)
		r.must(err)
		_, err = f.WriteAt([]byte(content), 0)
		r.must(errors.Join(err, f.Sync(), f.Close(), r.disk.SyncDir(filepath.Dir(path))))
	}
	for name, lose := range map[string]func(r *rig, dir string, before map[string]string){
		"a bit of the batch flips": func(r *rig, dir string, before map[string]string) {
			for path, content := range files(r.t, r.disk, dir) {
				if old := before[path]; strings.HasSuffix(path, ".log") && content != old {
					b, at := []byte(content), len(strings.TrimRight(old, "\x00"))+40
					b[at] ^= 1
					put(r, path, string(b))
				}
			}
		},
		"the backend's folder is put back": func(r *rig, dir string, before map[string]string) {
			r.must(disk.RemoveAll(r.disk, dir))
			for path, content := range before {
				if content == "" {
					r.must(r.disk.MkdirAll(path))
				} else {
					put(r, path, content)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) { // it decides what a power loss keeps
				r := newRig(t, seed)
				r.open()
				r.write(r.create(1, 5, 10))
				r.migrate("twin")
				r.write(r.extend(1, 1, 10))
				r.idle()
				r.detach()
				r.write(r.extend(1, 1, 10))
				acknowledged, dir := r.replica(1).Last, r.current().mirror.dir("/data")
				r.crash(true)
				r.must(ForgetMark(r.options)) // the machine has rebooted

				before := files(t, r.disk, dir)
				r.must(Rollback(r.oldRelease(), "flat"))
				r.openAs(r.oldRelease())
				r.wantStanding(backend.Stale)
				r.crash(true)
				lose(r, dir, before)

				s, err := Open(r.oldRelease())
				if errors.Is(err, backend.ErrDamaged) {
					continue
				}
				r.must(err)
				r.Store = s
				if got := s.Replicas()[0]; got.Standing != backend.Stale {
					t.Fatalf("seed %d: the replica is %v with a log up to %d, though %d was acknowledged", seed, got.Standing, got.Last, acknowledged)
				}
			}
		})
	}
}
