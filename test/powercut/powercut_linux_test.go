package powercut

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The cuts go on until there have been three times cutsEach, and every backend has been the authority at cutsEach of them.
const cutsEach, maxCuts = 8, 300

var fileSystems = map[string][]string{"ext4": {"mkfs.ext4", "-q", "-F"}, "xfs": {"mkfs.xfs", "-q", "-f"}}

func TestMain(m *testing.M) {
	if dir := os.Getenv(dirVariable); dir != "" {
		work(dir, os.Getenv(backendVariable), os.Getenv(bugVariable) != "", os.Getenv(staysVariable) != "")
	}
	if os.Getenv("AFLOAT_LONG") == "1" && os.Geteuid() == 0 && os.Getenv(privateVariable) == "" {
		runWithPrivateMounts()
	}
	m.Run()
}

// privateVariable is set once the tests have a mount namespace of their own.
const privateVariable = "POWERCUT_PRIVATE_MOUNTS"

// runWithPrivateMounts runs the tests again in a new mount namespace, and exits as they do. Any namespace that another
// program made from ours would keep the file system mounted across a cut, and its cache would then pass for damage.
// It returns if the system permits no such namespace. It then permits no mount either, and the tests skip themselves.
func runWithPrivateMounts() {
	runtime.LockOSThread() // the child dies with the thread that started it
	defer runtime.UnlockOSThread()
	cmd := exec.Command(must(os.Executable()), os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), privateVariable+"=1"), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); errors.Is(err, syscall.EPERM) {
		return
	} else if err != nil {
		log.Fatal(err)
	}
	// The namespace must outlive the tests. If they left a mount and their exit undid it, that would wait for ever for the device that they serve.
	namespace := must(os.Open(fmt.Sprintf("/proc/%d/ns/mnt", cmd.Process.Pid)))
	_, _ = cmd.Wait(), namespace.Close() // the status says it all
	os.Exit(cmd.ProcessState.ExitCode())
}

func TestNoOtherProgramSeesTheMounts(t *testing.T) {
	m := newMachine(t, []string{"mkfs.ext4", "-q", "-F"})
	check(m.whileMounted(func() error {
		if mounts := must(os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", os.Getppid()))); bytes.Contains(mounts, []byte(m.mount)) {
			t.Error("the process that started the tests has the file system mounted too")
		}
		return nil
	}))
}

func TestAPowerCutLosesNothingThatWasAcknowledged(t *testing.T) {
	for name, mkfs := range fileSystems {
		t.Run(name, func(t *testing.T) {
			inEachFormat(t, mkfs, func(t *testing.T, m *machine) {
				if err := m.cutRepeatedly(len(drivers)); err != nil {
					t.Fatal(err)
				}
				t.Logf("cuts on each backend: %v; %d switches, %d cache flushes", m.cuts, m.progress.switches.Load(), m.device.flushes)
			})
		})
	}
}

// This is the control. It shows that the device does lose what was not flushed, and that the check notices.
func TestAPowerCutCatchesAStoreThatSkipsTheSyncAfterADirectWrite(t *testing.T) {
	inEachFormat(t, fileSystems["ext4"], func(t *testing.T, m *machine) {
		m.env = append(m.env, bugVariable+"=1")
		err := m.cutRepeatedly(1)
		if err == nil || !strings.Contains(err.Error(), lostWrite) && !strings.Contains(err.Error(), "damaged") {
			t.Fatalf("no loss was noticed: %v", err)
		}
		t.Log(err)
	})
}

// inEachFormat runs a test with stores that stamp each batch, and with stores that copy it.
func inEachFormat(t *testing.T, mkfs []string, test func(*testing.T, *machine)) {
	for _, format := range []int{1, 2} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { test(t, newMachine(t, mkfs).inFormat(format)) })
	}
}

func (m *machine) inFormat(format int) *machine {
	m.format, m.env = format, append(m.env, fmt.Sprint(formatVariable, "=", format))
	return m
}

// machine is a device with a file system, and the process that uses them.
type machine struct {
	t           *testing.T
	device      *device
	file, mount string
	env         []string
	format      int
	progress    *progress
	cuts        map[string]int // by the authority at the time
}

