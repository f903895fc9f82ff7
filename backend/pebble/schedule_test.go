package pebble

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestFlushesAndLevel0TakeTheirTimeOnlyUntilWritesBeginToOutrunThem(t *testing.T) {
	s := newScheduler(4 << 20)
	expect := func(when string, flush, compaction bool) {
		t.Helper()
		if s.atLeisure(true) != flush || s.atLeisure(false) != compaction {
			t.Errorf("%s, a flush is at leisure: %v, and a compaction: %v", when, s.atLeisure(true), s.atLeisure(false))
		}
	}
	expect("while opening", false, false)
	s.opened.Store(true)
	s.applied.Add(100 << 20)
	s.flushBegan(pebble.FlushInfo{Input: 2})
	expect("with two memtables waiting", false, false)
	s.flushBegan(pebble.FlushInfo{Input: 1})
	s.compactionBegan(pebble.CompactionInfo{Input: []pebble.LevelInfo{{Level: 0}}})
	expect("at the start", true, true)
	s.depth.Store(urgentDepth)
	expect("with a deep level 0", false, false)
	s.depth.Store(0)
	s.applied.Add(2 << 20)
	expect("after half a memtable of writes", false, false)
}
