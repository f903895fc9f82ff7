package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// loseSector zeroes, on the device but not in the cache, the sector of a backend's files that holds some bytes.
func (r *rig) loseSector(p record.Place, data []byte) {
	r.t.Helper()
	for path, content := range files(r.t, r.disk, p.Dir("/data")) {
		if at := strings.Index(content, string(data)); at >= 0 {
			r.must(r.disk.LoseSector(path, int64(at)))
			return
		}
	}
	r.t.Fatal("the bytes are not on the disk")
}

func TestVerificationReadsFromTheDevice(t *testing.T) {
	for name, readsFromFiles := range map[string]bool{"what was there before, for Verify": true, "what was there before, for a switch": false} {
		t.Run(name, func(t *testing.T) {
			r := switched(t)
			r.options.Drivers[0].ReadsFromFiles = readsFromFiles
			u := r.extend(1, 50, 64)
			r.write(u)
			r.churnOthers()
			r.idle()
			if r.loseSector(r.current().Mirror, u.Entries[9].Data); readsFromFiles {
				r.must(r.Verify())
			}
			r.must(r.Migrate("flat", ""))
			r.wantMismatch("twin", "")
		})
	}
	for name, rests := range map[string]bool{"what has just been written": false, "what has just been written, long after the switch": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.open()
			r.write(r.create(1, 5, 10))
			r.migrate("twin")
			if rests { // the pass that follows a switch empties the cache by itself
				r.idle()
			}
			u := r.extend(1, 50, 64)
			r.loseSectorAtNextSync(u.Entries[9].Data)
			r.write(u)
			r.must(r.Migrate("flat", ""))
			r.wantMismatch("twin", "group 1, entries 6 to 55")
		})
	}
	// Asking for a switch empties the cache of the whole mirror. Otherwise only each sync does, for its own file.
	t.Run("what has just been written, with no switch asked for", func(t *testing.T) {
		r := switched(t)
		r.idle()
		u := r.extend(1, 50, 64)
		r.loseSectorAtNextSync(u.Entries[9].Data)
		r.write(u)
		r.idle()
		r.wantMismatch("twin", "group 1, entries")
	})
}

// loseSectorAtNextSync has the device lose some data of the mirror, which must be flat, as that is synced.
func (r *rig) loseSectorAtNextSync(data []byte) {
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSync && strings.Contains(op.Path, "flat-") {
			r.disk.SetFault(nil)
			r.loseSector(r.current().Mirror, data)
		}
		return nil
	})
}

func TestTheSwitchReportsTheChecksumOfEverythingStored(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(8) {
		r := newRig(t, seed)
		r.open()
		for _, to := range []string{"twin", "flat", "twin"} {
			for range 10 { // ranges that were verified are cut and compacted
				r.churn(5)
				r.idle()
			}
			r.crash(true)
			r.open()
			r.migrate(to)
			r.stopCleanly()
			v, err := VerifyOffline(r.tool())
			r.must(err)
			if r.open(); r.Status().Checksum != v.Checksum || seen[v.Checksum] {
				t.Fatalf("the switch reported %q, and the store has %q", r.Status().Checksum, v.Checksum)
			}
			seen[v.Checksum] = true
		}
	}
	checksumWith := func(data string) string {
		r := newRig(t, 1)
		r.open()
		u := r.create(1, 3, 1)
		u.Entries[1].Data = []byte(data)
		r.write(u)
		r.migrate("twin")
		return r.Status().Checksum
	}
	if a := checksumWith("a"); a == checksumWith("b") || a != checksumWith("a") {
		t.Fatal("the checksum does not follow the entries' bytes")
	}
}

// What was verified before spares the authority a reading, and the mirror none.
func TestASwitchAfterAPowerLossReadsAllOfTheMirrorAndLittleOfTheAuthority(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 2000, 100))
	r.snapshot(1, 5000)
	r.migrate("twin")
	r.idle()
	r.write(r.extend(1, 3, 100))
	r.reboot()
	r.loseWitness()
	r.options.TrustDisk = true
	r.open()
	read := r.countReads("twin-")
	r.migrateInSmallSteps("flat", 1)
	if got := r.Status().VerifiedBytes; got != r.storedBytes() || read.Load() > got/20 {
		t.Fatalf("%d bytes of %d were read back, and %d of the authority", got, r.storedBytes(), read.Load())
	}
	r.check()
}

func TestDroppingOldEntriesCostsNoReading(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 100, 100))
	r.snapshot(1, 10)
	r.write(r.extend(1, 100, 100))
	r.migrate("twin")
	r.idle()
	before, state := r.Status().VerifiedBytes, r.replica(1).State
	state.Base.Index = 50
	r.write(backend.Update{Group: 1, State: &state})
	if r.idle(); r.Status().VerifiedBytes != before {
		t.Fatalf("%d bytes were read again", r.Status().VerifiedBytes-before)
	}
}

func TestEntriesThatReplaceVerifiedOnesAreNotTrustedAfterARestart(t *testing.T) {
	r := newRig(t, 1)
	flat := r.spyOn("flat")
	r.open()
	r.write(r.create(1, 9, 10))
	r.migrate("twin")
	r.drain()
	r.write(r.replace(1, 3, 9, 10))
	r.drain()
	r.crash(false)
	flat.changeOnRead(4)
	r.open()
	r.wantMismatch("twin", "group 1, entries")
}

