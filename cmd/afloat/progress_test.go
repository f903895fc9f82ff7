package main

import (
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

func TestProgressPromisesNoEndWhileWritesOutrunTheCopy(t *testing.T) {
	var p progress
	began := time.Now()
	for minute, step := range []struct {
		doneMiB, totalMiB int64
		ending            string
	}{{0, 100, "left"}, {60, 400, "lower the load"}, {300, 500, "left"}} {
		s := afloat.StorageStatus{Stage: afloat.StorageCopying, DoneBytes: step.doneMiB << 20, TotalBytes: step.totalMiB << 20, BytesPerSecond: 1 << 20}
		if line := p.line(s, began.Add(time.Duration(minute)*time.Minute)); !strings.HasSuffix(line, step.ending) {
			t.Errorf("after %d minutes it shows %q", minute, line)
		}
	}
}
