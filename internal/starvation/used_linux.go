package starvation

import (
	"syscall"
	"time"
)

// Used returns the processor time that the process has used.
func (*Meter) Used() time.Duration {
	var use syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &use) // It cannot fail for the calling process.
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}
