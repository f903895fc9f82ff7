package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleep waits for up to d, and may return early. It calls nanosleep for short waits, because an idle Go program's
// timers fire up to a millisecond late, which would count as latency.
func sleep(d time.Duration) {
	if d > 2*time.Millisecond {
		time.Sleep(d - 2*time.Millisecond)
		return
	}
	t := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&t, nil)
}
