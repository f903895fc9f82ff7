// Package timerslack raises Linux's timer slack for the process, which lets the kernel end its sleeps late.
//
// Go's runtime sleeps for microseconds at a time. Its monitor thread does so after each system call of an idle process,
// and an idle thread does so before it steals a goroutine from a busy one. Each such sleep wakes a processor, which
// costs more than the work of a small write. With slack, the monitor sleeps through several writes, and a goroutine
// stays on the thread that made it ready.
package timerslack

import "time"

// slack is the resolution with which Go's poller times its own waits anyway.
const slack = time.Millisecond

// Relax gives the slack to every thread of the process, and to the threads and processes that those start.
func Relax() error { return set(slack) }
