package timeline

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/fleet/archive/keys"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A group's state in these tests is the data of all of its entries, one after another.
func dataOf(index uint64) string { return fmt.Sprintf("card-%d;", index) }

func stateAt(index uint64) (state string) {
	for i := range index {
		state += dataOf(i + 1)
	}
	return state
}

func describe(index uint64, state []byte) afloat.GroupBackup {
	return afloat.GroupBackup{Group: 1, Index: index, Term: 1, Bytes: int64(len(state)), SHA256: fmt.Sprintf("%x", sha256.Sum256(state))}
}

func concatenate(_ context.Context, _ string, jobs []Job) (results []afloat.GroupBackup, _ error) {
	for _, job := range jobs {
		state, err := os.ReadFile(job.State)
		index := job.Saved.Index
		err = errors.Join(err, job.ReadLog(func(entries []backend.Entry) error {
			for _, e := range entries {
				state, index = append(state, e.Data...), e.Index
			}
			return nil
		}))
		if err := errors.Join(err, os.WriteFile(job.Out, state, 0o600)); err != nil {
			return nil, err
		}
		results = append(results, describe(index, state))
	}
	return results, nil
}

// writer writes the archive of one group. Cut n ends with entry 10n, and is of second n.
type writer struct {
	t      *testing.T
	store  Folder
	sealer archive.Sealer
	last   *Cut
	// skip, unless 0, is an entry that is left out.
	skip                  uint64
	floor                 uint64
	programs, onProbation []string
	// clock is how far the times of new cuts are off.
	clock time.Duration
}

func newWriter(t *testing.T) *writer {
	store, err := MakeFolder(t.TempDir())
	check(t, err)
	w := &writer{t: t, store: store, last: &Cut{Time: time.Unix(1, 0), Groups: []Group{{Group: 1, Index: 10, Term: 1, Began: 1}}}}
	check(t, Append(t.Context(), store, nil, w.last))
	return w
}

// cut adds a cut, perhaps with a snapshot from halfway since the last.
func (w *writer) cut(withSnapshot bool) *Cut {
	ctx, g, n := w.t.Context(), w.last.Groups[0], w.last.Number+1
	log, snapshots := NewPack(w.store, w.sealer, n-1), NewPack(w.store, w.sealer, n-1)
	if withSnapshot {
		state := []byte(stateAt(g.Index + 5))
		for _, outcome := range []error{io.ErrUnexpectedEOF, nil} { // The first host fails.
			_ = snapshots.AddSnapshot(ctx, 1, func(to io.Writer) (afloat.GroupBackup, error) {
				_, err := to.Write(state)
				return describe(g.Index+5, state), errors.Join(err, outcome)
			})
		}
		g.Base, g.Since = n, n-1
	}
	for range 10 {
		if g.Index++; g.Index != w.skip {
			check(w.t, log.AddEntries(ctx, 1, backend.AppendEntry(nil, &backend.Entry{Index: g.Index, Term: 1, Level: backend.FirstLevel, Data: []byte(dataOf(g.Index))})))
		}
	}
	c := &Cut{Time: time.Unix(int64(n), 0).Add(w.clock), Oldest: w.floor, Programs: w.programs, OnProbation: w.onProbation, Groups: []Group{g}}
	if w.sealer != nil {
		c.Keys = w.sealer.Keys()
	}
	var logErr, snapshotErr error
	c.Log, _, logErr = log.Finish(ctx)
	c.Snapshots, _, snapshotErr = snapshots.Finish(ctx)
	check(w.t, errors.Join(logErr, snapshotErr, Append(ctx, w.store, w.last, c)))
	w.last = c
	return c
}

// restore brings a copy to a cut, and fails the test if that succeeds with a wrong state.
func (w *writer) restore(dir string, opener archive.Opener, number uint64) error {
	ctx := w.t.Context()
	local, err := OpenCopy(dir)
	check(w.t, err)
	defer local.Close()
	cut, err := ReadCut(ctx, w.store, number)
	if err == nil {
		_ = local.ForgetIfDamaged()
		err = local.Update(ctx, w.store, opener, cut)
	}
	if err != nil {
		return err
	}
	saved, err := local.Backup(ctx, concatenate)
	check(w.t, err)
	file, err := saved.OpenGroup(1)
	check(w.t, err)
	defer file.Close()
	if state, err := io.ReadAll(file); err != nil || string(state) != stateAt(10*number) {
		w.t.Fatalf("cut %d has %q (%v)", number, state, err)
	}
	return nil
}

func (w *writer) objects() []string {
	names, _ := filepath.Glob(w.store.path("*/*"))
	return names
}

