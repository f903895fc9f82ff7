package pebble

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/tool"
	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// closedFolder makes an instance on real files, with entries in value files and in the
// log, and closes it. It returns the canonical form, and each entry's value by its key.
func closedFolder(t *testing.T) (l *logs, canonical []byte, values map[string][]byte) {
	l, values = newLogs(t, small, disk.OS(), t.TempDir()), map[string][]byte{}
	check(t, l.churn(100))
	l.add(3, 5, 100)
	check(t, l.commit())
	for _, r := range must(l.Replicas()) {
		for _, e := range must(l.Entries(r.Group, r.Base.Index+1, r.Last, 1<<30)) {
			values[string(entryKey(r.Group, e.Index))] = backend.AppendEntry(nil, &e)
		}
	}
	var form bytes.Buffer
	check(t, backend.Export(&form, l.Backend), l.Close())
	return l, form.Bytes(), values
}

func wantUnharmed(t *testing.T, l *logs, canonical []byte) {
	t.Helper()
	l.Backend = must(small.Open(l.options))
	var form bytes.Buffer
	if check(t, backend.Export(&form, l.Backend)); !bytes.Equal(form.Bytes(), canonical) || l.Sequence() != l.batch.Sequence {
		t.Fatal("the instance has changed")
	}
	check(t, l.churn(10))
}

func TestStockPebbleFindsEveryEntryAndDoesNoHarm(t *testing.T) {
	l, canonical, values := closedFolder(t)
	db := must(pebble.Open(filepath.Join(l.options.Dir, "db"), &pebble.Options{}))
	it, found := must(db.NewIter(&pebble.IterOptions{LowerBound: key(entryPrefix)})), 0
	for valid := it.First(); valid; valid = it.Next() {
		if found++; !bytes.Equal(must(it.ValueAndErr()), values[string(it.Key())]) {
			t.Errorf("the key %x does not hold its entry", it.Key())
		}
	}
	if check(t, it.Close(), db.Compact(t.Context(), key(0), key(entryPrefix+1), false), db.Close()); found != len(values) {
		t.Fatalf("it found %d entries of %d", found, len(values))
	}
	wantUnharmed(t, l, canonical)
}

func TestPebblesToolChecksAndScansTheFolder(t *testing.T) {
	l, canonical, values := closedFolder(t)
	run := func(args ...string) string {
		var out, complaints strings.Builder // it reports a failure only by printing it
		root := new(cobra.Command)
		root.AddCommand(tool.New().Commands...)
		root.SetArgs(append(args, filepath.Join(l.options.Dir, "db")))
		root.SetOut(&out)
		root.SetErr(&complaints)
		if check(t, root.Execute()); complaints.Len() > 0 {
			t.Fatalf("%v: %s", args, &complaints)
		}
		return out.String()
	}
	if out := run("db", "check"); !strings.Contains(out, "checked ") {
		t.Fatalf("the check said %q", out)
	}
	out := run("db", "scan", "--key=%x", "--value=%x")
	for key, value := range values {
		if !strings.Contains(out, fmt.Sprintf("%x %x\n", key, value)) {
			t.Fatalf("the scan lacks the entry under %x", key)
		}
	}
	wantUnharmed(t, l, canonical)
}

// With its defaults, stock Pebble replaces a value file that holds dropped entries by one with another number.
func rewrittenByStock(t *testing.T) (l *logs, canonical []byte) {
	l = newLogs(t, small, disk.OS(), t.TempDir())
	l.add(3, 50, 100)
	check(t, l.commit(), l.Backend.(backend.Flusher).Flush())
	state := must(l.Replica(3)).State
	state.Base = backend.Position{Index: 25, Term: state.Term}
	l.batch.Updates = append(l.batch.Updates, backend.Update{Group: 3, State: &state})
	check(t, l.commit(), l.Backend.(*instance).db.Compact(t.Context(), key(0), key(entryPrefix+1), false))
	var form bytes.Buffer
	check(t, backend.Export(&form, l.Backend), l.Close())

	rewritten := make(chan struct{}, 1)
	db := must(pebble.Open(filepath.Join(l.options.Dir, "db"), &pebble.Options{EventListener: &pebble.EventListener{
		BlobFileRewriteEnd: func(pebble.BlobFileRewriteInfo) { signal(rewritten) },
	}}))
	<-rewritten
	check(t, db.Close())
	return l, form.Bytes()
}

func TestValueFilesThatStockPebbleHasRewrittenAreNotMissed(t *testing.T) {
	l, canonical := rewrittenByStock(t)
	check(t, disk.ReplaceFile(disk.OS(), filepath.Join(l.options.Dir, "db", "000999"+valuesSuffix), []byte("left by a kill")))
	readOnly := l.options
	readOnly.ReadOnly = true
	b := must(small.Open(readOnly))
	check(t, backend.Export(io.Discard, b), b.Close())
	wantUnharmed(t, l, canonical)
}

func TestTheLossOfARewrittenValueFileIsFoundAtTheStart(t *testing.T) {
	l, _ := rewrittenByStock(t)
	for _, name := range must(filepath.Glob(filepath.Join(l.options.Dir, "db", "*"+valuesSuffix))) {
		check(t, os.Remove(name))
	}
	if b, err := small.Open(l.options); err == nil {
		t.Fatalf("it opened (%v)", b.Close())
	} else if !errors.Is(err, backend.ErrDamaged) {
		t.Fatal(err)
	}
}

// An obsolete file stands in for the lost one at the start, so only a read finds out.
func TestALostValueFileThatTheStartHasMissedIsDamage(t *testing.T) {
	l, _ := rewrittenByStock(t)
	db := filepath.Join(l.options.Dir, "db")
	for i, name := range must(filepath.Glob(filepath.Join(db, "*"+valuesSuffix))) {
		check(t, os.Rename(name, filepath.Join(db, fmt.Sprintf("%06d%s", 900+i, valuesSuffix))))
	}
	readOnly := l.options
	readOnly.ReadOnly = true
	b := must(small.Open(readOnly))
	defer b.Close()
	if err := backend.Export(io.Discard, b); !errors.Is(err, backend.ErrDamaged) {
		t.Fatal(err)
	}
}
