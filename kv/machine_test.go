package kv

import (
	"bytes"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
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
	{"INCRBY a 1", "\x05\x01a\x011", string(replyNotInteger)},
	{"INCRBY b -12", "\x05\x01b\x03-12", ":-10\r\n"},
	{"INCRBY b -9223372036854775799", "\x05\x01b\x14-9223372036854775799", string(replyOverflow)},
	{"INCR n", "\x05\x01n\x011", ":1\r\n"},
	{"INCRBY n 9223372036854775807", "\x05\x01n\x139223372036854775807", string(replyOverflow)},
	{"MSET {n}1 p {n}2 q", "\x06\x04{n}1\x01p\x04{n}2\x01q", "+OK\r\n"},
	{"DEL n {n}1 {n}3", "\x04\x01n\x04{n}1\x04{n}3", ":2\r\n"},
}

const goldenSnapshot = "afloat kv 1\n" + "\x01\x01a\x01x" + "\x01\x01b\x03-10" + "\x01\x04{n}2\x01q" + "\x00"

func TestCommandsAndSnapshotsKeepTheirGoldenBytes(t *testing.T) {
	m, c := Kind(2).New(1).(*machine), &conn{authenticated: true}
	for _, step := range logScript {
		r := c.newRequest()
		if reply := c.interpret(r, bytes.Fields([]byte(step.sent)), nil); reply != nil || string(r.command) != step.logged {
			t.Errorf("%s: logged %q, replied %q", step.sent, r.command, reply)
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
	m := Kind(1).New(1).(*machine)
	m.apply(afloat.Command{Data: appendCommand(nil, opSet, []byte("gone"), nil), Level: 1})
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
	m := Kind(2).New(1).(*machine)
	if err := m.Restore(afloat.Point{}, strings.NewReader(goldenSnapshot)); err != nil {
		t.Fatal(err)
	}
	write := m.Snapshot(afloat.Point{})
	m.apply(afloat.Command{Data: appendCommand(nil, opSet, []byte("a"), []byte("y"))})
	var out strings.Builder
	if err := write(&out); err != nil || out.String() != goldenSnapshot {
		t.Fatalf("wrote %q, %v", out.String(), err)
	}
}

func TestBothReleasesIgnoreMSetWhileTheGroupIsAtLevel1(t *testing.T) {
	for _, release := range []uint16{1, 2} {
		m := Kind(release).New(1).(*machine)
		got := m.apply(afloat.Command{Data: appendCommand(nil, opMSet, []byte("a"), nil), Level: 1})
		if !bytes.Equal(got, replyFeature) || !bytes.Equal(m.get([]byte("a")), replyNil) {
			t.Errorf("release %d answered %q", release, got)
		}
	}
}

func FuzzARefusedCommandChangesNothing(f *testing.F) {
	for _, step := range logScript {
		f.Add([]byte(step.logged))
		f.Add([]byte(step.logged[:len(step.logged)-1]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m := Kind(2).New(1).(*machine)
		empty := snapshotOf(t, m)
		if reply := m.apply(afloat.Command{Data: data, Level: 2}); reply[0] == '-' && snapshotOf(t, m) != empty {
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
	for key, want := range map[string]int{"123456789": 0x31c3, "foo": 12182, "x{foo}{bar}": 12182, "": 0} {
		if got := Slot(key); got != want {
			t.Errorf("%q is in slot %d, want %d", key, got, want)
		}
	}
	for key, want := range map[string]string{"a{}{b}": "a{}{b}", "a{{b}}": "{b", "a{b": "a{b", "}{b}": "b"} {
		if got := hashTag(key); got != want {
			t.Errorf("%q is hashed as %q, want %q", key, got, want)
		}
	}
}

func TestEverySlotIsInExactlyOneGroup(t *testing.T) {
	for _, groups := range []int{1, 3, 64, 4000, Slots} {
		topology, slot := Topology{Groups: make([]Group, groups)}, 0
		for i := range groups {
			first, last := topology.slotRange(i)
			if first != slot || last < first || topology.IndexOf(first) != i || topology.IndexOf(last) != i {
				t.Fatalf("group %d of %d has slots %d to %d", i, groups, first, last)
			}
			slot = last + 1
		}
		if slot != Slots {
			t.Fatalf("%d groups cover %d slots", groups, slot)
		}
	}
}
