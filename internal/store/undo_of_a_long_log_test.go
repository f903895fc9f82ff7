//go:build known_failures

package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// A log grows to four fifths of its snapshot's size, so a group with 1.4 GB of state has this much. A stale take-up may cut all of it.
// The test needs 3 GiB of disk, and as much memory.
func TestAStaleTakeUpCanBeUndoneThoughTheMirrorLacksOverAGibibyteOfOneLog(t *testing.T) {
	const entries, entryBytes = 1100, 1 << 20
	runtime := disk.NewSim(1)
	o := Options{
		Dir: t.TempDir(), RuntimeDir: "/run", RuntimeFS: runtime, Cluster: "test", Host: 1, AllowStale: true,
		Drivers: []backend.Driver{bigFlat("flat"), bigFlat("twin")}, ReserveBytes: 1 << 20, Budget: disk.BudgetOptions{Off: true},
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	s, err := Open(o)
	must(err)
	write := func(u backend.Update) {
		s.Submit(Write{Updates: []backend.Update{u}, Done: must})
		s.Flush()
	}
	for g := range backend.GroupID(2) {
		write(backend.Update{Group: g + 1, State: &backend.State{Group: g + 1, Kind: "kv", Standing: backend.Proven, Term: 1}})
	}
	for must(s.Migrate("twin", "")); s.Status().Authority != "twin"; {
		s.Work()
	}
	must(s.Pause())
	data := make([]byte, entryBytes)
	for i := range uint64(entries) {
		write(backend.Update{Group: 1, Entries: []backend.Entry{{Index: i + 1, Term: 1, Level: backend.FirstLevel, Data: data}}})
	}
	write(backend.Update{Group: 2, Entries: []backend.Entry{{Index: 1, Term: 1, Level: backend.FirstLevel, Data: data[:10]}}})
	must(s.Close())

	old := o
	old.Drivers = o.Drivers[:1]
	must(Rollback(old, "flat"))
	if err := Rollback(o, "twin"); err != nil {
		t.Errorf("the undo: %v", err)
	}
	report, err := Inspect(o)
	must(err)
	for i, last := range []uint64{entries, 1} {
		if got := report.Replicas[i]; got.Standing != backend.Proven || got.Last != last {
			t.Errorf("group %d is %v with %d entries, and had %d", got.Group, got.Standing, got.Last, last)
		}
	}
}
