package testenv

import (
	"math/rand/v2"
	"testing/synctest"
	"time"
)

// Settle lets background work finish, such as Pebble's flushes, compactions and removals, before a test looks at its result.
// It needs the fake clock, on which a minute passes only after all work that is due within it has been done.
func Settle() {
	time.Sleep(time.Minute)
	synctest.Wait()
}

// Sleeper returns a sleep function on the fake clock for one of up to ten goroutines, which are numbered from 0. The
// runtime would run goroutines that wake at the same instant in any order. Here each wakes in a different nanosecond,
// so the seed alone decides the order.
func Sleeper(seed uint64, goroutine int) func(time.Duration) {
	order := rand.New(rand.NewPCG(seed, uint64(goroutine)))
	return func(d time.Duration) {
		turn := time.Duration(10*order.IntN(100) + goroutine)
		time.Sleep(time.Until(time.Now().Add(d).Truncate(time.Microsecond).Add(turn)))
	}
}
