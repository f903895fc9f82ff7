// run.sh adds this file to Go's runtime in one build of the new release, and has every reading of a clock pass through it.
package runtime

import "internal/runtime/atomic"

// RigClock is nil, or memory that the rig changes while the process stands still. It has a count of the changes, a true time and what
// the monotonic clock showed then, that clock's rate in hundredths, and the seconds by which the wall clock is wrong.
var RigClock *[5]int64

//go:nosplit
func rigNanotime() int64 {
	for c := RigClock; c != nil; {
		changes := atomic.Loadint64(&c[0])
		shown := atomic.Loadint64(&c[2]) + (nanotime1()-atomic.Loadint64(&c[1]))*atomic.Loadint64(&c[3])/100
		if changes == atomic.Loadint64(&c[0]) {
			return shown
		}
	}
	return nanotime1()
}

func rigNow() (sec int64, nsec int32, mono int64) {
	if sec, nsec, _ = time_now(); RigClock != nil {
		sec += RigClock[4]
	}
	return sec, nsec, rigNanotime()
}
