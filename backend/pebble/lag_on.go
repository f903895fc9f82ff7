//go:build afloat_lag

package pebble

import "time"

// lag holds up one of Pebble's flushes, compactions or removals, as a busy machine sometimes does.
// A test that assumes such work to be done then fails every time. See "Writing a test" in docs/CONTRIBUTING.md.
func lag() { time.Sleep(20 * time.Millisecond) }
