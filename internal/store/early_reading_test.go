package store

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// readEarly does a whole early reading for a switch back to flat.
func (r *rig) readEarly() (withdraw func()) {
	withdraw = r.ReadEarly("flat")
	r.idle()
	return withdraw
}

func TestASwitchDoesNotRepeatAnEarlyReadingOfASharedSnapshot(t *testing.T) {
	r := pacedStore(t)
	const stored = sharedBytes + 300*10_000
	took, verified := r.timed(func() { r.ReadEarly("flat"); r.drain() })
	if st := r.Status(); verified < stored || took < 4*time.Second || st.Authority != "twin" || !st.MirrorAttached || r.Copying() {
		t.Fatalf("it has verified %d bytes in %v: %+v", verified, took, st)
	}
	r.write(r.extend(1, 10, 100))
	r.pass(earlyReadingTime - time.Minute)
	if _, verified = r.timed(func() { r.migrate("flat") }); verified < stored-sharedBytes || verified > stored-sharedBytes+backend.ChunkBytes {
		t.Fatalf("the switch has verified %d bytes", verified)
	}
	r.crash(true)
	r.open()
	r.check()
}

func TestASwitchFinishesAnEarlyReadingFromAnyPoint(t *testing.T) {
	const stored = sharedBytes + 300*10_000
	for steps := range 12 {
		r := pacedStore(t)
		_, verified := r.timed(func() {
			r.ReadEarly("flat")
			for range steps {
				r.mirrorStep()
			}
			r.migrate("flat")
		})
		if verified < stored || verified > 2*stored-sharedBytes+backend.ChunkBytes { // The log may be read twice.
			t.Fatalf("with %d steps before the switch, %d bytes were verified", steps, verified)
		}
	}
}

// loseSnapshotSector damages the group's snapshot on the device. The page cache still has it.
func (r *rig) loseSnapshotSector() {
	file, err := r.follower.sharer.BlobFile(backend.BlobID{Group: 1, Number: r.replica(1).Snapshot.Blob})
	r.must(err)
	r.must(r.disk.LoseSector(file.Path, 1024))
}

// switchFindsDamage orders the switch back, and fails unless its reading meets damage.
func (r *rig) switchFindsDamage() {
	r.t.Helper()
	r.must(r.Migrate("flat", ""))
	for range 100 {
		r.pass(tick)
		r.Work()
	}
	if st := r.Status(); st.DamageFound == 0 && (st.Mismatch == "" || st.Authority == "flat") {
		r.t.Fatalf("no damage was found: %+v", st)
	}
}

func TestAnEarlyReadingReadsTheDevice(t *testing.T) {
	for name, harm := range map[string]func(*rig){
		"a shared snapshot": func(r *rig) { r.loseSnapshotSector(); r.readEarly() },
		"a later snapshot":  func(r *rig) { r.readEarly(); r.snapshot(1, sharedBytes); r.loseSnapshotSector(); r.idle() },
		"an entry": func(r *rig) {
			r.must(r.disk.LoseSector(r.fileOf(r.current().Mirror, ".log"), 1<<20))
			r.readEarly()
			if r.Status().Mismatch == "" {
				r.t.Fatalf("%+v", r.Status())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := pacedStore(t)
			if harm(r); r.Status().Mismatch == "" {
				r.switchFindsDamage()
			}
		})
	}
}

func TestASwitchFindsAnEntryThatWasDamagedAfterItsEarlyReading(t *testing.T) {
	r := pacedStore(t)
	r.readEarly()
	r.must(r.disk.LoseSector(r.fileOf(r.current().Mirror, ".log"), 1<<20))
	if r.switchFindsDamage(); r.Status().Authority == "flat" {
		t.Fatalf("%+v", r.Status())
	}
}

func TestASwitchReadsEverythingIfTheEarlyReadingNoLongerCounts(t *testing.T) {
	for name, between := range map[string]func(r *rig, withdraw func()){
		"it is too old":    func(r *rig, _ func()) { r.pass(earlyReadingTime) },
		"it is withdrawn":  func(_ *rig, withdraw func()) { withdraw() },
		"another backend":  func(r *rig, _ func()) { r.ReadEarly("twin") },
		"a pause":          func(r *rig, _ func()) { r.must(r.Pause()); r.drain(); r.must(r.Resume()); r.idle() },
		"a verification":   func(r *rig, _ func()) { r.must(r.Verify()); r.idle() },
		"a kill":           func(r *rig, _ func()) { r.restart(); r.idle() },
		"a power loss":     func(r *rig, _ func()) { r.crash(true); r.open(); r.idle() },
		"switches between": func(r *rig, _ func()) { r.migrate("flat"); r.migrate("twin"); r.idle() },
		"a switch that was called off": func(r *rig, _ func()) {
			r.must(r.Migrate("flat", ""))
			r.mirrorStep()
			r.must(r.Abort())
			r.idle()
		},
		"the mirror has another file": func(r *rig, _ func()) {
			path := r.fileOf(r.current().Mirror, "blobs/")
			r.must(disk.ReplaceFile(r.disk, path, []byte(files(r.t, r.disk, "/data")[path])))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := pacedStore(t)
			between(r, r.readEarly())
			r.loseSnapshotSector()
			r.switchFindsDamage()
		})
	}
}

func TestASwitchAfterAnEarlyReadingStillChecksWhatAStartNeeds(t *testing.T) {
	eachHarm(t, []harm{
		{"flat", ".log", (*rig).lose}, {"flat", "blobs/", (*rig).lose}, {"pebble", "/MANIFEST", (*rig).garble}, {"pebble", "blobs/", (*rig).lose},
	}, func(t *testing.T, h harm) {
		r := onBoth(t, h.other(), h.backend)
		r.ReadEarly(h.backend)
		r.idle()
		h.do(r, r.current().Mirror, h.file)
		r.must(r.Migrate(h.backend, ""))
		if r.drain(); r.Status().Authority == h.backend || r.Status().Mismatch == "" {
			t.Fatalf("%+v", r.Status())
		}
		r.restart()
	})
}

func TestEarlyReadingsUnderWritesAndCrashesLoseNothing(t *testing.T) {
	bothWays(t, func(t *testing.T, shares bool) {
		for seed := range uint64(10) {
			r := newRig(t, seed).shareBlobs(shares)
			r.open()
			r.churn(40)
			r.migrateUnderLoad("twin")
			for _, to := range []string{"flat", "twin", "flat"} {
				r.ReadEarly(to)
				if r.churn(r.rng.IntN(30)); r.rng.IntN(3) == 0 {
					r.crash(r.rng.IntN(2) == 0)
					r.open()
				}
				r.migrateUnderLoad(to)
				r.check()
				r.checkMirror()
			}
		}
	})
}
