package starvation

import (
	"testing"
	"time"
)

func TestTheftIsWhatWasStolenForEachSecondOfWorkSinceTheLastFigure(t *testing.T) {
	var theft theft
	for _, step := range []struct {
		stat string
		want float64
	}{
		{"", 0},
		{"cpu  700 0 200 90000 50 0 100 100 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\n", 0.1},
		{"cpu  701 0 200 90100 50 0 100 105 0 0\n", 0.1}, // too little has happened to judge by
		{"cpu  720 0 205 90200 50 0 105 190 0 0\n", 3},
		{"cpu  820 0 205 90300 50 0 105 190 0 0\n", 0},
	} {
		if got := theft.update(step.stat); got != step.want {
			t.Errorf("after %q it is %v, want %v", step.stat, got, step.want)
		}
	}
}

func TestStealTimeIsThatOfTheAverageProcessor(t *testing.T) {
	if got := stolenFromEach("cpu  1 0 1 1 0 0 0 300 0 0\ncpu0 1\ncpu1 1\nintr 5\n"); got != 1500*time.Millisecond {
		t.Errorf("300 ticks on two processors are %v", got)
	}
}
