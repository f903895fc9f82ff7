package backendtest

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// The checks in this file need no simulated disk. The test binary starts itself as a child process, which runs a
// history on real files and reports each finished step. A seed determines the history, so the parent can work out what
// must have survived.

// ending is how a child's run ends.
type ending int

const (
	killed     ending = iota // by SIGKILL, at no moment in particular
	outOfSpace               // by a limit on the size of its files
)

const (
	childVariable = "AFLOAT_BACKENDTEST_CHILD" // "seed folder"
	stepDone      = "backendtest: step done"
	childSteps    = 1000
)

func (s Suite) runProcesses(t *testing.T, end ending) {
	if end == outOfSpace && limitFileSize == nil {
		t.Skip("this system cannot limit the size of files")
	}
	r := &rig{Suite: s, fs: disk.OS()}
	if _, err := fmt.Sscanf(os.Getenv(childVariable), "%d %q", &r.seed, &r.dir); err == nil {
		if err := r.beChild(end); err != nil {
			t.Fatal(err)
		}
		return
	}
	t.Parallel()
	for r.seed = range s.seeds(2) {
		r.dir = filepath.Join(t.TempDir(), "instance")
		if err := r.beParent(t.Name(), end); err != nil {
			t.Fatalf("seed %d: %v", r.seed, err)
		}
	}
}

func (r *rig) beChild(end ending) error {
	h := newHistory(r.seed)
	return r.create(func(b backend.Backend) error {
		if end == outOfSpace {
			restore, err := limitFileSize(newWorkload(r.seed).between(20<<10, 120<<10))
			if err != nil {
				return err
			}
			defer restore()
		}
		for range childSteps {
			if err := h.step(b); errors.Is(err, errWrite) && b.Sync() == nil {
				return fmt.Errorf("it went on after this failure: %w", err)
			} else if err != nil {
				return unless(func(error) bool { return end == outOfSpace }, err)
			}
			fmt.Println(stepDone)
		}
		return errors.New("the history ended before its fault")
	})
}

func (r *rig) beParent(test string, end ending) error {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
	child := exec.Command(os.Args[0], "-test.run="+pattern)
	child.Env = append(os.Environ(), fmt.Sprintf("%s=%d %q", childVariable, r.seed, r.dir), "GORACE=atexit_sleep_ms=0")
	out, err := child.StdoutPipe()
	if err != nil {
		return err
	}
	child.Stderr = child.Stdout
	if err := child.Start(); err != nil {
		return err
	}
	var said bytes.Buffer
	steps, killAt := 0, 10+newWorkload(r.seed).IntN(100)
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if lines.Text() != stepDone {
			fmt.Fprintln(&said, lines.Text())
		} else if steps++; end == killed && steps == killAt {
			_ = child.Process.Kill()
		}
	}
	if err := child.Wait(); end == killed && steps < killAt || end == outOfSpace && err != nil {
		return fmt.Errorf("the child ended with %v after %d steps:\n%s", err, steps, &said)
	}
	h, stand := newHistory(r.seed), NewMemory()
	if err := h.run(stand, steps); err != nil {
		return err
	}
	_ = h.step(unanswered{stand})
	return r.reopen(func(b backend.Backend) error {
		return errors.Join(h.recovered(b), h.run(b, 10), same(b, h.latest()))
	})
}

// unanswered stands for the child's backend during the call that the child never finished. Its syncs and chunk writes
// fail, so the history treats that call as one that may or may not have taken effect.
type unanswered struct{ *Memory }

var errUnanswered = errors.New("no answer")

func (unanswered) Attest() error                                 { return errUnanswered }
func (unanswered) Sync() error                                   { return errUnanswered }
func (unanswered) AppendChunk(backend.BlobID, int, []byte) error { return errUnanswered }
