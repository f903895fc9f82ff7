package timeline

import (
	"strings"
	"testing"
	"time"
)

func TestATimeFindsItsCutThoughTheClockWasOnceWrong(t *testing.T) {
	for _, off := range []time.Duration{9 * time.Hour, -9 * time.Hour} {
		w := newWriter(t)
		for n := 2; n <= 12; n++ {
			if w.clock = 0; n == 5 || n == 6 {
				w.clock = off
			}
			w.cut(n == 2)
		}
		for _, second := range []int64{2, 3, 4, 7, 8, 11, 12} {
			if cut, err := Before(t.Context(), w.store, time.Unix(second, 5)); err != nil || cut.Number != uint64(second) {
				t.Errorf("after a clock that was off by %v, second %d finds %v (%v)", off, second, cut, err)
			}
		}
		if floor, err := Floor(t.Context(), w.store, w.last, 3*time.Second, 1); floor != 9 {
			t.Errorf("after a clock that was off by %v, the floor is %d (%v)", off, floor, err)
		}
	}
}

func TestATimeThatTheClockHasPassedTwiceIsRefused(t *testing.T) {
	w := newWriter(t)
	for n := 2; n <= 12; n++ {
		if w.cut(n == 2); n == 7 {
			w.clock = -4 * time.Second
		}
	}
	if cut, err := Before(t.Context(), w.store, time.Unix(5, 5)); err == nil || !strings.Contains(err.Error(), "cut 5 ") || !strings.Contains(err.Error(), "cut 9 ") {
		t.Errorf("got %v, %v", cut, err)
	}
}
