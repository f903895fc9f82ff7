package kv

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// shared is a socket that outlives the door's Close, as one does whose descriptor was passed to another process.
type shared struct {
	net.Conn
	moved atomic.Bool
}

func (s *shared) Close() error {
	if s.moved.Load() {
		return nil
	}
	return s.Conn.Close()
}

func (s *shared) SetReadDeadline(deadline time.Time) error {
	if s.moved.Load() {
		return nil
	}
	return s.Conn.SetReadDeadline(deadline)
}

// doors is a series of doors, of which each hands its connections to the next.
type doors struct {
	t       *testing.T
	network network
	options DoorOptions
	current *Door
	port    net.Listener
}

func newDoors(t *testing.T, n network, o DoorOptions) *doors {
	d := &doors{t: t, network: n, options: o, port: n.mustListen(t, "127.0.0.1:0")}
	t.Cleanup(func() { _ = d.port.Close() })
	d.current, _ = openDoor(t, n, o)
	return d
}

func (d *doors) terminal() *terminal {
	c := d.network.terminal(d.t, d.port.Addr().String())
	socket, err := d.port.Accept()
	if err != nil {
		d.t.Fatal(err)
	}
	d.current.ServeConn(&shared{Conn: socket})
	return c
}

// handOver starts the next door, and shuts the present one down.
func (d *doors) handOver() {
	d.t.Helper()
	next, _ := openDoor(d.t, d.network, d.options)
	ctx, cancel := context.WithTimeout(d.t.Context(), giveUpTime)
	defer cancel()
	err := d.current.HandOver(ctx, func(socket net.Conn, state []byte) error {
		socket.(*shared).moved.Store(true)
		return next.Adopt(&shared{Conn: socket.(*shared).Conn}, state)
	})
	if err = errors.Join(err, d.current.Shutdown(ctx)); err != nil {
		d.t.Error(err)
	}
	d.current = next
}

func (s *stage) doors(o DoorOptions) *doors {
	o.Hosts.Addrs = []string{s.topology.Hosts[1]}
	return newDoors(s.t.(*testing.T), s.network, o)
}

func TestAConnectionKeepsItsStateThroughAHandover(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		d := s.doors(DoorOptions{Password: "sesame"})
		stranger, inMulti := d.terminal().send("PING").expect("-NOAUTH"), d.terminal().send("AUTH sesame", "MULTI").expect("+OK", "+OK")
		resp3 := d.terminal().send("HELLO 3 AUTH default sesame").expect("%7").expect(slices.Repeat([]string{""}, 25)...)
		promised := d.terminal().send("AUTH no-resend sesame").expect("+OK")
		d.handOver()
		promised.sendUnmarked("INCR a").expect(":1")
		stranger.send("GET b", "AUTH sesame").expect("-NOAUTH", "+OK")
		inMulti.send("INCR b", "EXEC").expect("-ERR transactions", "-EXECABORT")
		resp3.send("GET b").expect("_")
	})
}

func TestAConnectionMustShowThePasswordAgainIfItsNextDoorHasAnother(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for old, want := range map[string]string{"": "-NOAUTH", "barley": "-NOAUTH", "sesame": "$-1"} {
			d := s.doors(DoorOptions{Password: old})
			c := d.terminal().send("AUTH " + cmp.Or(old, "any")).expect("+OK")
			d.options.Password = "sesame"
			d.handOver()
			c.send("GET b", "AUTH sesame", "GET b").expect(want, "+OK", "$-1")
		}
	})
}

func TestAConnectionThatComesWithoutAPasswordsDigestMustAuthenticate(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		d := s.doors(DoorOptions{Password: "sesame"})
		c := s.network.terminal(t, d.port.Addr().String())
		socket, _ := d.port.Accept()
		if err := d.current.Adopt(socket, []byte(`{"Authenticated":true,"Strikes":0,"RESP3":false,"InMulti":false,"Library":"ioredis","Unread":null}`)); err != nil {
			t.Fatal(err)
		}
		c.send("GET b").expect("-NOAUTH")
	})
}

// Doors of different builds exchange these bytes.
func TestTheStateOfAConnectionKeepsItsGoldenBytes(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const golden = `{"Authenticated":true,"Strikes":0,"RESP3":false,"InMulti":false,"Library":"ioredis","Password":"47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=","Unread":null}`
		d := s.doors(DoorOptions{})
		d.terminal().named("ioredis")
		var got string
		if err := d.current.HandOver(t.Context(), func(_ net.Conn, state []byte) error { got = string(state); return nil }); got != golden || err != nil {
			t.Errorf("the state is %s, %v", got, err)
		}
	})
}

