package kv

import (
	"bytes"
	"testing"

	"github.com/afloat-raft/afloat"
)

// Slots may have moved to the group, or from it, after the entry at which it is restored.
func TestAGroupThatIsRestoredBehindTheOthersServesNoSlotUntilItHasAsked(t *testing.T) {
	var snapshot bytes.Buffer
	at := afloat.Point{Index: 9, Level: LevelMove, Recovering: true, Behind: true}
	if err := Kind(LevelMove).New(3).Snapshot(at)(&snapshot); err != nil {
		t.Fatal(err)
	}
	restored := &machine{group: 3, table: newTable()}
	if err := restored.Restore(at, &snapshot); err != nil {
		t.Fatal(err)
	}
	if restored.replica == nil || !restored.replica.State().InDoubt || len(restored.serving) > 0 {
		t.Errorf("the group serves %v, or any key", restored.serving)
	}
}