func TestEveryMissingOrChangedObjectIsRefusedByName(t *testing.T) {
	w := newWriter(t)
	w.cut(true)
	w.cut(false)
	last := w.cut(false)
	for _, path := range w.objects() {
		good, err := os.ReadFile(path)
		check(t, err)
		flipped := bytes.Clone(good)
		flipped[len(good)/2] ^= 1
		for _, bad := range [][]byte{flipped, good[:len(good)-1], {}, nil} {
			if check(t, os.WriteFile(path, bad, 0o600)); bad == nil {
				check(t, os.Remove(path))
			}
			summary, checkErr := Check(t.Context(), w.store, nil)
			errs := []error{checkErr, w.restore(t.TempDir(), nil, last.Number)}
			if path == w.store.path(cutName(1)) { // No restore needs it.
				errs = errs[:1]
			} else if path == w.store.path(cutName(last.Number)) && bad == nil && checkErr == nil && summary.Last.Number == last.Number-1 {
				errs = errs[1:]
			}
			for _, err := range errs {
				if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), filepath.Base(path)) {
					t.Errorf("with %d of the %d bytes of %s: %v", len(bad), len(good), path, err)
				}
			}
		}
		check(t, os.WriteFile(path, good, 0o600))
	}
	check(t, w.restore(t.TempDir(), nil, last.Number))
}

func TestAGapInTheLogAndACutOfAnotherArchiveAreRefused(t *testing.T) {
	for _, skip := range []uint64{16, 20, 21, 30} {
		w := newWriter(t)
		w.skip = skip
		w.cut(true)
		w.cut(false)
		if _, err := Check(t.Context(), w.store, nil); !errors.Is(err, ErrDamaged) || !errors.Is(w.restore(t.TempDir(), nil, 3), ErrDamaged) {
			t.Errorf("without entry %d the check gives %v, or a restore succeeds", skip, err)
		}
	}
	w, other := newWriter(t), newWriter(t)
	other.skip = 11
	for _, each := range []*writer{w, other} {
		each.cut(true)
		each.cut(false)
	}
	dir := t.TempDir()
	check(t, other.restore(dir, nil, 2))
	check(t, w.restore(dir, nil, 3))
	check(t, os.Rename(other.store.path(cutName(3)), w.store.path(cutName(3))))
	if err := w.restore(t.TempDir(), nil, 3); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestATimeFindsTheLastCutBeforeItAndPruningKeepsWhatThoseNeed(t *testing.T) {
	w, ctx := newWriter(t), t.Context()
	for n := 2; n <= 9; n++ {
		w.cut(n%3 == 0)
	}
	expect := func(oldest int64) {
		t.Helper()
		following := t.TempDir()
		for second := range int64(11) {
			cut, err := Before(ctx, w.store, time.Unix(second, 5))
			if second < oldest && errors.Is(err, ErrEmpty) {
				continue
			}
			if check(t, err); cut.Number != min(uint64(second), w.last.Number) || second < oldest {
				t.Fatalf("second %d finds %s", second, cut)
			}
			check(t, errors.Join(w.restore(t.TempDir(), nil, cut.Number), w.restore(following, nil, cut.Number)))
		}
	}
	expect(3)
	if floor, err := Floor(ctx, w.store, w.last, time.Nanosecond, 4); floor != 5 {
		t.Errorf("four cuts before the ninth, the floor is %d (%v)", floor, err)
	}
	floor, err := Floor(ctx, w.store, w.last, 1500*time.Millisecond, 1)
	check(t, err)
	nine := w.last
	w.floor = floor
	check(t, Prune(ctx, w.store, w.cut(false)))
	expect(7)
	summary, err := Check(ctx, w.store, nil)
	if check(t, err); summary.Cuts != 4 || len(w.objects()) != 6+summary.Objects {
		t.Errorf("pruning has left %v, of which the check counts %+v", w.objects(), summary)
	}
	if err := Append(ctx, w.store, nine, new(Cut)); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second cut 10 gives %v", err)
	}
}

func TestACopyMendsItselfAndDeletesNothingElse(t *testing.T) {
	w, dir := newWriter(t), t.TempDir()
	w.cut(true)
	w.cut(false)
	check(t, w.restore(dir, nil, 2))
	parts, _ := filepath.Glob(filepath.Join(dir, filePrefix+"*"))
	check(t, os.WriteFile(parts[0], []byte("lost in a power cut"), 0o600))
	check(t, w.restore(dir, nil, 3))
	if _, err := OpenCopy(w.store.String()); err == nil || !strings.Contains(err.Error(), "other files") {
		t.Errorf("a folder with other files gives %v", err)
	}
}

func TestACopyThatCannotBeReadIsKeptWhileTheArchiveCannotReplaceIt(t *testing.T) {
	w, dir := newWriter(t), t.TempDir()
	cut := w.cut(true)
	check(t, w.restore(dir, nil, cut.Number))
	check(t, os.Remove(w.store.path(cut.Snapshots[0].name())))
	parts, _ := filepath.Glob(filepath.Join(dir, filePrefix+"*"))
	aside := filepath.Join(t.TempDir(), "aside")
	check(t, os.Rename(parts[0], aside))
	if err := w.restore(dir, nil, cut.Number); !errors.Is(err, ErrDamaged) {
		t.Fatalf("with both damaged, a restore gives %v", err)
	}
	check(t, os.Rename(aside, parts[0]))
	check(t, w.restore(dir, nil, cut.Number))
}

