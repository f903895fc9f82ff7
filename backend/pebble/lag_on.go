//go:build afloat_lag

package pebble

import "golang.org/x/sys/unix"

// lag delays one of Pebble's flushes, compactions or removals, as a busy machine sometimes does. A test that wrongly
// assumes such work to be finished then fails every time. See "Writing a test" in docs/CONTRIBUTING.md. The 20 ms are
// real time, since a sleep on the fake clock would never end while another goroutine waits for a mutex.
func lag() { _, _ = unix.Poll(nil, 20) }
