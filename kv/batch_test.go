package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
)

// batching returns a door's client, once the door has found that both groups take batches.
func (s *stage) batching() (*Door, *terminal) {
	s.level.Store(LevelBatch)
	s.automatic.Store(true)
	door, addr := s.door()
	c := s.network.terminal(s.t, addr)
	for range 2 {
		c.send("DEL a", "DEL a", "DEL b", "DEL b").expect(":0", ":0", ":0", ":0")
		time.Sleep(time.Second)
	}
	s.automatic.Store(false)
	return door, c
}

// run has the stage's machine answer a request.
func (s *stage) run(a asked) {
	a.answer(string(s.machine.apply(afloat.Command{Data: a.Command, Level: LevelBatch})))
}

func TestASlotsQueuedCommandsShareOneLogEntryFromLevel3On(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const adds = 300
		s.slowDown()
		door, addr := s.door()
		c, sum := s.network.terminal(t, addr), 0
		pipeline := func() (entries uint64) {
			before := s.servers[1].Stats().Writes
			c.send(slices.Repeat([]string{"INCR b"}, adds)...)
			for range adds {
				sum++
				c.expect(fmt.Sprint(":", sum, "\r"))
			}
			return s.servers[1].Stats().Writes - before
		}
		if n := pipeline(); n < adds || door.Stats().Batches != 0 {
			t.Errorf("at level 2 they took %d entries, and %d batches", n, door.Stats().Batches)
		}
		s.level.Store(LevelBatch)
		pipeline() // The door finds out meanwhile.
		if n := pipeline(); n != 1 {
			t.Errorf("at level 3 they took %d entries", n)
		}
	})
}

func TestABatchGivesEachCommandItsOwnReplyAndStopsAtAnError(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		_, c := s.batching()
		c.send("SETNX b 1", "SETNX b 2", "GET b", "SET b x IFEQ 1", "MSET {b}1 p", "DEL {b}1", "GET {b}1", "INCR b", "DEL b")
		s.run(s.next())
		c.expect(":1", ":0", "$1", "1", "+OK", "+OK", ":1", "$-1", "-ERR value", behindFailure)
	})
}

func TestValuesThatDoNotFitABatchAreReadInTheirPlace(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		_, c := s.batching()
		s.machine.table.set([]byte("b"), bytes.Repeat([]byte("x"), 40<<10))
		s.automatic.Store(true)
		c.send("GET b", "INCR {b}n", "GET b", "INCR {b}n", "DEL b", "GET b").expect("$40960", "xxx", ":1", "$40960", "xxx", ":2", ":1", "$-1")
	})
}

// Compressed, they would add almost nothing to the log, which would then not be compacted, and would take minutes to replay.
func TestABatchOfSmallCommandsIsNotCompressed(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.protocol.Store(2)
		_, c := s.batching()
		for _, size := range []int{10, 2000} {
			c.send(slices.Repeat([]string{"SET b " + strings.Repeat("x", size)}, 2+1000/size)...)
			a := s.next()
			if s.run(a); a.Command[0] != command.Batch || a.Compress != (size == 2000) {
				t.Errorf("values of %d bytes went in an entry of kind %d, with Compress %t", size, a.Command[0], a.Compress)
			}
			c.expect(slices.Repeat([]string{"+OK"}, 2+1000/size)...)
		}
	})
}

func TestAWriteWithItsCallersIDIsNeverPutInABatch(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		_, c := s.batching()
		c.send("INCR b", "INCR b", "ONCE 5 6 0 0 INCR b", "INCR b")
		for _, want := range []byte{command.Batch, command.IncrBy, command.IncrBy} {
			a := s.next()
			if s.run(a); a.Command[0] != want {
				t.Errorf("%q was submitted as %+v", a.Command, a.ID)
			}
		}
		c.expect(":1", ":2", ":3", ":4")
	})
}

// Nobody knows where it stopped, so no command of it may be called applied or not applied.
func TestEveryCommandOfABatchInDoubtIsUnknown(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		_, c := s.batching()
		c.send("INCR b", "INCR b", "INCR b")
		s.next().fail(afloat.ErrResultLost)
		c.expect("-UNKNOWN", "-UNKNOWN", "-UNKNOWN").send("INCR a", "INCR a")
		s.next().fail(afloat.ErrUnknown)
		s.next().fail(afloat.ErrDiskFull)
		c.expect("-UNKNOWN", "-UNKNOWN")
	})
}

