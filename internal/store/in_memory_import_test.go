package store

import (
	"bytes"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

// A replica that catches up from the log is offered no snapshot, so only the backup can bring the word.
func TestAnImportedStoreKnowsOfTheBuildThatKeptItsKindInMemory(t *testing.T) {
	r := started(t)
	r.NoteInMemory([]string{"kv"})
	backup := r.backup()
	r.reboot()
	r.use(disk.NewSim(2))
	r.must(Import(r.options, "flat", bytes.NewReader(backup)))
	r.open()
	if r.NoteInMemory(nil); !r.NeedsWholeState("kv") {
		t.Fatal("it would take thin snapshots")
	}
}

func TestTheExportOfAStoppedStoreCarriesTheWordAndLeavesNoGroupForIt(t *testing.T) {
	r := started(t)
	r.NoteInMemory([]string{"kv"})
	r.reboot()
	var export bytes.Buffer
	r.must(Export(r.options, &export))
	r.use(disk.NewSim(2))
	r.must(Import(r.options, "flat", &export))
	r.open()
	if r.NoteInMemory(nil); !r.NeedsWholeState("kv") || r.NeedsWholeState("other") || r.savedState(carrierGroup) != nil {
		t.Fatalf("the word is %v, and the carrier %+v", *r.inMemory.Load(), r.savedState(carrierGroup))
	}
}
