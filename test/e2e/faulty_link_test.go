package e2e

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// linkFault is a way in which a link breaks all its connections. Each first loses the replies for a moment, and resets the client's side.
type linkFault int

const (
	resetBothSides  linkFault = iota
	resetOnlyClient           // The door sees a close in good order, half a second later.
	deliverLate               // The last commands reach the door a second later, behind any resend.
)

// faultyLink is a proxy on loopback. Without TLS it names itself in the door's place, so that cluster clients stay on it.
type faultyLink struct {
	addr      string
	pairs     sync.Map // of *linkedPair
	downUntil atomic.Int64
}

type linkedPair struct {
	client, door     *net.TCPConn
	broken, detached atomic.Bool
	heldUntil        atomic.Int64
}

// linkTo listens on a port with as many digits as the door's.
func (s shell) linkTo(door, addr string) *faultyLink {
	listener, err := net.Listen("tcp", addr)
	s.check(err)
	l := &faultyLink{addr: addr}
	_, doorPort, _ := net.SplitHostPort(door)
	_, ownPort, _ := net.SplitHostPort(addr)
	s.Cleanup(func() {
		_ = listener.Close()
		l.inflict(resetBothSides, 0)
	})
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() {
				time.Sleep(time.Until(time.Unix(0, l.downUntil.Load())))
				server, err := net.Dial("tcp", door)
				if err != nil {
					resetSocket(client.(*net.TCPConn))
					return
				}
				p := &linkedPair{client: client.(*net.TCPConn), door: server.(*net.TCPConn)}
				l.pairs.Store(p, nil)
				defer l.pairs.Delete(p)
				go p.carryCommands()
				p.carryReplies([]byte("127.0.0.1\r\n:"+doorPort+"\r\n"), []byte("127.0.0.1\r\n:"+ownPort+"\r\n"))
			}()
		}
	}()
	return l
}

func resetSocket(c *net.TCPConn) { _, _ = c.SetLinger(0), c.Close() }

func (p *linkedPair) carryCommands() {
	defer p.door.Close()
	buffer := make([]byte, 64<<10)
	for n, err := p.client.Read(buffer); err == nil; n, err = p.client.Read(buffer) {
		time.Sleep(time.Until(time.Unix(0, p.heldUntil.Load())))
		_, _ = p.door.Write(buffer[:n])
	}
	if p.detached.Load() {
		time.Sleep(500 * time.Millisecond)
	}
}

func (p *linkedPair) carryReplies(doorsName, ownName []byte) {
	defer p.client.Close()
	buffer := make([]byte, 64<<10)
	for n, err := p.door.Read(buffer); err == nil; n, err = p.door.Read(buffer) {
		if !p.broken.Load() {
			_, _ = p.client.Write(bytes.ReplaceAll(buffer[:n], doorsName, ownName))
		}
	}
}

// inflict returns when the clients have been reset. New connections carry nothing for the time given.
func (l *faultyLink) inflict(fault linkFault, down time.Duration) {
	var hit []*linkedPair
	for key := range l.pairs.Range {
		if p := key.(*linkedPair); !p.broken.Swap(true) {
			if hit = append(hit, p); fault == deliverLate {
				p.heldUntil.Store(time.Now().Add(time.Second).UnixNano())
			}
		}
	}
	time.Sleep(100 * time.Millisecond) // the length of the fault, in which every caller sends
	l.downUntil.Store(time.Now().Add(down).UnixNano())
	for _, p := range hit {
		if p.detached.Store(fault != resetBothSides); fault == resetBothSides {
			resetSocket(p.door)
		}
		resetSocket(p.client)
	}
}
