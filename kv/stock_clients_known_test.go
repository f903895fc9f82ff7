//go:build known_failures

package kv

import (
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
)

func TestAPipelineThatOnlyBeginsLikeABrokenOneRuns(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		_, door := s.door()
		head := slices.Repeat([]string{"INCR a"}, 100)
		_ = s.network.terminal(t, door).send(head...).sendSlowly([]string{"IN"}).Close()
		time.Sleep(10 * time.Second)
		s.network.terminal(t, door).send(append(head, "SET b 1")...).expect(":")
	})
}

func TestOneCallersMistakeDoesNotRefuseAnotherCallerOfItsSlot(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.atNewDoor().named("ioredis").send("EXPIRE b 5").expect("-ERR unknown").send("GET b").expect("$-1")
	})
}

func TestALongPipelineOfGoRedisGetsNoError(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const adds = 1000
		s.slowDown()
		s.atNewDoor().goRedis("9.24.0").send(slices.Repeat([]string{"INCR b"}, adds)...).expect(slices.Repeat([]string{":"}, adds)...)
	})
}

// Only the client has seen the break. To the door these are two callers with the same write.
func TestAWriteRunsOnceThoughItsDoorDoesNotSeeTheBreak(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.atNewDoor().goRedis("9.24.0").sendArrays("incr a")
		s.atNewDoor().goRedis("9.24.0").sendArrays("incr a").expect("")
		s.terminal(1).send("GET a").expect("$1", "1")
	})
}

func TestNothingRunsOfAnUnfinishedPipelineWhoseFirstPacketEndsWithACommand(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		c := s.terminal(1).named("go-redis").send(slices.Repeat([]string{"INCR b"}, 1448/len("INCR b\r\n"))...)
		time.Sleep(100 * time.Millisecond) // the link's time for a packet
		_ = c.sendSlowly([]string{"INCR b\r\nIN"}).Close()
		s.terminal(1).send("GET b").expect("$-1")
	})
}

// A process that is killed leaves its connection as a break does.
func TestTheSuccessorOfAKilledIORedisMayRepeatItsWrites(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		_ = s.terminal(1).named("ioredis").send("INCR a").expect(":1").sendSlowly([]string{"IN"}).Close()
		time.Sleep(time.Second)
		s.terminal(1).named("ioredis").send("INCR a").expect(":2")
	})
}

// Such a check is the very program that must not stop: see TestTheReadyCheckOfIORedisPassesWhileOneGroupIsDownThoughNobodyIsToldOK.
func TestAHealthCheckThatIsWrittenLikeTheReadyCheckOfIORedisFindsAFailure(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.infoBesideAClusterClient().expect("$", "cluster_state:fail\r")
	})
}

// To the second door the first may as well have lost its machine, and this be the resend.
func TestANewConnectionIsServedThoughADoorIsFrozenForLongWithAnEqualWrite(t *testing.T) {
	checkFrozenRival(t, 3*time.Second)
}

func TestAPipelineThatOutlastsAStopHasNoEffectThoughItsPacketsEndWithCommands(t *testing.T) {
	checkPipelineThatOutlastsAStop(t, "", strings.Repeat("INCR b\r\n", 100))
}

func TestAWriteWhoseDoorHasDiedRunsOnceThoughItComesAgainOnAConnectionInUse(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		defer s.freezeDoorWithWrite(version, 10*time.Second)()
		s.atNewDoor().goRedis(version).sendArrays("incr c").expect(":1").sendArrays("incr a").expect("-UNKNOWN")
	})
}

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

// It comes to another door.
func TestAVeryLongPipelineThatComesAgainCommandByCommandIsNotRun(t *testing.T) {
	checkResendOneByOne(t, 9000)
}

// The packet with its close was lost, so it looks like the write of a connection that was idle.
func TestAFirstAttemptThatArrivesAfterItsResendDoesNotRunThoughItsCloseIsLate(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		first := s.atNewDoor().goRedis("9.24.0")
		time.Sleep(6 * time.Second)
		again := s.atNewDoor().goRedis("9.24.0").sendArrays("incr a").expect(":1")
		first.sendArrays("incr a")
		time.Sleep(time.Second)
		_ = first.Close()
		again.sendArrays("get a").expect("$1", "1")
	})
}

func TestAReadThatComesAgainDoesNotSeeTheWriteWithAnIDBehindIt(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for range 2 {
			s.terminal(1).named("ioredis").send("GET a", "ONCE 1 1 0 0 INCR a").expect("$-1", ":1").vanish()
		}
	})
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

// Each command of such a resend comes alone, like that of a caller who has seen the last error.
func TestNothingRunsBehindARefusalThoughItsPipelineComesAgainCommandByCommand(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.breakUnanswered(s.terminal(1).sendArrays("INCR a", "INCR a").sendSlowly([]string{"*3"}))
		again := s.terminal(1)
		for _, write := range []string{"INCR a", "INCR a", "SET a 7"} {
			again.sendArrays(write).expect("-")
		}
	})
}

