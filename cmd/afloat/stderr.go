package main

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// runtimeStderr is descriptor 2, which would be closed if nothing referred to it.
var runtimeStderr = os.Stderr

// unblockCrashReports lets a process that crashes end, and so be revived, though nobody reads its log. Go's runtime writes its report straight
// to descriptor 2, so that is made to drop what does not fit. os.Stderr becomes another descriptor, whose writes still wait.
func unblockCrashReports() error {
	info, err := runtimeStderr.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return err
	}
	log, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { os.Stderr = os.NewFile(uintptr(log), runtimeStderr.Name()) }() // afterwards, so that Go sees whether it has to poll
	if info.Mode()&fs.ModeSocket != 0 {                                           // as under systemd. A socket cannot be opened again, so this holds for all who share it
		return unix.SetNonblock(unix.Stderr, true)
	}
	pipe, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(pipe)
	return unix.Dup2(pipe, unix.Stderr)
}
