package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

const unsafeWrite = "-UNSAFE not run"

var everyWrite = []string{"SET b 1", "SET b 1 NX", "SET b 1 IFEQ 0", "SETNX b 1", "MSET b 1", "DEL b", "INCR b", "INCRBY b 1"}

// A door cannot tell a resend from a first attempt, so it runs neither. What the client calls itself, and how long it has waited, make no difference.
func TestNoUnmarkedWriteRunsAndEveryReadDoes(t *testing.T) {
	atServerAndDoor(t, ServerOptions{}, func(_ *testing.T, s entrance) {
		s.automatic.Store(true)
		s.connect().send("SET b 0").expect("+OK")
		for _, library := range []string{"go-redis(,go1.26)", "redis-py", "ioredis", "node-redis", "node-redis(afloat)", "other"} {
			c := s.connect().named(library)
			for _, write := range everyWrite {
				c.sendUnmarked(write, strings.ToLower(write), "GET b").expect(unsafeWrite, unsafeWrite, "$1", "0")
				c.sendUnmarked("TAG 1 "+write).expect("*4", ":1", ":0", ":0", unsafeWrite)
				time.Sleep(2 * time.Second)
			}
		}
		s.connect().sendUnmarked("*3", "$5", "BATCH", "$1", "b", "$3", "\x04\x01b", "GET b").expect(unsafeWrite, "$1", "0")
	})
}

func TestOnlyTheSecondOrThirdLetterAloneIsAMark(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for name, want := range map[string]string{
			"InCR": ":", "INcR": ":", "iNCR": unsafeWrite, "INCr": unsafeWrite, "IncR": unsafeWrite, "Incr": unsafeWrite, "incr": unsafeWrite, "INCR": unsafeWrite,
		} {
			s.atNewDoor().sendUnmarked(name + " b").expect(want)
		}
	})
}

func TestAWriteWithARequestIDNeedsNoMarkAndCountsOnceAtAnyDoor(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for range 3 {
			s.atNewDoor().sendUnmarked("ONCE 7 1 0 0 INCR b", "GET b").expect(":1", "$1", "1")
		}
	})
}

// The guard of earlier doors took such writes for resends.
func TestEqualFirstAttemptsAllRunWhateverBecameOfTheConnectionsBefore(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		_, door := s.door()
		sum := 0
		for _, library := range []string{"go-redis", "redis-py", "ioredis", "other"} {
			for _, adds := range []int{1, 1, 2000, 2000} {
				for _, c := range []*terminal{s.network.terminal(s.t, door), s.atNewDoor()} {
					c.named(library).send(slices.Repeat([]string{"INCR b"}, adds)...)
					for range adds {
						sum++
						c.expect(fmt.Sprint(":", sum, "\r"))
					}
					_ = c.sendSlowly([]string{"IN"}).Close()
				}
			}
		}
	})
}

func TestNoWriteRunsBehindAnUnsafeOneOfItsSlotThoughItsDoorIsReplaced(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		d := s.doors(DoorOptions{})
		c := d.terminal().sendUnmarked("SET b 1").expect(unsafeWrite)
		d.handOver()
		c.sendUnmarked("GET b", "ONCE 1 1 0 0 DEL b", "ONCE 1 2 0 0 INCR a").expect("$-1", perhapsEarlier+behindFailure[1:], ":1").expectEnd()
	})
}

func TestTheUserNoResendNeedsThePasswordIfThereIsOne(t *testing.T) {
	atServerAndDoor(t, ServerOptions{Password: "sesame"}, func(_ *testing.T, s entrance) {
		s.automatic.Store(true)
		c := s.connect().sendUnmarked("AUTH no-resend any", "INCR b").expect("-WRONGPASS", "-NOAUTH")
		c.sendUnmarked("AUTH sesame", "AUTH no-resend any", "INCR b").expect("+OK", "-WRONGPASS", unsafeWrite)
		c.sendUnmarked("AUTH no-resend sesame", "INCR b").expect("+OK", ":1")
		c.sendUnmarked("AUTH default sesame", "INCR b").expect("+OK", unsafeWrite)
	})
}

func TestTheUserNoResendAndAllowedWritesGoOnBehindAnErrorAsOnRedis(t *testing.T) {
	for greeting, o := range map[string]ServerOptions{"AUTH no-resend any": {}, "AUTH any": {AllowUnmarkedWrites: true}} {
		t.Run(greeting, func(t *testing.T) {
			withLateAnswers(t, o, func(_ *testing.T, s entrance) {
				s.automatic.Store(true)
				for _, level := range []uint32{LevelMSet, LevelBatch} {
					s.level.Store(level)
					c := s.connect().sendUnmarked(greeting, "SET b x", "INCR b", "SET b 1", "EXPIRE b 1", "INCR b", "FLUSHDB", "GET b")
					c.expect("+OK", "+OK", "-ERR value", "+OK", "-ERR unknown", ":2", "-ERR unknown", "$1", "2")
					time.Sleep(5 * time.Second)
					c.sendUnmarked("INCR b").expect(":3")
					c.send("SET b x", "INCR b", "SET b 1").expect("+OK", "-ERR value", behindFailure) // Marked commands keep their order.
				}
			})
		})
	}
}

func TestUnmarkedWritersAreListedForAnHourWhetherOrNotTheyAreAllowed(t *testing.T) {
	for _, allow := range []bool{false, true} {
		t.Run(fmt.Sprint("allowed ", allow), func(t *testing.T) {
			atServerAndDoor(t, ServerOptions{AllowUnmarkedWrites: allow}, func(t *testing.T, s entrance) {
				s.automatic.Store(true)
				s.connect().named("wrapped").send("INCR b").expect(":")
				s.connect().named("careful").sendUnmarked("ONCE 1 1 0 0 INCR b", "GET a", "AUTH no-resend any", "INCR b").expect(":", "$-1", "+OK", ":")
				for _, library := range []string{"go-redis(,go1.26)", "go-redis(,go1.25)", "<b>ü"} {
					s.connect().named(library).sendUnmarked("INCR b").expect("")
				}
				var got []string
				for _, w := range s.stats().UnmarkedWriters {
					got = append(got, w.Machine+" "+w.Library)
				}
				if want := []string{"127.0.0.1 _b__", "127.0.0.1 go-redis"}; !slices.Equal(got, want) {
					t.Errorf("it lists %q, want %q", got, want)
				}
				for i := range 100 {
					s.connect().named(fmt.Sprint("library", i)).sendUnmarked("INCR b").expect("")
				}
				many := len(s.stats().UnmarkedWriters)
				if time.Sleep(time.Hour + time.Second); many != 64 || len(s.stats().UnmarkedWriters) != 0 {
					t.Errorf("it listed %d, and an hour later %v", many, s.stats().UnmarkedWriters)
				}
			})
		})
	}
}

func TestALibraryThatIsKnownToResendCannotWriteAtADoorAsTheUserNoResend(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for library, want := range map[string]string{"go-redis(,go1.26)": unsafeWrite, "redis-py": unsafeWrite, "ioredis": unsafeWrite, "other": ":"} {
			s.atNewDoor().sendUnmarked("AUTH no-resend any").expect("+OK").named(library).sendUnmarked("INCR b", "GET a").expect(want, "$-1").send("INCR b").expect(":")
		}
	})
}