func TestAFenceGoesBehindADamagedCutAndACopyOutlivesAFailedUpdate(t *testing.T) {
	w, ctx, dir := newWriter(t), t.Context(), t.TempDir()
	known := w.cut(true)
	check(t, w.restore(dir, nil, known.Number))
	w.cut(false)
	last := w.cut(true) // The copy is from before these snapshots, so it would begin anew.
	check(t, os.Remove(w.store.path(last.Snapshots[0].name())))
	if err := w.restore(dir, nil, last.Number); !errors.Is(err, ErrDamaged) {
		t.Fatalf("a missing snapshot gives %v", err)
	}
	check(t, os.Remove(w.store.path(known.Snapshots[0].name())))
	check(t, w.restore(dir, nil, known.Number))

	check(t, os.WriteFile(w.store.path(cutName(last.Number)), nil, 0o600))
	check(t, errors.Join(Fence(ctx, w.store, known), Fence(ctx, w.store, known)))
	if end, err := Last(ctx, w.store); err != nil || !end.Fence || end.Number != last.Number+1 {
		t.Errorf("the archive ends with %+v (%v)", end, err)
	}
	if err := Append(ctx, w.store, last, new(Cut)); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the archiver's next cut gives %v", err)
	}
	if err := Fence(ctx, w.store, &Cut{Number: 2, ClusterID: 7}); err == nil {
		t.Error("the archive of another cluster is fenced")
	}
}

func TestAnArchiveThatHasLostACutWhichWasReadIsDamaged(t *testing.T) {
	w, ctx := newWriter(t), t.Context()
	first, last := w.cut(true), w.cut(false)
	for _, known := range []*Cut{nil, first, last, {Number: 99, ClusterID: 7}} {
		if newest, err := Newest(ctx, w.store, known); err != nil || newest.Hash != last.Hash {
			t.Errorf("after %+v, the newest is %+v (%v)", known, newest, err)
		}
	}
	check(t, os.Remove(w.store.path(cutName(last.Number))))
	if _, err := Newest(ctx, w.store, last); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func newKey(t *testing.T) (*keys.Public, string) {
	identity, err := age.GenerateHybridIdentity()
	check(t, err)
	file := filepath.Join(t.TempDir(), "key")
	check(t, os.WriteFile(file, fmt.Appendf(nil, "# made by a test\r\n%s \r\n", identity), 0o600))
	check(t, os.WriteFile(file+".pub", fmt.Appendf(nil, "\uFEFF%s\r\n\r\n", identity.Recipient()), 0o600))
	if _, err := keys.ReadPublic(file); err == nil || strings.Contains(err.Error(), identity.String()) {
		t.Errorf("a private key in place of a public one gives %v", err)
	}
	public, err := keys.ReadPublic(file + ".pub")
	check(t, err)
	return public, file
}

func TestAfterARotationEachCutOpensWithJustItsKeys(t *testing.T) {
	w := newWriter(t)
	oldKey, oldFile := newKey(t)
	newKey, newFile := newKey(t)
	w.sealer = oldKey
	w.cut(true)
	w.sealer = newKey
	w.cut(false)
	w.cut(true)
	for _, files := range [][]string{{oldFile}, {newFile}, {oldFile, newFile}} {
		opener, err := keys.ReadPrivate(files...)
		check(t, err)
		hasOld, hasNew := slices.Contains(files, oldFile), slices.Contains(files, newFile)
		for number, opens := range map[uint64]bool{2: hasOld, 3: hasOld && hasNew, 4: hasNew} {
			if err := w.restore(t.TempDir(), opener, number); (err == nil) != opens || !opens && !strings.Contains(err.Error(), "age1") {
				t.Errorf("cut %d with the old key %v and the new %v: %v", number, hasOld, hasNew, err)
			}
		}
	}
	if err := w.restore(t.TempDir(), nil, 4); !errors.Is(err, archive.ErrNeedsKey) {
		t.Errorf("without a key: %v", err)
	}
	if summary, err := Check(t.Context(), w.store, nil); err != nil || summary.Opened || summary.Clear || len(summary.Keys) != 2 {
		t.Errorf("a check without a key gives %+v, %v", summary, err)
	}
	for _, path := range w.objects() {
		data, _ := os.ReadFile(path)
		if clear, _ := decompress(data); bytes.Contains(slices.Concat(data, clear), []byte("card-")) {
			t.Errorf("%s has data in the clear", path)
		}
	}
}
