package kv

import (
	"testing"
)

// ioredis only reports the refusal of its option db, and goes on.
func TestAfterARefusedSelectNothingTouchesDatabase0(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		d := s.doors(DoorOptions{})
		d.terminal().send("SET b 500").expect("+OK")
		const refused = "-ERR not run: the connection has asked for a database"
		c := d.terminal().send("SELECT 1").expect("-ERR SELECT").send("SET b 1").expect(refused)
		inMulti := d.terminal().send("MULTI", "SELECT 1", "EXEC").expect("+OK", "-ERR", "-EXECABORT")
		d.handOver()
		inMulti.send("DEL b").expect(refused)
		c.send("DEL b").expect(refused).send("GET b").expect(refused).send("TAG 1 DEL b").expect("*4", ":1", ":0", ":0", refused)
		c.send("SELECT 0").expect("+OK").send("GET b").expect("$3", "500")
	})
}

// Its client would not read the replies that it has asked to be left out, and would take them for those of later commands.
func TestARefusedRequestForNoRepliesEndsTheConnection(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for _, mode := range []string{"OFF", "SKIP"} {
			s.terminal(1).send("CLIENT REPLY "+mode, "INCR b").expect("-ERR").expectEnd()
		}
		s.terminal(1).send("GET b").expect("$-1")
	})
}

func TestNothingRunsBehindAFailureWhoseKeysAreUnknown(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for _, mistake := range []string{
			"FLUSHDB", "FLUSHALL ASYNC", "SWAPDB 0 1", "RENAME a b", "UNLINK a b", "BITOP NOT b a", "EVAL script 2 a b", "EVAL script 0",
			"NOVEL a", "SET", "MULTI now", "TAG x INCR b",
		} {
			s.terminal(1).send(mistake, "INCR b").expect("-ERR", behindFailure)
		}
		s.terminal(1).send("SELECT 1", "SELECT 0", "INCR b").expect("-ERR", "+OK", behindFailure)
		s.terminal(1).send("GET b").expect("$-1")
	})
}

// Libraries send such commands when they connect, or mean one key by them.
func TestAFailureThatCannotConcernASlotLeavesItOpen(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for _, mistake := range []string{"CLIENT ID", "SCAN 0", "CONFIG GET save", "COMMAND DOCS", "HELLO 4", "EXPIRE a 5", "UNLINK a", "EVAL script 1 a b"} {
			s.terminal(1).send(mistake, "INCR b").expect("-", ":")
		}
	})
}

// All callers of ioredis share one connection.
func TestAFailureWithKeysInSeveralSlotsClosesOnlyThose(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for _, mistake := range []string{"DEL a b", "MSET a c b c", "MGET a b", "ONCE 1 1 0 0 DEL a b"} {
			c := s.terminal(1).named("ioredis").send(mistake, "INCR a", "INCR b", "INCR c").expect("-", behindFailure, behindFailure, ":")
			c.send("INCR a", "INCR b").expect(":", ":")
		}
	})
}

func TestNothingRunsBehindAWrongTagThatArrivedByItself(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).sendSlowly([]string{"TAG x INCR b\r\n", "INcR b\r\n"}).expect("-ERR a tag", behindFailure)
	})
}