// A library that ends each connection with a reset, and whose job runs again, sends the same.
func TestALoneWriteWithoutANameRunsOnceThoughItsConnectionIsResetBehindItsReply(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		_ = s.resettingTerminal(s.servers[1].ServeConn).sendArrays("INCR a").expect(":1").Close()
		time.Sleep(time.Second)
		s.terminal(1).sendArrays("INCR a").expect("-UNKNOWN")
	})
}

// Version 7 waits for as long as its link is down.
func TestAWriteOfRedisPyRunsOnceThoughItComesAgainAfterHalfAMinute(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.breakUnanswered(s.terminal(1).named("redis-py").sendArrays("INCR a"))
		time.Sleep(30 * time.Second)
		s.terminal(1).named("redis-py").sendArrays("INCR a").expect("-UNKNOWN")
	})
}

// Version 9.24 dials five times.
func TestAWriteOfGoRedisRunsOnceThoughItComesAgainAfterHalfAMinute(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.breakUnanswered(s.terminal(1).goRedis("9.24.0").sendArrays("incr a"))
		time.Sleep(30 * time.Second)
		s.terminal(1).goRedis("9.24.0").sendArrays("incr a").expect("-UNKNOWN")
	})
}

// The asyncio cluster client of redis-py sends again only the commands whose replies it has not read.
func TestTheTailOfAPipelineOfRedisPyIsNotRunAgain(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).named("redis-py").sendArrays("INCR a", "INCR b", "INCR c").expect(":1", ":1", ":1").vanish()
		s.terminal(1).named("redis-py").sendArrays("INCR b", "INCR c").expect("-UNKNOWN", "-UNKNOWN")
	})
}

// The door that has the first attempt hears from no host, and so can tell no other door of the close.
func TestAWriteOfIORedisRunsOnceThoughItsDoorIsCutOffFromTheHosts(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		var lag atomic.Int64
		first := s.network.terminal(t, s.doorThrough(func(c net.Conn) net.Conn { return laggingConn{c, &lag} })).named("ioredis").send("INCR a")
		write := s.next()
		defer func() {
			lag.Store(0)
			time.Sleep(20 * time.Second)
			write.fail(afloat.ErrDiskFull)
		}()
		s.automatic.Store(true)
		lag.Store(int64(10 * time.Second))
		time.Sleep(3 * time.Second)
		_ = first.Close()
		s.atNewDoor().named("ioredis").send("INCR a").expect("-UNKNOWN")
	})
}

// The write runs twice for two callers, but the first gets the reply of the second run.
func TestAResendIsRefusedThoughAnotherCallerHasSentTheSameWriteMeanwhile(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).named("redis-py").sendArrays("SETNX a 1").expect(":1").vanish()
		s.terminal(1).named("redis-py").sendArrays("SETNX a 1").expect("-UNKNOWN")
		s.terminal(1).named("redis-py").sendArrays("SETNX a 1").expect("-UNKNOWN")
	})
}

// Only writes prolong the record of a pipeline that comes again one by one.
func TestAResendIsRefusedToItsEndThoughItsReadsTakeHalfAMinute(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		reads := slices.Repeat([]string{"GET c"}, 250)
		first := s.terminal(1).named("redis-py").sendArrays(slices.Concat([]string{"INCR a"}, reads, []string{"INCR b"})...)
		first.expect(slices.Repeat([]string{""}, len(reads)+2)...).vanish()
		again := s.terminal(1).named("redis-py").sendArrays("INCR a").expect("-UNKNOWN")
		_ = again.SetDeadline(time.Now().Add(time.Minute))
		for _, read := range reads {
			again.sendArrays(read).expect("")
			time.Sleep(100 * time.Millisecond)
		}
		again.sendArrays("INCR b").expect("-UNKNOWN")
	})
}

// To the door this is go-redis 8, whose write a cut has held up.
func TestAScriptInLowerCaseIsServedThoughItClosesItsSideBehindLateWrites(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		c := s.terminal(1)
		time.Sleep(4 * time.Second)
		_ = c.sendArrays("incr a").Conn.(interface{ CloseWrite() error }).CloseWrite()
		c.expect(":1")
	})
}

// Its timeouts have been raised, and it gives no name.
func TestAPipelineOfGoRedisThatHadBeenArrivingForLongIsNotRunAgain(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		var adds []string
		for i := range 150 * 50 {
			adds = append(adds, fmt.Sprint("incr k", i))
		}
		first := s.terminal(1)
		for packet := range slices.Chunk(adds, 50) {
			first.sendArrays(packet...)
			time.Sleep(100 * time.Millisecond)
		}
		first.vanish()
		s.terminal(1).sendArrays(adds...).expect(slices.Repeat([]string{"-UNKNOWN"}, len(adds))...)
	})
}
