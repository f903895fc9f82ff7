package main

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// runtimeStderr keeps a reference to descriptor 2, which the garbage collector would otherwise close once os.Stderr is
// replaced.
var runtimeStderr = os.Stderr

// unblockCrashReports lets a crashing process exit, and so be restarted, even if the pipe of its log is full. Go's
// runtime writes its crash report directly to descriptor 2, and would block. So while the pipe stays full, descriptor 2
// is pointed at /dev/null. os.Stderr is moved to another descriptor.
func unblockCrashReports() error {
	info, err := runtimeStderr.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return err
	}
	nowhere, err := unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	log, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return errors.Join(err, unix.Close(nowhere))
	}
	os.Stderr = os.NewFile(uintptr(log), runtimeStderr.Name())
	go func() {
		for range time.Tick(logPatience) {
			if staysFull(log) {
				_ = unix.Dup2(nowhere, unix.Stderr) // the next tick tries again
			} else {
				_ = unix.Dup2(log, unix.Stderr)
			}
		}
	}()
	return nil
}

// staysFull reports whether a descriptor stays unwritable for logPatience.
func staysFull(fd int) bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, int(logPatience.Milliseconds()))
	return ready <= 0 // a signal interrupts only a call that has had to wait
}