func TestAMismatchIsNotHiddenByWhatWasVerifiedBeforeIt(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 1, 1))
	chunk, _ := r.model.Chunk(backend.BlobID{Group: 1, Number: r.snapshot(1, 100).Blob}, 0)
	r.migrate("twin")
	r.rot(r.current().Mirror, chunk)
	r.must(r.Verify())
	r.wantMismatch("twin", "snapshot")
	r.must(r.Verify())
	r.crash(true)
	r.open()
	r.wantMismatch("twin", "snapshot")
}

func TestARequestedVerificationOutlastsAFailureOfTheMirror(t *testing.T) {
	r := newRig(t, 1)
	flat := r.spyOn("flat")
	r.open()
	r.write(r.create(1, 10, 100))
	r.migrate("twin")
	r.idle()
	flat.read = func(_ backend.GroupID, entries []backend.Entry) { entries[0].Data = []byte("rot") }
	r.must(r.Verify())
	r.Work()
	r.mirrorMu.Lock()
	r.mirror.fail(errors.New("too many open files"))
	r.mirrorMu.Unlock()
	r.idle()
	r.wantMismatch("twin", "group 1")
}

func TestTheFileVerifiedKeepsItsBytes(t *testing.T) {
	v := verified{mirror: 1, sequence: 8, records: "c", groups: map[backend.GroupID]verifiedGroup{
		3: {incarnation: 2, checked: 4, term: 7, blob: math.MaxUint8, sums: digests{{first: 1, last: 4, term: 7, bytes: 5, sum: entrySum{6}}}},
	}}
	const golden = "41464c4f41545631" + "01080163" + "01" + "03020407ff01" + "0101040705" + // magic, mirror, sync number, records, a group, a range
		"0600000000000000000000000000000000000000000000000000000000000000" + "ee44ca38"
	if got := fmt.Sprintf("%x", v.encode()); got != golden {
		t.Errorf("the file is %s", got)
	}
	if again, ok := decodeVerified(v.encode()); !ok || !bytes.Equal(again.encode(), v.encode()) {
		t.Errorf("it decodes to %+v", again)
	}
}

func TestAnEntryThatACopyPutsBackIsNotTrustedAfterARestart(t *testing.T) {
	r := newRig(t, 1)
	flat := r.spyOn("flat")
	r.open()
	first := r.create(1, 9, 10)
	r.write(first)
	r.migrate("twin")
	r.drain()
	r.must(r.Pause())
	r.Work()
	r.write(r.replace(1, 3, 9, 10))
	r.write(backend.Update{Group: 1, State: first.State, Cut: 3, Entries: first.Entries[2:]})
	r.must(r.Resume())
	for !r.Status().MirrorAttached && r.Work() {
	}
	r.crash(false)
	flat.changeOnRead(4)
	r.open()
	r.wantMismatch("twin", "group 1, entries")
}

func TestPebblesNewestEntriesAreReadFromItsFilesBeforeASwitch(t *testing.T) {
	r := started(t, "flat", "pebble")
	r.mirrorOnly("pebble")
	r.write(r.create(1, 1, 10))
	var read sync.Map
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead {
			read.Store(op.Path, true)
		}
		return nil
	})
	r.must(r.Migrate("pebble", ""))
	var last []byte
	for r.Status().Authority != "pebble" {
		u := r.extend(1, 1, 500)
		r.write(u)
		last = u.Entries[0].Data
		r.Work()
	}
	r.disk.SetFault(nil)
	for path, content := range files(t, r.disk, r.current().Authority.Dir("/data")) {
		if _, wasRead := read.Load(path); wasRead && strings.Contains(content, string(last)) {
			return
		}
	}
	t.Fatal("no file that holds the last write was read")
}

// A start brings a complete mirror up to date before the mirror has taken a step of its own.
func TestAnEntryThatAStartPutsBackIsNotTrustedAfterAnotherRestart(t *testing.T) {
	r := newRig(t, 1)
	flat := r.spyOn("flat")
	r.open()
	first := r.create(1, 9, 10)
	r.write(first)
	r.migrate("twin")
	r.drain()
	r.write(r.replace(1, 3, 9, 10))

	// The host dies when only the authority has the next batch, so the mark still calls the mirror complete.
	r.runtime.SetFault(func(disk.Op) error { return disk.ErrCrashed })
	r.disk.SetFault(func(op disk.Op) error {
		if strings.Contains(op.Path, "flat-") {
			return disk.ErrCrashed
		}
		return nil
	})
	back := []backend.Update{{Group: 1, State: first.State, Cut: 3, Entries: first.Entries[2:]}}
	r.wantErr(r.try(Write{Updates: back}), disk.ErrCrashed)
	r.crash(false)
	r.runtime.SetFault(nil)
	r.must(r.model.Apply(backend.Batch{Updates: back}))
	r.open()
	r.wantAttached(true)

	r.crash(false)
	flat.changeOnRead(4)
	r.open()
	r.wantMismatch("twin", "group 1, entries")
}
