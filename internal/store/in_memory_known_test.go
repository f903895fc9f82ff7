//go:build known_failures

package store

import (
	"bytes"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

// A backup has no place for the word, and a replica that catches up from the log is offered no snapshot.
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
