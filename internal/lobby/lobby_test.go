package lobby

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// caller is a connection that has endless bytes to send.
type caller struct {
	net.Conn
	ip     net.IP
	closed atomic.Bool
	*Guest
}

func (c *caller) RemoteAddr() net.Addr       { return &net.TCPAddr{IP: c.ip} }
func (c *caller) Read(p []byte) (int, error) { return len(p), nil }

func (c *caller) Close() error {
	c.closed.Store(true)
	c.Leave()
	return nil
}

func enter(l *Lobby, ip string) *caller {
	c := &caller{ip: net.ParseIP(ip)}
	if c.Guest = l.Enter(c); c.Guest != nil {
		c.entered = time.Now().Add(time.Hour) // however slow the test, it has only just come
	}
	return c
}

func (c *caller) speak() *caller {
	_, _ = c.Meter(c).Read(make([]byte, 1))
	return c
}

func impatient(connections, descriptors int) *Lobby {
	l := newLobby(connections, descriptors)
	l.patience = 0
	return l
}

func TestConnectionsFitTheDescriptorsAndStrangersGetHalf(t *testing.T) {
	l := impatient(10_000, 100)
	var all []*caller
	for range 300 {
		all = append(all, enter(l, "10.0.0.1"))
	}
	for i, c := range all {
		if c.closed.Load() != (i < 250) {
			t.Fatalf("stranger %d: closed is %t", i, c.closed.Load())
		}
	}
	all = nil
	for range 100 {
		c := enter(l, "10.0.0.1")
		c.Admit()
		all = append(all, c)
	}
	if len(l.strangers) != 0 || enter(l, "10.0.0.1").Guest != nil {
		t.Fatalf("100 clients left room for more, or for %d strangers", len(l.strangers))
	}
	if all[0].Leave(); enter(l, "10.0.0.1").Guest == nil || all[1].closed.Load() {
		t.Fatal("the place that a client left was not given to the next")
	}
}

func TestAFloodDoesNotPushOutAClientThatDiffersFromIt(t *testing.T) {
	for name, flood := range map[string]func(l *Lobby, i int){
		"from another address": func(l *Lobby, _ int) { enter(l, "10.0.0.2").speak() },
		"from one IPv6 network": func(l *Lobby, i int) {
			enter(l, net.IP{0: 0x20, 1: 1, 15: byte(i)}.String()).speak()
		},
		"silent, from the same address": func(l *Lobby, _ int) { enter(l, "10.0.0.1") },
		"silent, from many":             func(l *Lobby, i int) { enter(l, net.IPv4(10, 1, 0, byte(i)).String()) },
	} {
		l := impatient(10, 1000)
		client := enter(l, "10.0.0.1").speak()
		for i := range 1000 {
			flood(l, i)
		}
		if client.closed.Load() {
			t.Errorf("a flood %s pushed it out", name)
		}
		client.entered = time.Now().Add(-2 * handshakeTime)
		if flood(l, 0); !client.closed.Load() {
			t.Errorf("in a flood %s, it stayed beyond its time", name)
		}
	}
}

func TestAFloodFromSeveralAddressesDoesNotPushOutAClientAtAnother(t *testing.T) {
	for _, addresses := range []int{2, 3, 50} {
		l := impatient(10_000, 10_000)
		client := enter(l, "10.0.0.1").speak()
		for i := range 3 * maxStrangers {
			enter(l, net.IPv4(10, 1, 0, byte(i%addresses)).String()).speak()
		}
		if client.closed.Load() {
			t.Errorf("a flood from %d addresses pushed it out", addresses)
		}
	}
}

func TestAFewConnectionsFromOneAddressAreNotTakenForTheFlood(t *testing.T) {
	l := impatient(10_000, 10_000)
	flood := func(from, to int) {
		for i := from; i < to; i++ {
			enter(l, net.IPv4(10, 1, byte(i>>8), byte(i)).String()).speak()
		}
	}
	flood(0, maxStrangers)
	lanes := []*caller{enter(l, "10.0.0.1").speak(), enter(l, "10.0.0.1").speak(), enter(l, "10.0.0.1").speak()}
	if flood(maxStrangers, maxStrangers+1000); lanes[0].closed.Load() {
		t.Error("it was pushed out before strangers who came earlier")
	}
}

func TestANewcomerIsNotTheOneToGoForBeingSilent(t *testing.T) {
	l := impatient(10, 1000)
	for range 10 {
		enter(l, "10.0.0.1").speak()
	}
	client := enter(l, "10.0.0.1")
	if enter(l, "10.0.0.1"); client.closed.Load() {
		t.Fatal("it had no time to speak")
	}
}

func TestACrowdThatIsBeingAdmittedWaitsForItsTurn(t *testing.T) {
	l := newLobby(10_000, 10_000)
	l.room = 4
	var admitting sync.WaitGroup
	for range 1000 {
		c := enter(l, "10.0.0.1")
		admitting.Go(func() {
			if c.Admit(); c.closed.Load() {
				t.Error("a client was pushed out")
			}
		})
	}
	admitting.Wait()
}

func TestOnlyAdmissionsRestoreTheLobbysPatience(t *testing.T) {
	l := impatient(10, 1000)
	for range 100 {
		enter(l, "10.0.0.1").Leave()
	}
	if l.patience != 0 {
		t.Fatalf("strangers have earned %v", l.patience)
	}
	if enter(l, "10.0.0.1").Admit(); l.patience != patiencePerAdmission {
		t.Fatalf("a client has earned %v", l.patience)
	}
}

func TestAStrangerCanSendOnlySoMuch(t *testing.T) {
	c := enter(impatient(10, 1000), "10.0.0.1")
	if n, err := io.Copy(io.Discard, c.Meter(c)); n != maxStrangerBytes || !errors.Is(err, errTooMuch) {
		t.Fatalf("it sent %d bytes: %v", n, err)
	}
	c.Admit()
	if _, err := io.CopyN(io.Discard, c.Meter(c), 10*maxStrangerBytes); err != nil {
		t.Fatal(err)
	}
}