// newMachine skips the test where the system does not permit one.
func newMachine(t *testing.T, mkfs []string) *machine {
	if os.Getenv("AFLOAT_LONG") != "1" {
		t.Skip("this takes minutes; set AFLOAT_LONG=1")
	}
	if os.Geteuid() != 0 {
		t.Skip("only root may mount a file system")
	}
	for _, program := range []string{mkfs[0], "mount", "umount"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("a program is missing: %v", err)
		}
	}
	dir := t.TempDir()
	m := &machine{
		t: t, device: newDevice(), file: filepath.Join(dir, "fuse", "disk"), mount: filepath.Join(dir, mountName),
		env: append(os.Environ(), dirVariable+"="+dir), progress: mapProgress(dir), cuts: map[string]int{},
	}
	check(os.Mkdir(m.mount, 0o700))
	check(os.Mkdir(filepath.Dir(m.file), 0o700))
	server, err := m.device.serve(m.file)
	if err != nil {
		t.Skipf("this system does not permit FUSE: %v", err)
	}
	t.Cleanup(func() { m.untilNotBusy(server.Unmount) })
	if err := run(mkfs[0], append(mkfs[1:], m.file)...); err != nil {
		t.Fatal(err)
	}
	if err := m.whileMounted(func() error { return nil }); err != nil {
		t.Skipf("this system does not permit that file system on a loop device: %v", err)
	}
	return m
}

func (m *machine) whileMounted(f func() error) error {
	if err := run("mount", "-o", "loop", m.file, m.mount); err != nil {
		return err
	}
	defer m.untilNotBusy(func() error { return run("umount", m.mount) }) // which frees the loop device too
	return f()
}

// untilNotBusy waits for the kernel to let go of what a dead process had mapped.
func (m *machine) untilNotBusy(unmount func() error) {
	for tries := 0; unmount() != nil; tries++ {
		if time.Sleep(100 * time.Millisecond); tries == 300 {
			m.t.Fatal("the file system stays busy")
		}
	}
}

// cutRepeatedly returns the first complaint of a start. Each start checks the cut before it.
func (m *machine) cutRepeatedly(backends int) error {
	image := make([]byte, deviceBytes)
	for n := range maxCuts {
		enough := len(m.cuts) == backends && slices.Min(slices.Collect(maps.Values(m.cuts))) >= cutsEach && n >= 3*cutsEach
		var acknowledged [groups]uint64
		err := m.whileMounted(func() error {
			return m.runUntil(drivers[n/cutsEach%backends].Name, func() {
				time.Sleep(rand.N(1200 * time.Millisecond))
				acknowledged = m.cut(image, n)
			})
		})
		if err != nil {
			return fmt.Errorf("after %d cuts: %w", n, err)
		}
		if enough {
			return nil
		}
		m.powerOn(image, acknowledged)
	}
	return fmt.Errorf("some backend was too seldom the authority: %v", m.cuts)
}

// cut fills image with what the nth power cut leaves, and returns what had been acknowledged by then.
func (m *machine) cut(image []byte, n int) (acknowledged [groups]uint64) {
	m.device.cut(image, []float64{0, 0.5, 0.95}[n%3], func() {
		m.cuts[drivers[m.progress.authority.Load()].Name]++
		for g := range groups {
			acknowledged[g] = m.progress.acknowledged[g].Load()
		}
	})
	return acknowledged
}

// powerOn undoes what the process and the file system did in the moment after a cut.
func (m *machine) powerOn(image []byte, acknowledged [groups]uint64) {
	m.device.powerOn(image)
	for g := range groups {
		m.progress.acknowledged[g].Store(acknowledged[g])
	}
}

// runUntil starts the store's process, calls cut once that is writing to a backend, and then kills it.
func (m *machine) runUntil(backend string, cut func()) error {
	var output bytes.Buffer
	cmd := exec.Command(must(os.Executable()))
	cmd.Env, cmd.Stderr = append(m.env, backendVariable+"="+backend), &output
	m.progress.writing.Store(false)
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	for deadline := time.Now().Add(2 * time.Minute); !m.progress.writing.Load() && len(ended) == 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	signal := syscall.SIGQUIT // which shows where it hangs
	if m.progress.writing.Load() {
		cut()
		signal = syscall.SIGKILL
	}
	_ = cmd.Process.Signal(signal) // it may have ended
	if err := <-ended; cmd.ProcessState.Exited() {
		return fmt.Errorf("the store's process: %w: %s", err, &output)
	}
	return nil
}

func run(program string, args ...string) error {
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s %v: %w: %s", program, args, err, out)
	}
	return nil
}
