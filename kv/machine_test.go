package kv

import (
	"bytes"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

func snapshotOf(t testing.TB, m afloat.StateMachine) string {
	t.Helper()
	var out strings.Builder
	if err := m.Snapshot(afloat.Point{})(&out); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

// logScript is golden: these bytes are in logs, and must mean the same for ever.
var logScript = []struct{ sent, logged, result string }{
	{"SET a 1", "\x01\x01a\x011", "+OK\r\n"},
	{"SET a 2 NX", "\x02\x01a\x012", "$-1\r\n"},
	{"SET b 2 nx", "\x02\x01b\x012", "+OK\r\n"},
	{"SET a 3 IFEQ 9", "\x03\x01a\x013\x019", "$-1\r\n"},
	{"SET z 3 IFEQ 1", "\x03\x01z\x013\x011", "$-1\r\n"},
	{"SET a x IFEQ 1", "\x03\x01a\x01x\x011", "+OK\r\n"},
	{"INCRBY a 1", "\x05\x01a\x011", string(command.ReplyNotInteger)},
	{"INCRBY b -12", "\x05\x01b\x03-12", ":-10\r\n"},
	{"INCRBY b -9223372036854775799", "\x05\x01b\x14-9223372036854775799", string(command.ReplyOverflow)},
	{"INCR n", "\x05\x01n\x011", ":1\r\n"},
	{"INCRBY n 9223372036854775807", "\x05\x01n\x139223372036854775807", string(command.ReplyOverflow)},
	{"MSET {n}1 p {n}2 q", "\x06\x04{n}1\x01p\x04{n}2\x01q", "+OK\r\n"},
	{"DEL n {n}1 {n}3", "\x04\x01n\x04{n}1\x04{n}3", ":2\r\n"},
}

const goldenSnapshot = "afloat kv 1\n" + "\x01\x01a\x01x" + "\x01\x01b\x03-10" + "\x01\x04{n}2\x01q" + "\x00"

func TestCommandsAndSnapshotsKeepTheirGoldenBytes(t *testing.T) {
	t.Parallel()
	m := Kind(2).New(1).(*machine)
	for _, step := range logScript {
		var c command.Command
		args := bytes.Fields([]byte(step.sent))
		if reply := command.Lookup(command.Specs, args[0]).Parse(&c, args); reply != nil || string(c.Entry) != step.logged {
			t.Errorf("%s: logged %q, replied %q", step.sent, c.Entry, reply)
		}
		if got := m.apply(afloat.Command{Data: []byte(step.logged), Level: 2}); string(got) != step.result {
			t.Errorf("%s: got %q, want %q", step.sent, got, step.result)
		}
	}
	if got := snapshotOf(t, m); got != goldenSnapshot {
		t.Errorf("the snapshot is %q", got)
	}
}

func TestTheOldReleaseRestoresASnapshotInPlaceOfItsState(t *testing.T) {
	t.Parallel()
	m := Kind(1).New(1).(*machine)
	m.apply(afloat.Command{Data: command.Entry(command.Set, []byte("gone"), nil), Level: 1})
	if err := m.Restore(afloat.Point{}, strings.NewReader(goldenSnapshot)); err != nil || snapshotOf(t, m) != goldenSnapshot {
		t.Fatalf("restored %q, %v", snapshotOf(t, m), err)
	}
	for cut := range len(goldenSnapshot) {
		if m.Restore(afloat.Point{}, strings.NewReader(goldenSnapshot[:cut])) == nil {
			t.Errorf("the first %d bytes passed for a snapshot", cut)
		}
	}
}

func TestASnapshotHoldsTheStateFromWhenItWasTaken(t *testing.T) {
	t.Parallel()
	m := Kind(2).New(1).(*machine)
	if err := m.Restore(afloat.Point{}, strings.NewReader(goldenSnapshot)); err != nil {
		t.Fatal(err)
	}
	write := m.Snapshot(afloat.Point{})
	m.apply(afloat.Command{Data: command.Entry(command.Set, []byte("a"), []byte("y"))})
	var out strings.Builder
	if err := write(&out); err != nil || out.String() != goldenSnapshot {
		t.Fatalf("wrote %q, %v", out.String(), err)
	}
}

func TestBothReleasesIgnoreMSetWhileTheGroupIsAtLevel1(t *testing.T) {
	t.Parallel()
	for _, release := range []uint16{1, 2} {
		m := Kind(release).New(1).(*machine)
		got := m.apply(afloat.Command{Data: command.Entry(command.MSet, []byte("a"), nil), Level: 1})
		if !bytes.Equal(got, replyFeature) || !bytes.Equal(m.get([]byte("a")), resp.Nil) {
			t.Errorf("release %d answered %q", release, got)
		}
	}
}

// goldenBatch names the key a, and holds SET a 1, INCRBY a 2, GET a, INCRBY a x and DEL a.
const goldenBatch = "\x07\x01a" + "\x05\x01\x01a\x011" + "\x05\x05\x01a\x012" + "\x03\x08\x01a" + "\x05\x05\x01a\x01x" + "\x03\x04\x01a"

func TestABatchRunsInOrderUpToItsFirstErrorAndOnlyAtLevel3(t *testing.T) {
	t.Parallel()
	m := Kind(LevelBatch).New(1).(*machine)
	if got := m.apply(afloat.Command{Data: []byte(goldenBatch), Level: 2}); !bytes.Equal(got, replyNoBatches) || !bytes.Equal(m.get([]byte("a")), resp.Nil) {
		t.Fatalf("at level 2 it gave %q", got)
	}
	const want = "$67\r\n\x07" + "\x05+OK\r\n" + "\x04:3\r\n" + "\x07$1\r\n3\r\n" + "\x2e-ERR value is not an integer or out of range\r\n" + "\r\n"
	if got := m.apply(afloat.Command{Data: []byte(goldenBatch), Level: 3}); string(got) != want || string(m.get([]byte("a"))) != "$1\r\n3\r\n" {
		t.Errorf("it gave %q, and the key holds %q", got, m.get([]byte("a")))
	}
}

func TestABatchStopsAheadOfAValueThatDoesNotFitItsResult(t *testing.T) {
	t.Parallel()
	m, key := Kind(LevelBatch).New(1).(*machine), []byte("a")
	get := command.Entry(command.Get, key)
	batch := command.Entry(command.Batch, key, command.Entry(command.Set, key, make([]byte, 600)), get, get, command.Entry(command.Del, key))
	if replies := command.BatchReplies(m.apply(afloat.Command{Data: batch, Level: 3})); len(replies) != 2 || bytes.Equal(m.get(key), resp.Nil) {
		t.Errorf("%d commands ran", len(replies))
	}
}

func FuzzARefusedCommandChangesNothing(f *testing.F) {
	for _, step := range logScript {
		f.Add([]byte(step.logged))
		f.Add([]byte(step.logged[:len(step.logged)-1]))
	}
	f.Add([]byte(goldenBatch))
	f.Fuzz(func(t *testing.T, data []byte) {
		m := Kind(LevelBatch).New(1).(*machine)
		empty := snapshotOf(t, m)
		if reply := m.apply(afloat.Command{Data: data, Level: LevelBatch}); reply[0] == '-' && snapshotOf(t, m) != empty {
			t.Fatalf("answered %q, but changed the state", reply)
		}
	})
}

func FuzzRestore(f *testing.F) {
	f.Add(goldenSnapshot)
	f.Add(snapshotMagic + "\x01\xff\xff\xff\xff\x7f")
	f.Fuzz(func(t *testing.T, data string) {
		m := Kind(1).New(1).(*machine)
		if m.Restore(afloat.Point{}, strings.NewReader(data)) != nil {
			return
		}
		first := snapshotOf(t, m)
		if err := m.Restore(afloat.Point{}, strings.NewReader(first)); err != nil || snapshotOf(t, m) != first {
			t.Fatalf("the state did not survive a round trip: %v", err)
		}
	})
}

func TestSlotsAreThoseOfRedis(t *testing.T) {
	t.Parallel()
	for key, want := range map[string]int{"123456789": 0x31c3, "foo": 12182, "x{foo}{bar}": 12182, "": 0} {
		if got := Slot(key); got != want {
			t.Errorf("%q is in slot %d, want %d", key, got, want)
		}
	}
	for key, want := range map[string]string{"a{}{b}": "a{}{b}", "a{{b}}": "{b", "a{b": "a{b", "}{b}": "b"} {
		if got := command.HashTag(key); got != want {
			t.Errorf("%q is hashed as %q, want %q", key, got, want)
		}
	}
}

func TestEverySlotIsInExactlyOneGroup(t *testing.T) {
	t.Parallel()
	for _, groups := range []int{1, 3, 64, 4000, Slots} {
		topology, slot := Topology{Groups: make([]Group, groups)}, 0
		for i, ranges := range topology.ranges() {
			first, last := int(ranges[0].First), int(ranges[0].Last)
			if len(ranges) != 1 || first != slot || last < first || topology.IndexOf(first) != i || topology.IndexOf(last) != i {
				t.Fatalf("group %d of %d has slots %d to %d", i, groups, first, last)
			}
			slot = last + 1
		}
		if slot != Slots {
			t.Fatalf("%d groups cover %d slots", groups, slot)
		}
	}
}
