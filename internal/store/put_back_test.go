package store

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// Only the take-up's own batch makes the replicas stale, so a start must notice a backend that lacks it.
func TestABackendThatIsPutBackToBeforeItsStaleTakeUpIsStale(t *testing.T) {
	for name, detached := range map[string]bool{"level with the authority": false, "behind the authority": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.open()
			r.write(r.create(1, 5, 10))
			r.migrate("twin")
			r.idle()
			dir := r.current().Mirror.Dir("/data")
			old := files(t, r.disk, dir)
			r.write(r.extend(1, 1, 10))
			if detached {
				r.detach()
				r.write(r.extend(1, 1, 10))
			}
			acknowledged := r.replica(1).Last
			r.crash(false)
			tool := r.oldRelease()
			if !detached {
				tool.RuntimeDir = "/elsewhere" // with the mark or the witness, it would find the mirror complete
				r.loseWitness()
			}
			r.must(Rollback(tool, "flat"))
			if report, err := Inspect(tool); err != nil || len(report.Kept) != 1 {
				t.Fatalf("the take-up was not stale: %v", err)
			}

			r.must(disk.RemoveAll(r.disk, dir))
			for path, content := range old {
				if content == "" {
					r.must(r.disk.MkdirAll(path))
				} else {
					r.must(r.disk.MkdirAll(filepath.Dir(path)))
					f, err := r.disk.Create(path)
					r.must(err)
					_, err = f.WriteAt([]byte(content), 0)
					r.must(errors.Join(err, f.Sync(), f.Close()))
				}
			}
			r.openAs(r.oldRelease())
			if got := r.Replicas()[0]; got.Standing != backend.Stale {
				t.Fatalf("the replica is %v with a log up to %d, though %d was acknowledged", got.Standing, got.Last, acknowledged)
			}
		})
	}
}
