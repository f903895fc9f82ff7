package store

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func TestAPeersWordOfABuildInMemoryLastsUntilTheFloorShutsThatBuildOut(t *testing.T) {
	r := newRig(t, 1)
	want := func(level backend.Level) {
		t.Helper()
		if got := r.InMemoryUpTo("kv"); got != level || r.NeedsWholeState("kv") != (level != backend.Level{}) {
			t.Fatalf("it is in memory up to %v, want %v", got, level)
		}
	}
	r.open()
	r.NoteInMemory(nil)
	r.LearnInMemory("kv", backend.Level{}) // as from an earlier build
	want(backend.Level{})
	r.LearnInMemory("kv", backend.FirstLevel)
	r.write(r.create(1, 1, 10))
	r.reboot()
	r.open()
	r.NoteInMemory(nil)
	want(backend.FirstLevel)
	r.pinProtocol()
	r.LearnInMemory("kv", backend.FirstLevel)
	want(backend.Level{})
}
