package keeper

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// sizeVariable makes the test binary a host of so many MiB, which prints its keeper's id and waits.
const sizeVariable = "KEEPER_TEST_MIB"

func TestMain(m *testing.M) {
	mib, err := strconv.Atoi(os.Getenv(sizeVariable))
	if err != nil {
		os.Exit(m.Run())
	}
	pid := 0
	if os.Args[1] == "kept" {
		pid, _ = start()
	}
	memory := bytes.Repeat([]byte{1}, mib<<20)
	fmt.Println(pid)
	time.Sleep(time.Minute)
	runtime.KeepAlive(memory)
}

// startHost returns the id of the host's keeper, and a function that kills the host and waits for its output to close.
func startHost(tb testing.TB, how string, mib int) (keeper int, kill func()) {
	cmd := exec.CommandContext(tb.Context(), os.Args[0], how)
	cmd.Env = append(os.Environ(), fmt.Sprint(sizeVariable, "=", mib))
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err == nil {
		_, err = fmt.Fscanln(output, &keeper)
	}
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = cmd.Wait() })
	return keeper, func() {
		_ = cmd.Process.Kill()
		_, _ = io.Copy(io.Discard, output)
	}
}

func status(pid int) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return string(text)
}

func hasMemory(pid int) bool { return strings.Contains(status(pid), "VmRSS") }

// awaitStatus waits until a keeper's status has some text, or it has gone.
func awaitStatus(pid int, text string) {
	for hasMemory(pid) && !strings.Contains(status(pid), text) {
		time.Sleep(time.Millisecond)
	}
}

func TestAKilledHostsFilesCloseBeforeItsMemoryIsFreed(t *testing.T) {
	const mib = 32
	keeper, kill := startHost(t, "kept", mib)
	if awaitStatus(keeper, "afloat-keeper"); !hasMemory(keeper) {
		if _, _, errno := syscall.Syscall(436, 1<<30, 1<<30, 0); errno != 0 {
			t.Skip("there is no close_range here:", errno)
		}
		t.Fatal("the host has no keeper")
	}
	_ = syscall.Kill(keeper, syscall.SIGSTOP)
	awaitStatus(keeper, "(stopped)")
	kill()
	var kib int
	_, rest, _ := strings.Cut(status(keeper), "VmRSS:")
	if _, _ = fmt.Sscan(rest, &kib); kib < mib<<9 {
		t.Errorf("the keeper holds %d KiB of the host's %d MiB", kib, mib)
	}
	_ = syscall.Kill(keeper, syscall.SIGCONT)
	awaitStatus(keeper, "(zombie)") // it must go by itself
}

func TestADismissedKeeperLeavesNothingBehind(t *testing.T) {
	pid, dismiss := start()
	if dismiss(); status(pid) != "" {
		t.Errorf("process %d is still there", pid)
	}
}

// BenchmarkKill times a 2 GiB host from its SIGKILL until its files close.
func BenchmarkKill(b *testing.B) {
	for _, how := range []string{"alone", "kept"} {
		b.Run(how, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				_, kill := startHost(b, how, 2048)
				b.StartTimer()
				kill()
			}
		})
	}
}
