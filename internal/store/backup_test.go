package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// withThinSnapshot returns a store of groups 1 to 3, of which the second has a thin snapshot.
func withThinSnapshot(t *testing.T, makeFull func(*rig) error) *rig {
	r := newRig(t, 1)
	if makeFull != nil {
		r.options.FullSnapshot = func(backend.GroupID) error { return makeFull(r) }
	}
	r.open()
	r.write(r.create(1, 2, 10), r.create(2, 2, 10), r.create(3, 2, 10))
	r.snapshot(2, 100)
	r.setThin(true)
	return r
}

func (r *rig) setThin(thin bool) {
	state := r.replica(2).State
	state.Snapshot.Thin = thin
	r.write(backend.Update{Group: 2, State: &state})
}

func TestAGroupWhoseStateCannotBeHadIsNamedAndCostsNoOtherItsBackup(t *testing.T) {
	for cause, makeFull := range map[error]func(*rig) error{
		ErrThin:          nil,
		io.ErrShortWrite: func(*rig) error { return io.ErrShortWrite },
	} {
		r, imported := withThinSnapshot(t, makeFull), newRig(t, 2)
		var b bytes.Buffer
		err := r.Backup(&b)
		if !errors.Is(err, ErrPartialBackup) || !errors.Is(err, cause) || strings.Count(err.Error(), "group 2") != 1 {
			t.Fatalf("the backup gives %v", err)
		}
		r.must(Import(imported.options, "", &b))
		imported.open()
		if got := imported.Replicas(); len(got) != 2 || got[0].Group != 1 || got[1].Group != 3 || got[1].Last != 2 {
			t.Errorf("it holds %+v", got)
		}
	}
}

func TestABackupWaitsForAFullSnapshot(t *testing.T) {
	r := withThinSnapshot(t, func(r *rig) error {
		r.setThin(false)
		return nil
	})
	if got := r.canonical(r.backup()); r.replica(2).Snapshot.Thin || !bytes.Equal(got, export(t, r.model)) {
		t.Fatal("the backup is not of the full snapshot")
	}
}

func TestABackupWhoseWriterOrStoreFailsDoesNotPassForAPartialOne(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	if err != nil {
		t.Fatal(err)
	}
	for to, fail := range map[io.Writer]func(*rig) error{
		file: func(*rig) error { return errors.Join(file.Close(), io.ErrShortWrite) },
		io.Discard: func(r *rig) error {
			r.disk.SetFault(func(disk.Op) error { return syscall.EIO })
			return r.try(Write{Updates: []backend.Update{r.extend(1, 1, 10)}})
		},
	} {
		if err := withThinSnapshot(t, fail).Backup(to); err == nil || errors.Is(err, ErrPartialBackup) {
			t.Errorf("the backup gives %v", err)
		}
	}
}

func TestAGroupWhoseSnapshotCannotBeReadIsLeftOutOfABackup(t *testing.T) {
	r := withThinSnapshot(t, nil)
	r.setThin(false)
	for path := range files(t, r.disk, "/data") {
		if strings.HasSuffix(path, ".blob") {
			r.must(r.disk.FlipBit(path, 50))
		}
	}
	var b bytes.Buffer
	r.wantErr(r.Backup(&b), ErrPartialBackup)
	r.must(Import(newRig(t, 2).options, "", &b))
}

// withLongLog returns a store whose group 1 has 8 MiB of log and no snapshot, as behind a state machine that has failed.
func withLongLog(t *testing.T, backends ...string) *rig {
	r := newRig(t, 1, backends...)
	r.options.heldLogBytes = 1 << 20
	r.open()
	r.write(r.create(1, 2, 10), r.create(2, 2, 10))
	for range 8 {
		r.write(r.extend(1, 16, 64<<10))
	}
	return r
}

func TestABackupDoesNotKeepAllOfALongLogInMemory(t *testing.T) {
	for _, name := range []string{"flat", "pebble"} {
		r := withLongLog(t, name)
		c := r.capture(1)
		if c.release(); c.err != nil || entryBytes(c.entries) > 3<<20 {
			t.Errorf("%s: it holds %d bytes, with error %v", name, entryBytes(c.entries), c.err)
		}
		if !bytes.Equal(r.canonical(r.backup()), export(t, r.model)) {
			t.Errorf("%s: the backup is not of the whole log", name)
		}
	}
}

type interruptedWriter struct{ interrupt func() }

func (w interruptedWriter) Write(p []byte) (int, error) {
	w.interrupt()
	return len(p), nil
}

func TestABackupFailsIfALongLogIsReplacedBeforeItsEndIsWritten(t *testing.T) {
	r := withLongLog(t)
	err := r.Backup(interruptedWriter{sync.OnceFunc(func() { r.write(r.replace(1, r.replica(1).Last-1, 5, 10)) })})
	if err == nil || errors.Is(err, ErrPartialBackup) || !strings.Contains(err.Error(), "try again") {
		t.Fatalf("the backup gives %v", err)
	}
}

// A backend may show a batch whose sync has failed, though the store has never counted it.
func TestABackupFailsIfALongLogIsReplacedByAWriteThatStopsTheStore(t *testing.T) {
	for _, name := range []string{"flat", "pebble"} {
		r := newRig(t, 1, name)
		r.options.heldLogBytes = 1 << 20
		var syncFails atomic.Bool
		r.spyOn(name).before = func(call string) error {
			if call == "Sync" && syncFails.Load() {
				return syscall.EIO
			}
			return nil
		}
		r.open()
		r.write(r.create(1, 128, 64<<10))
		err := r.Backup(interruptedWriter{sync.OnceFunc(func() {
			syncFails.Store(true)
			r.wantErr(r.try(Write{Updates: []backend.Update{r.replace(1, 2, 127, 64<<10)}}), syscall.EIO)
		})})
		if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrPartialBackup) {
			t.Errorf("%s: the backup gives %v", name, err)
		}
	}
}
