package pebble

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// openStock opens an instance's database as any other program would. If it were not given
// the file system, Pebble would wrap it in a monitor, whose goroutine outlives a refusal.
func openStock(dir string) (io.Closer, error) {
	return pebble.Open(filepath.Join(dir, "db"), &pebble.Options{FS: vfs.Default})
}

var openers = map[string]func(dir string) (io.Closer, error){
	"stock": openStock,
	"ours": func(dir string) (io.Closer, error) {
		return small.Open(backend.Options{Dir: dir, Instance: 1, FS: disk.OS()})
	},
}

// openElsewhere has another process try one of the openers, and hold what it has opened until it is killed.
// That process runs the calling test, which must begin with actAsChild.
func openElsewhere(t *testing.T, opener, dir string) (opened bool, kill func()) {
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "AFLOAT_OPENER="+opener, "AFLOAT_OPEN="+dir)
	must(child.StdinPipe())
	output := must(child.StdoutPipe())
	check(t, child.Start())
	kill = func() { _, _ = child.Process.Kill(), child.Wait() }
	t.Cleanup(kill)
	_, err := fmt.Fscan(bufio.NewReader(output), &opened)
	check(t, err)
	return opened, kill
}

func actAsChild() {
	if open := openers[os.Getenv("AFLOAT_OPENER")]; open != nil {
		held, err := open(os.Getenv("AFLOAT_OPEN"))
		fmt.Println(err == nil)
		_, _ = io.Copy(io.Discard, os.Stdin)
		runtime.KeepAlive(held)
		os.Exit(0)
	}
}

// Pebble's file LOCK is what keeps a second program out of a database that is in use.
func TestStockPebbleDoesNoHarmToAFolderThatIsInUse(t *testing.T) {
	actAsChild()
	l := newLogs(t, small, disk.OS(), t.TempDir())
	l.add(3, 5, 100)
	check(t, l.commit(), l.Sync())
	// Both of these open and close the file, which would end an ordinary lock of fcntl.
	if db, err := openStock(l.options.Dir); err == nil {
		t.Errorf("it opened in this process (%v)", db.Close())
	}
	check(t, disk.EvictAll(disk.OS(), l.options.Dir))
	if opened, kill := openElsewhere(t, "stock", l.options.Dir); opened {
		kill()
		t.Error("it opened in another process")
	}
	l.add(3, 5, 100)
	check(t, l.commit(), l.Sync())
	var form bytes.Buffer
	check(t, backend.Export(&form, l.Backend), l.Close())
	b, err := small.Open(l.options)
	if err != nil {
		t.Fatalf("a synced write is lost: %v", err)
	}
	check(t, b.Close())
	wantUnharmed(t, l, form.Bytes())
}

// The refusal must not pass for damage, for which a store would delete a mirror.
func TestAFolderIsRefusedUntilTheProcessThatHasItIsKilled(t *testing.T) {
	actAsChild()
	for opener := range openers {
		l, canonical, _ := closedFolder(t)
		opened, kill := openElsewhere(t, opener, l.options.Dir)
		if !opened {
			t.Fatalf("%s could not open a closed folder", opener)
		}
		if _, err := small.Open(l.options); !errors.Is(err, disk.ErrLocked) || errors.Is(err, backend.ErrDamaged) {
			t.Fatalf("while %s had it, got %v", opener, err)
		}
		kill()
		check(t, must(openStock(l.options.Dir)).Close())
		wantUnharmed(t, l, canonical)
	}
}

// The file is missing from a folder of an earlier release, and may be after a power loss.
func TestTheLockIsMadeIfItIsMissingAndOtherwiseNeedsNoRoom(t *testing.T) {
	l, sim := simLogs(t, small)
	lock := newest(sim, "LOCK").Name
	check(t, l.churn(1), l.Close(), sim.Remove(lock))
	check(t, must(openSim(sim)).Close())
	sim.SetFault(func(op disk.Op) error {
		if op.Path == lock && op.Kind.Changes() {
			return syscall.ENOSPC
		}
		return nil
	})
	l.Backend = must(openSim(sim))
	if _, err := sim.Lock(lock); !errors.Is(err, disk.ErrLocked) {
		t.Fatalf("got %v", err)
	}
}
