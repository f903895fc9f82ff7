package testenv

import "testing"

// NeedsRealClock marks a test with time limits that cannot use [Run], in a package whose other tests keep
// the cores busy. `make test` leaves it out, and `make test-ci` runs it when the cores are idle.
func NeedsRealClock(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it needs the real clock and idle cores, so it runs without -short")
	}
}

// Sample returns how many of a sweep's n seeds or rounds to run: all, or with -short the first tenth.
func Sample[N int | uint64](n N) N {
	if testing.Short() {
		return (n + 9) / 10
	}
	return n
}

// SampleOf returns the cases of a sweep to run: all, or with -short every tenth, from the first.
func SampleOf[Case any](cases []Case) []Case {
	if !testing.Short() {
		return cases
	}
	var sample []Case
	for i := 0; i < len(cases); i += 10 {
		sample = append(sample, cases[i])
	}
	return sample
}
