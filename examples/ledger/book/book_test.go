package book

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, path string, want afloat.Stamp) *Book {
	t.Helper()
	b, stamp, err := Open(path)
	check(t, err)
	t.Cleanup(func() { b.Close() })
	if stamp != want {
		t.Fatalf("the book has the stamp %x, want %x", stamp, want)
	}
	return b
}

func apply(t *testing.T, b *Book, cmd afloat.Command) []byte {
	t.Helper()
	check(t, b.Apply([]*afloat.Command{&cmd}))
	return cmd.Result
}

func accounts(t *testing.T, b *Book) []byte {
	t.Helper()
	answer, err := b.Query(t.Context(), nil)
	check(t, err)
	return answer
}

func transfer(id string, cents int64) []byte {
	return fmt.Appendf(nil, `{"verb":"transfer","id":%q,"entry":{"debit":"ada","credit":"bob","cents":%d}}`, id, cents)
}

func TestOnlyASoundEntryIsBookedAndOnlyOnce(t *testing.T) {
	b, reversal := open(t, t.TempDir()+"/book", afloat.Stamp{}), []byte(`{"verb":"reverse","id":"rent"}`)
	for _, step := range []struct {
		level   uint16
		command []byte
		refusal string
	}{
		{2, reversal, "no such transfer"},
		{1, transfer("rent", 500), ""},
		{1, transfer("rent", 500), ""},
		{1, transfer("rent", 501), "another entry"},
		{1, transfer("theft", -1), "positive"},
		{1, transfer("moon", math.MaxInt64), "overflow"},
		{1, []byte("{"), "malformed"},
		{1, reversal, "unknown"}, // just as version 1 would answer
		{2, reversal, ""},
		{2, reversal, ""},
	} {
		got := string(apply(t, b, afloat.Command{Level: step.level, Data: step.command}))
		if !strings.Contains(got, step.refusal) || (got == "") != (step.refusal == "") {
			t.Errorf("%s at level %d is answered %q, want %q", step.command, step.level, got, step.refusal)
		}
	}
	if got := string(accounts(t, b)); got != `{"ada":{"debits":500,"credits":500},"bob":{"debits":500,"credits":500}}` {
		t.Errorf("the accounts are %s", got)
	}
}

func TestASnapshotCarriesItsMomentToAnotherDisk(t *testing.T) {
	dir := t.TempDir()
	from, to := open(t, dir+"/from", afloat.Stamp{}), open(t, dir+"/to", afloat.Stamp{})
	apply(t, to, afloat.Command{Stamp: afloat.Stamp{1}, Level: 1, Data: transfer("old", 1)})
	apply(t, from, afloat.Command{Stamp: afloat.Stamp{7}, Level: 1, Data: transfer("rent", 500)})
	at := afloat.Point{Stamp: afloat.Stamp{7, 7}}
	want, write := accounts(t, from), from.Snapshot(at)
	apply(t, from, afloat.Command{Stamp: afloat.Stamp{8}, Level: 1, Data: transfer("later", 9)})

	var snapshot bytes.Buffer
	check(t, write(&snapshot))
	if to.Restore(at, bytes.NewReader(snapshot.Bytes()[:snapshot.Len()-3])) == nil {
		t.Error("a snapshot that was cut short was restored")
	}
	check(t, to.Restore(at, &snapshot))
	check(t, to.Close())
	if got := accounts(t, open(t, dir+"/to", at.Stamp)); !bytes.Equal(got, want) {
		t.Errorf("the accounts are %s, want %s", got, want)
	}
}

// `afloat group checksum` compares snapshots, and replicas are synced at different moments.
func TestSyncStoresItsStampAndChangesNoSnapshot(t *testing.T) {
	path := t.TempDir() + "/book"
	b, at := open(t, path, afloat.Stamp{}), afloat.Point{Level: 2, Stamp: afloat.Stamp{2}}
	apply(t, b, afloat.Command{Stamp: afloat.Stamp{1}, Level: 1, Data: transfer("rent", 500)})
	check(t, b.Close())
	b = open(t, path, afloat.Stamp{1})
	var before, after bytes.Buffer
	check(t, b.Snapshot(at)(&before))
	stamp, err := b.Sync(at)
	check(t, errors.Join(err, b.Close()))
	check(t, open(t, path, at.Stamp).Snapshot(at)(&after))
	if stamp != at.Stamp || !bytes.Equal(before.Bytes(), after.Bytes()) {
		t.Errorf("Sync returned %x, and changed the snapshot from %q to %q", stamp, &before, &after)
	}
}
