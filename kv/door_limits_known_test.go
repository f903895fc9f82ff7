//go:build known_failures

package kv

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/kv/internal/command"
)

// Each client does what a busy door may: it leaves 1 MiB of results, which it would ask for again if its host died.
func TestAGroupKeepsTheResultsOfTenBusyDoors(t *testing.T) {
	s := newService(t, ServerOptions{})
	s.raise()
	s.must(s.dial(ClientOptions{}).Set(s.context(), "k", []byte(strings.Repeat("x", 240))))
	c := dialTerminal(t, s.topology.Hosts[s.topology.Groups[s.topology.IndexOf(Slot("k"))].Members[0]])
	reads := slices.Repeat([]string{string(command.Entry(command.Get, []byte("k")))}, 120)
	batch := func(door, seq int) {
		c.sendArrays(fmt.Sprint("ONCE ", door, " ", seq, " 0 0 BATCH k ", strings.Join(reads, " "))).bulk()
	}
	for i := range 10 * 32 {
		batch(1+i/32, 1+i%32)
	}
	batch(1, 1)
}

// The collector takes as much again as is live. This measures the whole process, so it must run alone.
func TestAFullServerTakesLittleMoreMemoryThanItsBudget(t *testing.T) {
	const budget = 64 << 20
	onFakeClock(t, ServerOptions{MaxBufferedBytes: budget}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).sendArrays("SET b " + strings.Repeat("x", 100_000)).expect("+OK")
		for range 8 {
			c := s.terminal(1).sendSlowly(slices.Repeat([]string{"GET b\r\n"}, 400))
			defer c.Close()
		}
		var memory runtime.MemStats
		if runtime.ReadMemStats(&memory); memory.HeapSys > budget*5/4 {
			t.Errorf("the heap has taken %d MiB", memory.HeapSys>>20)
		}
	})
}

// A wrapper would not send this pipeline again. A client without one does, and needs no mark for either command.
func TestAReadThatComesAgainDoesNotSeeTheWriteWithAnIDBehindIt(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for range 2 {
			_ = s.terminal(1).sendUnmarked("GET a", "ONCE 1 1 0 0 INCR a").expect("$-1", ":1").Close()
		}
	})
}
