package powercut

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// baseline is the released commit whose programs must take a store back.
const baseline = "4e5f285d"

func TestAfterAPowerCutTheBaselinesOldProgramAloneGoesBackWithAllThatWasAcknowledged(t *testing.T) {
	for name, mkfs := range fileSystems {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, mkfs)
			if err := m.cutAndGoBack(m.buildBaseline()); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestAfterAPowerCutTodaysOldProgramAloneTakesAnUpgradedStoreBack(t *testing.T) {
	for name, mkfs := range fileSystems {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, mkfs).inFormat(2)
			if err := m.cutAndGoBack(m.build("../..")); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// They would not see the copy of a last batch.
func TestTheBaselinesProgramsRefuseAnUpgradedStore(t *testing.T) {
	m := newMachine(t, fileSystems["ext4"]).inFormat(2)
	bin, image, dir := m.buildBaseline(), make([]byte, deviceBytes), filepath.Join(m.mount, "store")
	m.env = append(m.env, staysVariable+"=1")
	for n := range 3 {
		var acknowledged [groups]uint64
		check(m.whileMounted(func() error {
			return m.runUntil("pebble", func() {
				time.Sleep(rand.N(500 * time.Millisecond))
				acknowledged = m.cut(image, n)
			})
		}))
		m.powerOn(image, acknowledged)
		check(m.whileMounted(func() error {
			for _, program := range []string{"afloat-v1", "afloat"} {
				for _, command := range []string{"rollback", "verify", "inspect"} {
					if err := run(filepath.Join(bin, program), "store", command, "--data", dir); !strings.Contains(fmt.Sprint(err), "needs a newer release") {
						t.Errorf("%s store %s has ended with %v", program, command, err)
					}
				}
			}
			return nil
		}))
	}
}

// This is the control. A rollback path that is not synced loses writes, or shows by its stamp that it has, and is then refused.
func TestAPowerCutCatchesARollbackPathThatSkipsTheSyncAfterADirectWrite(t *testing.T) {
	m := newMachine(t, fileSystems["ext4"])
	m.env = append(m.env, bugVariable+"=1")
	err := m.cutAndGoBack(m.buildBaseline())
	if err == nil || !strings.Contains(err.Error(), lostWrite) && !strings.Contains(err.Error(), "damaged") {
		t.Fatalf("no loss was noticed: %v", err)
	}
	t.Log(err)
}

// buildBaseline returns the folder of its two programs.
func (m *machine) buildBaseline() string {
	source := m.t.TempDir()
	check(run("sh", "-ec", `git -C ../.. archive "$1" | tar -xC "$2"`, "sh", baseline, source))
	return m.build(source)
}

// build does the same for any source.
func (m *machine) build(source string) string {
	dir := m.t.TempDir()
	check(run("sh", "-ec", `cd "$1"
		go build -buildvcs=false -trimpath -tags afloat_v1 -o "$2/afloat-v1" ./cmd/afloat
		go build -buildvcs=false -trimpath -o "$2/afloat" ./cmd/afloat`, "sh", source, dir))
	return dir
}

// cutAndGoBack cuts the power of a store that has switched to Pebble. After most cuts one of the programs in bin
// rolls it back, and the next start checks the flat files. After the others today's program starts on it as it is.
func (m *machine) cutAndGoBack(bin string) error {
	image, dir := make([]byte, deviceBytes), filepath.Join(m.mount, "store")
	m.env = append(m.env, staysVariable+"=1")
	program, wasOpen, wentBack := "", false, 0
	for n := range maxCuts {
		var acknowledged [groups]uint64
		err := m.whileMounted(func() error {
			if program != "" {
				err := run(filepath.Join(bin, program), "store", "rollback", "--data", dir, "--runtime-dir", filepath.Join(bin, "no-mark"))
				if err != nil && wasOpen {
					return err
				} else if err == nil && program == "afloat-v1" {
					wentBack++
				}
			}
			return m.runUntil("pebble", func() {
				time.Sleep(rand.N(1500 * time.Millisecond))
				acknowledged = m.cut(image, n)
				wasOpen = m.staysAttached()
			})
		})
		if err != nil {
			return fmt.Errorf("after %d cuts: %w", n, err)
		} else if wentBack >= 3*cutsEach {
			m.t.Logf("the old program went back after %d of %d cuts", wentBack, n)
			return nil
		}
		m.powerOn(image, acknowledged)
		program = []string{"afloat-v1", "", "afloat-v1", "afloat", "afloat-v1"}[n%5]
	}
	return fmt.Errorf("the old program went back only %d times", wentBack)
}

// staysAttached waits for the write that a cut has interrupted, and reports whether the writer has never had to leave the mirror behind.
func (m *machine) staysAttached() bool {
	for writes, deadline := m.progress.writes.Load(), time.Now().Add(time.Minute); m.progress.writes.Load() == writes && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return m.progress.detaches.Load() == 0
}