func TestAHandoverWaitsForRepliesAndForTheRestOfACommand(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		d := s.doors(DoorOptions{Hosts: ClientOptions{Patience: time.Hour}}) // The stage would run a second attempt too.
		waiting := d.terminal().send("INCR a")
		slow := s.next()
		failed := s.failPipeline(d.terminal()).expect("-DISKFULL", behindFailure)
		halfway := d.terminal().sendSlowly([]string{"INcR"})
		var handover sync.WaitGroup
		handover.Go(d.handOver)
		time.Sleep(200 * time.Millisecond)
		failed.sendOn("SET b 3").expect(behindFailure)
		halfway.send(" c", "INCR c")
		slow.answer(":7\r\n")
		handover.Wait()
		waiting.expect(":7").send("INCR d").expect(":1")
		halfway.expect(":1", ":2")
		failed.sendOn("SET b 4").expect(behindFailure).send("SET b 4").expect("+OK")
	})
}

func TestAStreamOfCommandsRunsOnceAndInOrderThroughHandovers(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const adds = 50_000
		s.slowDown()
		s.level.Store(LevelBatch)
		d := s.doors(DoorOptions{})
		c := d.terminal()
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() { // Its writes seldom end where a command does.
			for piece := range slices.Chunk(bytes.Repeat([]byte("INcR b\r\n"), adds), 301) {
				_, _ = c.Write(piece)
				time.Sleep(5 * time.Millisecond)
			}
		})
		others.Go(func() {
			for range 10 {
				time.Sleep(300 * time.Millisecond)
				d.handOver()
			}
		})
		for sum := range adds {
			c.expect(fmt.Sprint(":", sum+1, "\r"))
		}
		if others.Wait(); d.current.Stats().Writes == 0 {
			t.Error("the stream had ended before the last handover")
		}
	})
}

func TestADoorServesOnIfItsSuccessorTakesNothing(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		d := s.doors(DoorOptions{})
		c := d.terminal().send("INCR b").expect(":1")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := d.current.HandOver(ctx, func(net.Conn, []byte) error { return net.ErrClosed }); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("HandOver returned %v", err)
		}
		c.send("INCR b").expect(":2")
	})
}

func TestAConnectionUnderTLSStaysWithItsDoorUntilItsClientClosesIt(t *testing.T) {
	t.Parallel()
	host, guest, _ := credentials(t, "")
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	d := s.doors(DoorOptions{TLS: host.OpenServerConfig()})
	secure, old := tls.Client(d.terminal().Conn, guest.ClientConfig()), d.current
	c := (terminalOn(t, secure)).send("INCR b").expect(":1")
	var handover sync.WaitGroup
	handover.Go(d.handOver)
	for sum := range 100 {
		c.send("INCR b").expect(fmt.Sprint(":", sum+2, "\r"))
	}
	_ = c.Close()
	if handover.Wait(); old.Stats().Writes != 101 || d.current.Stats().Accepted != 0 {
		t.Errorf("the old door has %+v, and the new one %+v", old.Stats(), d.current.Stats())
	}
}

// If the connection ended, its client would send the head again, which has run.
func TestTheRestOfAPipelineIsAnsweredThoughThePasswordChangesWithinIt(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		d := s.doors(DoorOptions{Password: "barley"})
		c := d.terminal().send("AUTH barley", "INCR a").expect("+OK", ":1")
		d.options.Password = "sesame"
		d.handOver()
		c.send(slices.Repeat([]string{"INCR a"}, 100)...).expect(slices.Repeat([]string{"-NOAUTH"}, 100)...)
		c.send(slices.Repeat([]string{"AUTH guess"}, 100)...).expect(slices.Repeat([]string{"-WRONGPASS"}, 16)...).expectEnd()
	})
}

// peerless is a socket whose descriptor has come from another process after a reset.
type peerless struct{ net.Conn }

func (peerless) RemoteAddr() net.Addr { return nil }

func TestAConnectionThatWasResetOnItsWayFromAnotherProcessCrashesNobody(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		marked, _ := net.Pipe()
		s.servers[1].ServeConn(peerless{marked})

		unknown, _ := net.Pipe()
		door, _ := s.door()
		_ = door.Adopt(peerless{unknown}, []byte(`{"Authenticated":true}`))
		s.terminal(1).send("INCR a").expect(":1")
	})
}
