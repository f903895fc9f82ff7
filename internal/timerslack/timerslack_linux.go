package timerslack

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func set(slack time.Duration) error {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0); errno != 0 {
		return os.NewSyscallError("prctl", errno)
	}
	return nil
}
