package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// servesSoon reports the last reply that a client gets which sends a small command again and again, for a few seconds.
func servesSoon(s entrance, command string) (last string, served bool) {
	c := s.connect()
	for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
		if last, _ = c.send(command).in.ReadString('\n'); !strings.HasPrefix(last, "-") {
			return last, true
		}
	}
	return last, false
}

// A few hundred clients stall behind the header of a value. They have sent some 10 KiB in all, and announced the whole budget.
func TestHalfSentCommandsDoNotStarveOtherClients(t *testing.T) {
	atServerAndDoor(t, ServerOptions{}, func(t *testing.T, s entrance) {
		s.automatic.Store(true)
		budget := s.servers[1].options.MaxBufferedBytes
		for range budget / MaxValueBytes {
			// With its overhead, each of these counts for exactly 1 MiB.
			s.connect().send("*3", "$3", "SET", "$1", "b", fmt.Sprint("$", MaxValueBytes-32))
		}
		time.Sleep(500 * time.Millisecond) // for the server to read them
		if reply, served := servesSoon(s, "SET a 1"); !served {
			t.Fatalf("for three seconds a small write got only %q", reply)
		}
	})
}

// Five clients ask for large values, and do not read them. Each may hold a quarter of the budget. One
// that reads a single reply every 30 s is never dropped.
func TestClientsThatDoNotReadDoNotStarveOtherClients(t *testing.T) {
	atServerAndDoor(t, ServerOptions{}, func(t *testing.T, s entrance) {
		s.automatic.Store(true)
		s.machine.table.set([]byte("b"), bytes.Repeat([]byte("x"), MaxValueBytes))
		s.machine.table.set([]byte("c"), bytes.Repeat([]byte("x"), 1000))
		for range 5 {
			s.connect().send(slices.Repeat([]string{"GET b"}, 100)...)
			time.Sleep(300 * time.Millisecond) // for the server to answer them
		}
		if reply, served := servesSoon(s, "GET b"); !served {
			t.Errorf("for three seconds a read of that value got only %q", reply)
		}
		s.connect().send(slices.Repeat([]string{"GET c"}, 20_000)...)
		time.Sleep(500 * time.Millisecond)
		if reply, served := servesSoon(s, "SET a 1"); !served {
			t.Errorf("for three seconds a small write got only %q", reply)
		}
	})
}

func TestAValueThatWasOnlyAnnouncedTakesLittleOfTheBudget(t *testing.T) {
	atServerAndDoor(t, ServerOptions{}, func(t *testing.T, s entrance) {
		s.connect().send("*3", "$3", "SET", "$1", "b", fmt.Sprint("$", MaxValueBytes))
		eventually(t, "the header was read", func() bool { return s.stats().BufferedBytes > 0 })
		if held := s.stats().BufferedBytes; held > 2*resp.SmallBytes {
			t.Errorf("it holds %d bytes", held)
		}
	})
}

// Each sends all of a value but its end. Their sizes fall, so that they take every byte that they are given.
func TestClientsThatStallInLargeCommandsLeaveRoomForSmallOnes(t *testing.T) {
	atServerAndDoor(t, ServerOptions{MaxBufferedBytes: 4 << 20}, func(t *testing.T, s entrance) {
		s.automatic.Store(true)
		for size := MaxValueBytes; size >= resp.SmallBytes; size /= 2 {
			for range 5 {
				c := s.connect().send("*3", "$3", "SET", "$1", "b", fmt.Sprint("$", size))
				_, _ = c.Write(make([]byte, size))
			}
		}
		eventually(t, "they hold most of the budget", func() bool { return s.stats().BufferedBytes > 3<<20 })
		for range 100 {
			s.connect().send("SET a " + strings.Repeat("x", resp.SmallBytes-400)).expect("+OK")
		}
	})
}
