package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleep may return early. It asks the kernel directly, because an idle Go
// program's timers fire up to a millisecond late, which would count as latency.
func sleep(d time.Duration) {
	if d > 2*time.Millisecond {
		time.Sleep(d - 2*time.Millisecond)
		return
	}
	t := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&t, nil)
}
