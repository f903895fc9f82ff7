package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// Each entry is far smaller than a stretch, and the groups take turns in the log.
func TestALongLogThatIsReadAheadIsStillReadFromTheDevice(t *testing.T) {
	for _, rots := range []bool{false, true} {
		r := newRig(t, 1)
		r.options.Drivers = []backend.Driver{bigFlat("flat"), bigFlat("twin")}
		r.withFlag().open() // Only a mirror that previews is read ahead.
		r.write(r.create(1, 1, 10), r.create(2, 1, 10))
		r.migrate("twin")
		for range 20 {
			r.write(r.extend(1, 8, 64<<10), r.extend(2, 8, 64<<10))
		}
		if r.idle(); rots {
			r.rot(r.current().Mirror, r.entry(2, 100))
		}
		r.must(r.Migrate("flat", ""))
		readAhead := false
		r.workUntil("the switch, or a refusal", func() bool {
			readAhead = readAhead || r.follower != nil && r.follower.synced.Ahead.Load() != nil
			return r.Status().Authority == "flat" || r.Status().Mismatch != ""
		})
		if status := r.Status(); !readAhead || rots != (status.Mismatch != "") || r.authority.synced.Ahead.Load() != nil {
			t.Errorf("with rot %v and reading ahead %v: %+v", rots, readAhead, status)
		}
	}
}
