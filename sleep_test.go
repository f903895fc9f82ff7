package afloat

import (
	"testing"
	"time"
	"unsafe"
)

// Sleep makes a group's last confirmation what it would be after the machine had slept: older by the wall clock alone.
func (g *Group) Sleep(t *testing.T, d time.Duration) {
	last := *g.confirmed.Load()
	last.at = last.at.Add(-d)
	// Package time has no way to move one of a time's two readings without the other.
	(*struct{ wall, monotonic time.Duration })(unsafe.Pointer(&last.at)).monotonic += d
	if time.Since(last.at) >= d || time.Since(last.at.Round(0)) < d {
		t.Fatal("could not set up: the layout of time.Time has changed")
	}
	g.confirmed.Store(&last)
}
