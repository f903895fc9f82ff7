package store

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/freshness"
)

func (r *rig) markPath() string {
	return filepath.Join(r.options.RuntimeDir, freshness.MarkName(r.options.Host, r.current().ID))
}

func TestADeletedMarkIsMadeAgainWithAWarning(t *testing.T) {
	for name, remove := range map[string]func(*rig) error{
		"the mark":   func(r *rig) error { return os.Remove(r.markPath()) },
		"its folder": func(r *rig) error { return os.RemoveAll(r.options.RuntimeDir) },
	} {
		for _, want := range []backend.Standing{backend.Proven, backend.Stale} {
			t.Run(name+"/"+want.String(), func(t *testing.T) {
				r, old := realRig(t), t.TempDir()
				var log bytes.Buffer
				r.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
				r.restarted()
				r.must(remove(r))
				r.Work()
				r.Work()
				if n := strings.Count(log.String(), "has been made again"); n != 1 {
					t.Fatalf("%d warnings in %q", n, &log)
				}
				r.must(os.CopyFS(old, os.DirFS(r.options.Dir)))
				copied := r.options
				copied.Dir = old
				_, err := Open(copied)
				r.wantErr(err, ErrLocked)
				r.write(r.extend(1, 1, 10))
				r.stopCleanly()
				if want == backend.Stale { // the new mark has followed the last write, which the copy lacks
					r.options = copied
				}
				r.open()
				r.wantStanding(want)
			})
		}
	}
}

func TestAMarkThatWasMovedAwayDoesNotVouchForAnOldDiskWhenItComesBack(t *testing.T) {
	r, old, away := realRig(t), t.TempDir(), filepath.Join(memoryDir(t), "away")
	r.restarted()
	r.must(os.Rename(r.options.RuntimeDir, away))
	r.Work()
	r.must(os.CopyFS(old, os.DirFS(r.options.Dir)))
	r.write(r.extend(1, 1, 10))
	r.stopCleanly()
	r.must(os.RemoveAll(r.options.RuntimeDir))
	r.must(os.Rename(away, r.options.RuntimeDir))
	r.options.Dir = old
	r.open()
	r.wantStanding(backend.Unproven)
}

func TestAMarkThatCannotBeMadeAgainIsWarnedOfOnceAndMadeLater(t *testing.T) {
	r := realRig(t)
	var log bytes.Buffer
	r.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	r.restarted()
	r.must(os.Remove(r.markPath()))
	r.must(os.Chmod(r.options.RuntimeDir, 0o777))
	for range 3 {
		r.Work()
		r.write(r.extend(1, 1, 10))
	}
	if n := strings.Count(log.String(), "cannot be made again"); n != 1 {
		t.Fatalf("%d warnings in %q", n, &log)
	}
	r.must(os.Chmod(r.options.RuntimeDir, 0o700))
	r.Work()
	r.stopCleanly()
	r.open()
	r.wantStanding(backend.Proven)
}

func TestTheWordOfAnAcceptanceIsMadeAgainWithTheMark(t *testing.T) {
	r := realRig(t)
	r.restarted()
	r.must(r.Accept())
	for range 2 {
		r.must(os.RemoveAll(r.options.RuntimeDir))
		r.Work()
		r.stopCleanly()
		if r.open(); !r.mark.AcceptedLast() {
			t.Fatal("the store has forgotten that it was the last to be accepted")
		}
	}
}
