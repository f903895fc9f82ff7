package book

import (
	"bytes"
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

func open(t *testing.T, path string, wantApplied uint64) *Book {
	t.Helper()
	b, applied, err := Open(path)
	check(t, err)
	t.Cleanup(func() { b.db.Close() })
	if applied != wantApplied {
		t.Fatalf("the book has applied %d, want %d", applied, wantApplied)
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
	b, reversal := open(t, t.TempDir()+"/book", 0), []byte(`{"verb":"reverse","id":"rent"}`)
	for i, step := range []struct {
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
		got := string(apply(t, b, afloat.Command{Index: uint64(i + 1), Level: step.level, Data: step.command}))
		if !strings.Contains(got, step.refusal) || (got == "") != (step.refusal == "") {
			t.Errorf("%s at level %d is answered %q, want %q", step.command, step.level, got, step.refusal)
		}
	}
	if got := string(accounts(t, b)); got != `{"ada":{"debits":500,"credits":500},"bob":{"debits":500,"credits":500}}` {
		t.Errorf("the accounts are %s", got)
	}
}

func TestASnapshotCarriesItsMomentAndItsIndexToAnotherDisk(t *testing.T) {
	dir := t.TempDir()
	from, to := open(t, dir+"/from", 0), open(t, dir+"/to", 0)
	apply(t, to, afloat.Command{Index: 1, Level: 1, Data: transfer("old", 1)})
	apply(t, from, afloat.Command{Index: 7, Level: 1, Data: transfer("rent", 500)})
	want, write := accounts(t, from), from.Snapshot(afloat.Point{})
	apply(t, from, afloat.Command{Index: 8, Level: 1, Data: transfer("later", 9)})

	var snapshot bytes.Buffer
	check(t, write(&snapshot))
	if to.Restore(afloat.Point{}, bytes.NewReader(snapshot.Bytes()[:snapshot.Len()-3])) == nil {
		t.Error("a snapshot that was cut short was restored")
	}
	check(t, to.Restore(afloat.Point{}, &snapshot))
	check(t, to.db.Close())
	if got := accounts(t, open(t, dir+"/to", 7)); !bytes.Equal(got, want) {
		t.Errorf("the accounts are %s, want %s", got, want)
	}
}