func TestAFullDiskThatRefusesABatchStillTakesItsDeletes(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		_, c := s.batching()
		c.send("DEL b", "GET b", "DEL {b}1", "SET b 1", "DEL b")
		for range 8 { // Three commands each take a refused batch and a request; so does the write, which is refused too.
			if a := s.next(); a.Frees {
				a.answer(":0\r\n")
			} else if string(a.Command) == "b" {
				a.answer("$-1\r\n")
			} else {
				a.fail(afloat.ErrDiskFull)
			}
		}
		c.expect(":0", "$-1", ":0", "-DISKFULL", behindFailure)
	})
}

func TestABatchMayNotReachIntoAnotherSlot(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	for entry, want := range map[string]string{
		"\x01\x01a\x011": "-CROSSSLOT", "\x04\x01b\x01a": "-CROSSSLOT", "\x06\x01b\x011\x01a\x011": "-CROSSSLOT",
		"\x07\x01b": "-ERR syntax", "\x09\x01b": "-ERR syntax", "\x01\x05b": "-ERR syntax",
	} {
		s.terminal(1).send("*3", "$5", "BATCH", "$1", "b", fmt.Sprint("$", len(entry)), entry).expect(want)
	}
}

// A group keeps only so many results, and a batch whose result is gone ends in doubt if its host fails.
func TestADoorBoundsTheResultsThatAGroupMustKeepForIt(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const slots, pairs = 150, 60
		s.topology.Groups = s.topology.Groups[:1]
		_, c := s.batching()
		for i := range slots {
			s.machine.table.set(fmt.Appendf(nil, "{%d}v", i), bytes.Repeat([]byte("x"), 400))
			c.send(slices.Repeat([]string{fmt.Sprintf("INCR {%d}n", i), fmt.Sprintf("GET {%d}v", i)}, pairs)...)
		}
		time.Sleep(10 * time.Millisecond)
		var held []asked
		for len(s.asked) > 0 {
			held = append(held, s.next())
		}
		s.automatic.Store(true)
		kept := 0
		for _, a := range held {
			s.mu.Lock()
			result := s.machine.apply(afloat.Command{Data: a.Command, Level: LevelBatch})
			s.mu.Unlock()
			kept += len(result)
			a.answer(string(result))
		}
		if kept > 1<<20 || kept < 1<<19 {
			t.Errorf("the %d requests that were under way at once had %d bytes of results", len(held), kept)
		}
		for i := range slots * pairs {
			c.expect(fmt.Sprint(":", i%pairs+1, "\r"), "$400", "xxx")
		}
	})
}

// Such a host holds no replica of a group at level 3, but a topology that is out of date can lead to it.
func TestABatchThatMeetsAHostOfAnOlderBuildGoesElsewhere(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		_, c := s.batching()
		c.send("INCR b", "INCR b")
		first := s.next()
		first.answer("-ERR the form is ONCE client seq done after, then a write; client and seq count from 1\r\n")
		second := s.next()
		if s.run(second); second.host == first.host {
			t.Errorf("it went to host %d again", first.host)
		}
		c.expect(":1", ":2")
	})
}

// What a batch does not run is logged again with the next.
func TestReadsOfLargeValuesDoNotFillTheLog(t *testing.T) {
	set := "SET {b}w " + strings.Repeat("x", 400)
	for name, round := range map[string][]string{"reads": {"GET {b}1", "GET {b}2"}, "mixed": {set, "GET {b}1"}, "uneven": {set, "GET {b}none", set, "GET {b}1"}} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				door, c := s.batching()
				s.automatic.Store(true)
				for _, key := range []string{"{b}1", "{b}2"} {
					s.machine.table.set([]byte(key), bytes.Repeat([]byte("x"), 40<<10))
				}
				pipeline := slices.Repeat(round, 1000/len(round))
				c.send(pipeline...)
				for _, sent := range pipeline {
					c.expect(map[string][]string{set: {"+OK"}, "GET {b}none": {"$-1"}, "GET {b}1": {"$40960", "x"}, "GET {b}2": {"$40960", "x"}}[sent]...)
				}
				if stats := door.Stats(); stats.BatchedCommands > 3*uint64(len(pipeline)) || name == "reads" && stats.Batches > 5 {
					t.Errorf("%d commands were logged, in %d batches", stats.BatchedCommands, stats.Batches)
				}
			})
		})
	}
}
