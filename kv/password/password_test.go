package password_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/kv/password"
)

const old, fresh = "the-old-password-of-the-fleet", "a-fresh-password-for-the-fleet"

// watched is a password file that began with some text, and is read in the middle of each second.
type watched struct {
	*testing.T
	*password.File
	path, log string
}

func watch(t *testing.T, text string) watched {
	w := watched{T: t, path: filepath.Join(t.TempDir(), "password"), log: filepath.Join(t.TempDir(), "log")}
	w.write("", text)
	log, err := os.Create(w.log)
	w.check(err)
	t.Cleanup(func() { w.check(log.Close()) })
	w.File, err = password.Watch(t.Context(), w.path, slog.New(slog.NewTextHandler(log, nil)))
	w.check(err)
	time.Sleep(time.Second / 2)
	return w
}

func (w watched) check(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w watched) write(suffix, text string) {
	w.check(os.WriteFile(w.path+suffix, []byte(text), 0o600))
}

func (w watched) after(seconds time.Duration, want ...string) {
	w.Helper()
	if time.Sleep(seconds * time.Second); !slices.Equal(w.Passwords(), want) {
		w.Fatalf("%q are in force, want %q", w.Passwords(), want)
	}
}

func TestBothPasswordsAreInForceUntilTheNextIsRenamedOrDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, old)
		w.write(".next", "short\n")
		w.after(1, "short", old)
		w.check(os.Remove(w.path + ".next"))
		w.after(1, old, "short") // An editor may be about to write it again.
		w.after(1, old)
		w.write(".next", fresh) // A Kubernetes secret has no newline.
		w.after(1, fresh, old)
		w.check(os.Rename(w.path+".next", w.path))
		w.after(2, fresh)
	})
}

func TestAFileWorksAsPeopleSaveIt(t *testing.T) {
	for text, want := range map[string]string{"a b\r\n": "a b", "\uFEFFab\r\n": "ab", "\n ab \n\n": "ab", "#ä\n": "#ä", "two\nlines\n": "two\nlines"} {
		synctest.Test(t, func(t *testing.T) {
			watch(t, text).after(0, want)
			w := watch(t, old)
			w.write("", text)
			w.after(2, want)
		})
	}
}

func TestABadFileChangesNothingAndIsReportedOnce(t *testing.T) {
	const missing = "missing"
	for suffix, whole := range map[string]string{"": old, ".next": fresh} {
		for _, text := range []string{missing, "", "\r\n", "\uFEFF", "\xef\xbb", "x", whole[:20], strings.Repeat("\x00", 30), "\xff\xfea\x00\n", strings.Repeat("x\n", 1<<16)} {
			if text == missing && suffix != "" {
				continue
			}
			synctest.Test(t, func(t *testing.T) {
				w := watch(t, old)
				w.write(".next", fresh)
				w.after(1, fresh, old)
				if w.write(suffix, text); text == missing {
					w.check(os.Remove(w.path))
				}
				w.after(5, fresh, old)
				log, err := os.ReadFile(w.log)
				if w.check(err); strings.Count(string(log), "WARN") != 1 || strings.Contains(string(log), whole[:10]) {
					t.Errorf("after %.30q in password%s, the log is:\n%s", text, suffix, log)
				}
			})
		}
	}
}

func TestABadNextFileKeepsNoWithdrawnPassword(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, old)
		w.write(".next", "")
		w.write("", fresh)
		w.after(2, fresh)
	})
}

func TestNothingStartsOnAFileWithoutAPassword(t *testing.T) {
	w := watched{T: t, path: filepath.Join(t.TempDir(), "password")}
	refused := func(words string) {
		if _, err := password.Watch(t.Context(), w.path, nil); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
	w.write(".next", fresh)
	refused("no such file")
	w.write("", "\uFEFF\r\n")
	refused("is empty")
	w.write("", "\xff\xfea\x00")
	refused("UTF-16")
}
