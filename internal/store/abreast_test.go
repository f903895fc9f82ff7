package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func TestReadersAbreastVouchOnlyForWhatIsEqual(t *testing.T) {
	const groups = 10
	r := newRig(t, 1)
	mirror := r.spyOn("flat")
	r.open()
	r.migrate("twin")
	for g := range backend.GroupID(groups) {
		r.write(r.create(g+1, 5, 10))
	}
	mirror.changeOnRead(5) // of group 1
	m := &r.mirror
	_, _ = m.follow() // which fails only in linking a snapshot
	r.must(m.apply())
	m.enter(verifying)
	m.approach.close, r.running = true, true
	m.verifyAbreast()
	r.running = false
	for g := range backend.GroupID(groups) {
		if unchecked := m.shadows[g+1].unchecked(); unchecked != (g == 0) {
			t.Errorf("group %d is left to verify: %v", g+1, unchecked)
		}
	}
	r.must(r.Migrate("flat", ""))
	r.wantMismatch("twin", "group 1, entries 1 to 5")
}
