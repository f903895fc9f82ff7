package powercut

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store"
)

// After a sync has failed, Linux goes on showing the pages that it could not write, and the next sync succeeds.
// The host stops, and its supervisor starts it again. Whatever that start shows, the replica treats as saved:
// it acknowledges those entries to its leader without writing them again. So a power cut must not take them.
func TestWhatAStartShowsAfterAFailedSyncSurvivesAPowerCut(t *testing.T) {
	onFaultyMachines(t, []string{"ext4", "xfs"}, func(t *testing.T, m *faultyMachine, name string) {
		for nth, failed := int64(1), true; failed; nth++ { // each of the batch's writes to the device in turn
			dir, shown := filepath.Join(m.mount, fmt.Sprint("store-", nth)), ""
			m.mountedFor(func() {
				_, err := m.live("fail", name, dir, func() { m.faults.left.Store(nth) })
				failed = m.faults.left.Swap(-1) <= 0 && err != nil
				if shown, err = m.live("show", name, dir, nil); err != nil {
					shown = "" // the file system may have stopped, and a refusal claims nothing
				}
			})
			m.mountedFor(func() {
				if found, err := m.live("show", name, dir, nil); err != nil || shown != "" && found != shown {
					t.Errorf("write %d of a batch failed. The next start showed %q, and after a power cut there is %q", nth, shown, found)
				}
			})
		}
	})
}

// faultyDevice fails one write, or garbles each page that is full of one entry's bytes.
type faultyDevice struct {
	*device
	left    atomic.Int64 // writes up to the one that fails
	garbles atomic.Bool
}

const garbledByte = 0xa5

func (d *faultyDevice) Write(ctx context.Context, f fs.FileHandle, b []byte, offset int64) (uint32, syscall.Errno) {
	if d.left.Add(-1) == 0 {
		return 0, syscall.EIO
	}
	if d.garbles.Load() {
		b = bytes.Clone(b)
		for page := range slices.Chunk(b, pageBytes) {
			if bytes.Count(page, []byte{garbledByte}) == pageBytes {
				page[100]++
			}
		}
	}
	return d.device.Write(ctx, f, b, offset)
}

type faultyMachine struct {
	machine
	faults *faultyDevice
	image  []byte
}

func onFaultyMachines(t *testing.T, systems []string, test func(t *testing.T, m *faultyMachine, backend string)) {
	if os.Getenv("AFLOAT_LONG") != "1" || os.Geteuid() != 0 {
		t.Skip("this mounts file systems; run it as root with AFLOAT_LONG=1")
	}
	for _, system := range systems {
		for _, driver := range drivers {
			t.Run(system+"/"+driver.Name, func(t *testing.T) { test(t, newFaultyMachine(t, system), driver.Name) })
		}
	}
}

func newFaultyMachine(t *testing.T, system string) *faultyMachine {
	dir, faults := t.TempDir(), &faultyDevice{device: newDevice()}
	m := &faultyMachine{
		machine{t: t, device: faults.device, file: filepath.Join(dir, "fuse", "disk"), mount: filepath.Join(dir, mountName)},
		faults, make([]byte, deviceBytes),
	}
	check(os.Mkdir(m.mount, 0o700))
	check(os.Mkdir(filepath.Dir(m.file), 0o700))
	root := &fs.Inode{}
	server, err := fs.Mount(filepath.Dir(m.file), root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20},
		OnAdd: func(ctx context.Context) {
			root.AddChild("disk", root.NewPersistentInode(ctx, faults, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		t.Skipf("this system does not permit FUSE: %v", err)
	}
	t.Cleanup(func() { m.untilNotBusy(server.Unmount) })
	if err := run("mkfs."+system, "-q", map[string]string{"ext4": "-F", "xfs": "-f"}[system], m.file); err != nil {
		t.Skip(err)
	}
	return m
}

// mountedFor mounts the file system, calls f, and cuts the power.
func (m *faultyMachine) mountedFor(f func()) {
	check(run("mount", "-o", "loop", m.file, m.mount))
	defer func() {
		m.device.cut(m.image, 0, func() {})
		m.untilNotBusy(func() error { return run("umount", m.mount) })
		m.device.powerOn(m.image)
	}()
	f()
}

// live runs one life of the store's process, and returns what it has printed. It calls arm when the process asks for the fault.
func (m *faultyMachine) live(do, name, dir string, arm func()) (string, error) {
	cmd := exec.Command(must(os.Executable()), "-test.run=^TestOneLifeOfAStoreOnAFaultyDevice$")
	cmd.Env = append(os.Environ(), fmt.Sprint("POWERCUT_LIFE=", do, " ", name, " ", dir))
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	ready, readyEnd, err := os.Pipe()
	check(err)
	defer ready.Close()
	cmd.ExtraFiles = []*os.File{readyEnd}
	proceed := must(cmd.StdinPipe())
	check(cmd.Start())
	readyEnd.Close()
	if n, _ := ready.Read(make([]byte, 1)); n == 1 {
		arm()
	}
	proceed.Close()
	err = cmd.Wait()
	return strings.TrimSpace(output.String()), err
}

// This is the process of the tests above. It ends as if it were killed.
func TestOneLifeOfAStoreOnAFaultyDevice(t *testing.T) {
	var do, name, dir string
	if _, err := fmt.Sscan(os.Getenv("POWERCUT_LIFE"), &do, &name, &dir); err != nil {
		t.Skip("only other tests run this")
	}
	o := store.Options{
		Dir: dir, Cluster: "c", Host: 1, TrustDisk: true, ReserveBytes: 1 << 20, Budget: disk.BudgetOptions{Off: true},
		Drivers: slices.DeleteFunc(slices.Clone(drivers), func(d backend.Driver) bool { return d.Name != name }),
	}
	if do == "switch" || do == "export" {
		first := flat.Driver()
		first.Name = "first"
		o.Drivers = append([]backend.Driver{first}, o.Drivers...)
	}
	if do == "export" {
		check(store.Export(o, io.Discard))
		syscall.Exit(0)
	}
	s, r := must(store.Open(o)), backend.Replica{State: backend.State{Group: 1, Kind: "k", Term: 1}}
	add := func(data []byte) {
		r.Last++
		entry := backend.Entry{Index: r.Last, Term: 1, Level: backend.FirstLevel, Data: data}
		s.Submit(store.Write{Updates: []backend.Update{{Group: 1, State: new(r.State), Entries: []backend.Entry{entry}}}, Done: check})
		s.Flush()
	}
	askForFault := func() {
		must(os.NewFile(3, "ready").Write([]byte{1}))
		_, _ = os.Stdin.Read(make([]byte, 1))
	}
	switch do {
	case "fail":
		for range 6 {
			add([]byte("saved"))
		}
		askForFault()
		add([]byte("not saved"))
	case "show":
		fmt.Printf("%d entries", len(must(s.Entries(1, 1, s.Replicas()[0].Last, 1<<30))))
	case "switch":
		add([]byte("saved"))
		for check(s.Migrate(name, "")); !s.Status().MirrorAttached; {
			s.Work()
		}
		add(bytes.Repeat([]byte{garbledByte}, 5*pageBytes))
		askForFault() // the authority's copy is on the device by now
		for status := s.Status(); status.Authority != name && status.Err == nil; status = s.Status() {
			s.Work()
		}
		fmt.Print(s.Status().Authority)
	}
	syscall.Exit(0)
}
