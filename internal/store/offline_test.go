package store

import (
	"bytes"
	"maps"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// tool returns what an offline command knows: neither the cluster nor the host.
func (r *rig) tool() Options {
	o := r.options
	o.Cluster, o.Host = "", 0
	return o
}

func TestToolsReadTheAuthorityThatTheRecordNamesAndChangeNothing(t *testing.T) {
	r := started(t)
	r.migrate("twin")
	r.detach()
	r.write(r.create(77, 3, 10)) // which the mirror never gets
	_, err := Inspect(r.tool())
	r.wantErr(err, ErrLocked)
	r.crash(false)
	before := files(t, r.disk, "/")

	report, err := Inspect(r.tool())
	r.must(err)
	if last := report.Replicas[len(report.Replicas)-1]; report.Authority != "twin" || report.Host != 1 || last.Group != 77 {
		t.Errorf("%+v", report)
	}
	var b bytes.Buffer
	if r.must(Export(r.tool(), &b)); !bytes.Equal(r.canonical(b.Bytes()), export(t, r.model)) {
		t.Error("the export is not what was acknowledged")
	}
	if v, err := VerifyOffline(r.tool()); err != nil || v.Behind != 1 || v.Mirror != "flat" || v.Bytes == 0 {
		t.Errorf("%+v, %v", v, err)
	}
	_, err = Inspect(r.oldRelease())
	r.wantErr(err, ErrUnknownBackend)
	nowhere := r.tool()
	nowhere.Dir = "/nowhere"
	r.wantErr(Rollback(nowhere, "flat"), ErrNotStore)
	if !maps.Equal(before, files(t, r.disk, "/")) {
		t.Error("a tool changed a file")
	}
}

func TestOfflineVerificationSaysWhichSideHasRotted(t *testing.T) {
	for want, side := range map[error]func(*record.Record) record.Place{
		backend.ErrDamaged: func(r *record.Record) record.Place { return r.Authority },
		ErrMismatch:        func(r *record.Record) record.Place { return r.Mirror },
	} {
		r := started(t)
		r.write(r.create(1, 1, 1))
		chunk, _ := r.model.Chunk(backend.BlobID{Group: 1, Number: r.snapshot(1, 100).Blob}, 0)
		r.migrate("twin")
		r.stopCleanly()
		r.rot(side(r.current()), chunk)
		_, err := VerifyOffline(r.tool())
		r.wantErr(err, want)
	}
}

func TestOfflineRollbackGivesTheOldReleaseEveryWriteWhereverItCrashes(t *testing.T) {
	r := started(t)
	r.migrate("twin")
	r.detach()
	for range 10 {
		r.writeSomething()
	}
	r.crash(true)
	w := wreckAt(r, 1, 0)
	r.must(Rollback(r.tool(), ""))
	for _, w := range append(w.stop(), wreck{disk: r.disk, runtime: r.runtime}) {
		w.disk.PowerLoss()
		r.use(w.disk)
		r.options.RuntimeFS = w.runtime
		r.must(Rollback(r.tool(), "flat"))
		r.openAs(r.oldRelease())
		r.check()
	}
}

func TestOfflineRollbackReportsAMismatchOnceAndThenCopiesAfresh(t *testing.T) {
	r := started(t)
	r.write(r.create(1, 1, 1))
	chunk, _ := r.model.Chunk(backend.BlobID{Group: 1, Number: r.snapshot(1, 100).Blob}, 0)
	r.migrate("twin")
	r.stopCleanly()
	r.rot(r.current().Mirror, chunk)
	r.wantErr(Rollback(r.tool(), "flat"), ErrMismatch)
	r.must(Rollback(r.tool(), "flat"))
	r.openAs(r.oldRelease())
	r.check()
}

func TestABackupBootstrapsAnyBackendAsStaleReplicas(t *testing.T) {
	source := started(t)
	backup := source.backup()
	replicas, _ := source.model.Replicas()
	for _, replica := range replicas {
		replica.Standing = backend.Stale
		source.must(source.model.Apply(backend.Batch{Updates: []backend.Update{{Group: replica.Group, State: &replica.State}}}))
	}
	for _, name := range []string{"flat", "pebble", "bolt"} {
		r := live(t, "flat", "pebble", "bolt")
		r.history, r.options.TrustDisk = source.history, true
		r.must(Import(r.options, name, bytes.NewReader(backup)))
		if r.open(); r.Status().Authority != name || r.Floor("kv") != backend.FirstLevel {
			t.Fatalf("%+v", r.Status())
		}
		r.check()
		r.stopCleanly()
		if Import(r.options, name, bytes.NewReader(backup)) == nil {
			t.Fatal("an import overwrote a store")
		}
	}
}

func TestAnImportIsFencedAtTheLevelsThatItHolds(t *testing.T) {
	for _, raise := range []func(*backend.Update){
		func(u *backend.Update) { u.Entries[0].Level.Protocol = 2 },
		func(u *backend.Update) { u.State.Snapshot.Levels.Active.App = 2 },
	} {
		r := started(t)
		u := r.create(1, 1, 1)
		raise(&u)
		r.write(u)
		backup := r.backup()
		r.use(disk.NewSim(0))
		r.must(Import(r.options, "", bytes.NewReader(backup)))
		_, err := Open(r.oldRelease())
		r.wantErr(err, ErrFloor)
	}
}

func TestAnImportThatDidNotFinishIsNotAStore(t *testing.T) {
	r := started(t)
	backup := r.backup()
	r.use(disk.NewSim(0))
	r.wantErr(Import(r.options, "twin", bytes.NewReader(backup[:len(backup)-20])), backend.ErrDamaged)
	_, err := Open(r.options)
	r.wantErr(err, ErrNotStore)
	r.must(Import(r.options, "flat", bytes.NewReader(backup)))
	r.open()
	r.wantStanding(backend.Stale)
	r.wantFolders("flat")
}

func TestABackupOfAGroupThatChangesUnderItIsOfOneMoment(t *testing.T) {
	for name, change := range map[string]func(*rig) backend.Update{
		"replaced": func(r *rig) backend.Update { return r.replace(1, 2, 9, 10) },
		"compacted": func(r *rig) backend.Update {
			state := r.replica(1).State
			state.Base.Index, state.Snapshot.Index = 4, 4
			return backend.Update{Group: 1, State: &state}
		},
	} {
		r := newRig(t, 1)
		authority := r.spyOn("flat")
		r.open()
		r.write(r.create(1, 9, 10))
		authority.before = func(string) error {
			authority.before = nil
			r.write(change(r))
			return nil
		}
		if !bytes.Equal(r.canonical(r.backup()), export(t, r.model)) {
			t.Errorf("the backup of a log that was %s mixes two moments", name)
		}
	}
}
