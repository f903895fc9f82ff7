package kv

import (
	"io"
	"sync/atomic"
	"testing"
	"time"
)

// changingPasswords returns a value for the option Passwords, and a way to change what that returns.
func changingPasswords(first ...string) (get func() []string, set func(...string)) {
	var inForce atomic.Pointer[[]string]
	inForce.Store(&first)
	return func() []string { return *inForce.Load() }, func(now ...string) { inForce.Store(&now) }
}

func TestAWithdrawnPasswordLosesItsConnectionsAndNoOthers(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		passwords, set := changingPasswords("new", "old")
		d := s.doors(DoorOptions{Passwords: passwords, Hosts: ClientOptions{Patience: time.Hour}})
		idle, moved := d.terminal().send("AUTH old").expect("+OK"), d.terminal().send("AUTH old", "AUTH new").expect("+OK", "+OK")
		d.handOver()
		waiting := d.terminal().send("AUTH old", "AUTH guess").expect("+OK", "-WRONGPASS").send("INCR a")
		slow := s.next()
		set("new")
		d.terminal().send("AUTH old", "AUTH new").expect("-WRONGPASS", "+OK")
		idle.expectEnd()
		slow.answer(":1\r\n")
		waiting.expect(":1").expectEnd()
		moved.send("PING").expect("+PONG")

		set("")
		moved.expectEnd()
		d.terminal().send("PING", "*2\r\n$4\r\nAUTH\r\n$0\r\n").expect("-NOAUTH", "-WRONGPASS")
	})
}

func TestAClientCannotKeepAWithdrawnPasswordBySendingOn(t *testing.T) {
	for _, c := range []struct{ first, again string }{{"", "PING\r\n"}, {"PI", "NG\r\nPI"}, {"PING ", "x"}} {
		t.Run("", func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				passwords, set := changingPasswords("old")
				client := s.doors(DoorOptions{Passwords: passwords}).terminal().send("AUTH old").expect("+OK")
				set("new")
				began := time.Now()
				_, err := io.WriteString(client, c.first)
				for ; err == nil; time.Sleep(10 * time.Millisecond) {
					if _, err = io.WriteString(client, c.again); time.Since(began) > 10*time.Second {
						t.Fatalf("a client that sends %q again and again is still connected", c.again)
					}
				}
			})
		})
	}
}

func TestAClientFollowsARotationWhicheverSideLearnsOfItFirst(t *testing.T) {
	accepted, accept := changingPasswords("old")
	onFakeClock(t, ServerOptions{Passwords: accepted}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		known, know := changingPasswords("new", "old")
		client, sum := s.dial(ClientOptions{Passwords: known, Dial: s.network.dial}), int64(0)
		for _, step := range []func(){func() { accept("new", "old") }, func() { accept("new") }, func() { know("new") }} {
			step()
			for range 20 {
				sum++
				if got, err := client.IncrBy(t.Context(), "a", 1); got != sum || err != nil {
					t.Fatalf("got %d, %v, want %d", got, err, sum)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
}
