package kv

import (
	"bytes"
	"fmt"
	"slices"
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
