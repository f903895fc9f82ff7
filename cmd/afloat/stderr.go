package main

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// runtimeStderr is descriptor 2, which would be closed if nothing referred to it.
var runtimeStderr = os.Stderr

// unblockCrashReports lets a process that crashes end, and so be revived, though its log is full. Go's runtime writes its report
// straight to descriptor 2, and waits. So that leads nowhere for as long as the log stays full. os.Stderr becomes another descriptor.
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

// staysFull reports whether a descriptor would take no write for the log's patience.
func staysFull(fd int) bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, int(logPatience.Milliseconds()))
	return ready <= 0 // a signal interrupts only a call that has had to wait
}
