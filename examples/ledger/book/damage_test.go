package book

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat"
)

// filled opens a book of many pages.
func filled(t *testing.T) *Book {
	b := open(t, t.TempDir()+"/book", afloat.Stamp{})
	var batch []*afloat.Command
	for n := range 500 {
		batch = append(batch, &afloat.Command{Level: 1, Data: transfer(fmt.Sprint(n), 1)})
	}
	check(t, b.Apply(batch))
	return b
}

// harms each change a book's bytes.
var harms = map[string]func(file []byte) []byte{
	"zeroed":               func(f []byte) []byte { clear(f); return f },
	"zeroed past its head": func(f []byte) []byte { clear(f[2*os.Getpagesize():]); return f },
	"cut to a few bytes":   func(f []byte) []byte { return f[:10] },
	"cut to one page":      func(f []byte) []byte { return f[:os.Getpagesize()] },
	"cut to its head":      func(f []byte) []byte { return f[:2*os.Getpagesize()] },
	"a head that fails its checksums": func(f []byte) []byte {
		f[40]++
		f[os.Getpagesize()+40]++
		return f
	},
	"another balance":   func(f []byte) []byte { return bytes.ReplaceAll(f, []byte(`"debits":500`), []byte(`"debits":400`)) },
	"another name":      func(f []byte) []byte { return bytes.ReplaceAll(f, []byte("account/bob"), []byte("account/bub")) },
	"another bucket":    func(f []byte) []byte { return bytes.ReplaceAll(f, bucketName, []byte("rekords")) },
	"a stamp gone awry": func(f []byte) []byte { return bytes.ReplaceAll(f, []byte(stampKey), []byte("stump")) },
}

func harm(t *testing.T, path string, change func([]byte) []byte) {
	t.Helper()
	content, err := os.ReadFile(path)
	check(t, errors.Join(err, os.WriteFile(path, change(content), 0o600)))
}

func TestABookThatWasHarmedWhileClosedIsCalledDamaged(t *testing.T) {
	for name, change := range harms {
		t.Run(name, func(t *testing.T) {
			b := filled(t)
			check(t, b.Close())
			harm(t, b.path, change)
			b, _, err := Open(b.path)
			if err == nil {
				defer b.Close()
				_, err = b.Query(t.Context(), nil)
			}
			if !errors.Is(err, afloat.ErrStateDamaged) {
				t.Errorf("opening and reading it gave %v", err)
			}
		})
	}
}

// Each call is made twice, and the book is then closed, since a panic may leave bbolt's locks held.
func TestABookThatIsHarmedWhileOpenIsCalledDamagedAndHoldsUpNoCall(t *testing.T) {
	for name, change := range harms {
		t.Run(name, func(t *testing.T) {
			b := filled(t)
			captured := b.Snapshot(afloat.Point{})
			harm(t, b.path, change)
			for range 2 {
				if err := b.Snapshot(afloat.Point{})(io.Discard); !errors.Is(err, afloat.ErrStateDamaged) {
					t.Errorf("a snapshot gave %v", err)
				}
				// These two read only a part of the file, and may miss the harm.
				_, queryErr := b.Query(t.Context(), nil)
				for _, err := range []error{queryErr, b.Apply([]*afloat.Command{{Level: 1, Data: transfer("0", 1)}})} {
					if err != nil && !errors.Is(err, afloat.ErrStateDamaged) {
						t.Errorf("a call gave %v", err)
					}
				}
			}
			_ = captured(io.Discard)
			check(t, b.Close())
		})
	}
}

// limit lowers one of the process's limits to zero while f runs.
func limit(t *testing.T, resource int, f func()) {
	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(resource, &usual))
	check(t, syscall.Setrlimit(resource, &syscall.Rlimit{Max: usual.Max}))
	defer func() { check(t, syscall.Setrlimit(resource, &usual)) }()
	f()
}

func TestASoundBookIsNeverCalledDamaged(t *testing.T) {
	// The limits hold for the whole process, and would also fail the log that go test has it write for its cache.
	if log := flag.Lookup("test.testlogfile"); log != nil && log.Value.String() != "" {
		if out, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	b, failures := filled(t), map[string]error{}
	_, _, failures["locked"] = Open(b.path)
	limit(t, syscall.RLIMIT_NOFILE, func() { _, _, failures["out of descriptors"] = Open(b.path) })
	limit(t, syscall.RLIMIT_FSIZE, func() {
		failures["out of room"] = b.Apply([]*afloat.Command{{Level: 1, Data: transfer("more", 1)}})
	})
	failures["given half a snapshot"] = b.Restore(afloat.Point{}, bytes.NewReader([]byte{9, 'a'}))
	_, closed := io.Pipe()
	closed.Close()
	failures["unable to send a snapshot"] = b.Snapshot(afloat.Point{})(closed)
	for name, err := range failures {
		if err == nil || errors.Is(err, afloat.ErrStateDamaged) {
			t.Errorf("a book that is %s gives %v", name, err)
		}
	}

	verbs["bug"] = verb{1, func(*records, Command) error { panic("a bug") }}
	defer delete(verbs, "bug")
	defer func() {
		if value := recover(); value != "a bug" {
			t.Errorf("a bug in a command panics with %v", value)
		}
		apply(t, b, afloat.Command{Level: 1, Data: transfer("more", 1)})
	}()
	t.Errorf("a bug in a command gives %v", b.Apply([]*afloat.Command{{Level: 1, Data: []byte(`{"verb":"bug"}`)}}))
}

func TestSettingABookAsideOverwritesNothing(t *testing.T) {
	dir := t.TempDir()
	for _, content := range []string{"first", "second"} {
		check(t, os.WriteFile(dir+"/book-7", []byte(content), 0o600))
		check(t, errors.Join(Kind(dir).SetAside(7), Kind(dir).SetAside(7)))
	}
	var kept []string
	paths, _ := filepath.Glob(dir + "/*")
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		kept = append(kept, filepath.Base(path), string(content))
	}
	if got := fmt.Sprint(kept); got != "[book-7.aside-1 first book-7.aside-2 second]" {
		t.Errorf("the folder holds %s", got)
	}
}

func TestAnOpenBookWithOneHarmedHeadPageDoesNotGoBack(t *testing.T) {
	for page := range 2 {
		for _, writes := range []bool{false, true} {
			b := filled(t)
			want := accounts(t, b)
			harm(t, b.path, func(f []byte) []byte { f[page*pageBytes+40] ^= 1; return f })
			var syncErr error
			if writes {
				_, syncErr = b.Sync(afloat.Point{})
			}
			got, err := b.Query(t.Context(), nil)
			if err = errors.Join(syncErr, err); !errors.Is(err, afloat.ErrStateDamaged) && !bytes.Equal(got, want) {
				t.Errorf("with page %d harmed, the book answers %s, %v and not %s", page, got, err, want)
			}
		}
	}
}
