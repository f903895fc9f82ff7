package fleet

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat"
)

func TestANumberThatIsGivenOutAgainHasOnlyItsNewKind(t *testing.T) {
	d := &Directory{Kind: "first"}
	for i, kind := range []string{"", "a", "a", "", "a", "a", "b"} {
		d.noteKind(afloat.GroupID(i+1), kind)
	}
	restored := d.next()
	restored.noteKind(6, "")
	if want := []KindRange{{"a", 2, 3}, {"a", 5, 6}, {"b", 7, 7}}; !slices.Equal(d.OtherKinds, want) {
		t.Errorf("the kinds are %v, want %v", d.OtherKinds, want)
	}
	if want := []KindRange{{"a", 2, 3}, {"a", 5, 5}}; !slices.Equal(restored.OtherKinds, want) || restored.KindOf(6) != "first" {
		t.Errorf("after a restore the kinds are %v, want %v", restored.OtherKinds, want)
	}
}
