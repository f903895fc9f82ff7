package store

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// breakSectors gives a bad sector, at its start, to each of the primary backend's files whose name matches a pattern.
func (r *rig) breakSectors(pattern string) {
	r.t.Helper()
	r.disk.ReadToWrite()
	broken := 0
	for path := range files(r.t, r.disk, r.current().Authority.Dir("/data")) {
		if matches, _ := filepath.Match(pattern, filepath.Base(path)); matches {
			r.must(ignoreAbsent(r.disk.BreakSector(path, 0))) // Pebble deletes old files in the background
			broken++
		}
	}
	if broken == 0 {
		r.t.Fatalf("no file is named %s", pattern)
	}
}

func TestABadSectorInAFileThatCanBeWrittenAgainCostsNothing(t *testing.T) {
	for _, c := range []struct {
		backend, file string
		whileDown     bool
	}{
		{"flat", "SYNCED", false}, {"flat", "SYNCED", true},
		{"pebble", "SYNCED", false}, {"pebble", "SYNCED", true},
		{"pebble", "OPTIONS-*", false},
		{"pebble", "*.sst", false}, {"pebble", "*.sst", true},
	} {
		for _, upgraded := range []bool{false, true} {
			t.Run(fmt.Sprint(c, upgraded), func(t *testing.T) {
				r := newRig(t, 1, c.backend)
				r.options.Upgraded = upgraded
				r.open()
				r.churn(20)
				r.stopCleanly()
				r.open() // Pebble now has a table.
				renew := func() {
					for done := false; !done; {
						_, finished, err := r.authority.Backend.(backend.Renewer).Renew()
						r.must(err)
						done = finished
					}
				}
				renew()
				if !c.whileDown {
					r.breakSectors(c.file)
					renew()
					r.churn(2)
				}
				if r.stopCleanly(); c.whileDown {
					r.breakSectors(c.file)
				}
				r.wantMendedByAStart()
			})
		}
	}
}

func TestADiskIsNotTakenOnTrustIfItsOnlyStampHasABadSector(t *testing.T) {
	r := withTheEndOfItsLogZeroed(t, false)
	r.breakSectors("SYNCED")
	r.open()
	r.wantStanding(backend.Unproven)
}

func TestABadSectorInTheWayBacksStampDoesNotCloseIt(t *testing.T) {
	for _, r := range []*rig{switched(t), switchedWithFlag(t)} {
		r.idle()
		r.stopCleanly()
		r.disk.ReadToWrite()
		r.must(r.disk.BreakSector(filepath.Join(r.current().Mirror.Dir("/data"), "SYNCED"), 0))
		r.goBackAlone()
		r.wantStanding(backend.Proven)
		r.check()
	}
}

func TestACopyIsWrittenInWholePagesSoThatNoneMustBeRead(t *testing.T) {
	c := copier{fs: disk.OS(), paths: copyPathsOf(record.Place{Instance: 1}, t.TempDir()), authority: 1}
	if err := c.open(false); err != nil {
		t.Fatal(err)
	}
	defer c.close()
	w := c.prepare(batchCopy{Batch: backend.Batch{Sequence: 2, Updates: []backend.Update{newHistory(1).create(1, 2, 3000)}}})
	if _, whole := decodeCopy(w.Bytes, 1); !whole || disk.Overlaps(w.File) && len(w.Bytes) != 2*disk.PageBytes {
		t.Errorf("the copy has %d bytes, and is whole: %v", len(w.Bytes), whole)
	}
}

// A new leader cuts the log inside a run of entries, whose first part must be read to be kept.
func TestABatchThatABadSectorHasStoppedDoesNotBlockTheNextStart(t *testing.T) {
	r := newRig(t, 1, "pebble").upgraded()
	r.open()
	u := r.create(1, 8, 300)
	r.write(u)
	r.stopCleanly()
	r.open()
	for path, content := range files(t, r.disk, r.current().Authority.Dir("/data")) {
		if at := bytes.Index([]byte(content), u.Entries[1].Data[:64]); at >= 0 && filepath.Ext(path) != ".log" {
			r.must(r.disk.BreakSector(path, int64(at)))
		}
	}
	r.wantErr(r.try(Write{Updates: []backend.Update{r.replace(1, 2, 1, 10)}}), syscall.EIO)
	r.crash(false)
	r.open()
	if stored := r.Replicas()[0]; stored.Standing != backend.Proven || stored.Term != r.term {
		t.Errorf("the start has not put the batch back: %+v", stored)
	}
}

func TestAnIdleStoreStopsOnceItsBackendHas(t *testing.T) {
	r := started(t, "pebble")
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSync && strings.Contains(op.Path, "MANIFEST") {
			return syscall.EIO
		}
		return nil
	})
	r.wantErr(r.authority.Backend.(backend.Flusher).Flush(), syscall.EIO)
	r.pass(time.Minute)
	r.upkeep()
	r.wantErr(r.Err(), syscall.EIO)
}
