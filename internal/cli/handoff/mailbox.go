package handoff

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"syscall"
)

// A supervisor of f88932a2 runs no door, and keeps the client port open across a planned restart instead. It gives every host both ends
// of a pair of Unix sockets. A host that is about to restart sends its listener into one, and the next host receives it from the other.
// A host that did not take the listener could not open its port.

// Env is set if the pair is descriptors 4 and 5.
const Env = "AFLOAT_HANDOFF"

const firstFD = 4

// Mailbox is the pair of sockets. A nil Mailbox is always empty, and drops what it is given.
type Mailbox struct{ in, out *os.File }

// Port is what one host leaves for the next.
type Port struct {
	// Addr is the address as it was configured, so that the next host can tell whether it still wants it.
	Addr     string
	Listener net.Listener
	// Note is whatever helps the next host to answer clients while it starts. It may be lost.
	Note []byte
}

// Inherited returns the mailbox that this process was given by its supervisor, or nil.
var Inherited = sync.OnceValue(func() *Mailbox {
	if os.Getenv(Env) == "" {
		return nil
	}
	return adopt(firstFD, firstFD+1)
})

func adopt(in, out int) *Mailbox {
	syscall.CloseOnExec(in)
	syscall.CloseOnExec(out)
	return &Mailbox{in: os.NewFile(uintptr(in), "handoff"), out: os.NewFile(uintptr(out), "handoff")}
}

// Leave keeps a port open for the next host. The caller still closes its own listener.
func (m *Mailbox) Leave(p Port) error {
	if m == nil {
		return nil
	}
	socket, ok := p.Listener.(syscall.Conn)
	if !ok {
		return errors.New("the listener is not a socket")
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	// The note may be too large for a datagram, so it travels as a file without a name.
	var extra []int
	if note, err := os.CreateTemp("", "afloat-handoff-"); err == nil {
		defer note.Close()
		_ = os.Remove(note.Name())
		if _, err := note.Write(p.Note); err == nil {
			extra = append(extra, int(note.Fd()))
		}
	}
	var sendErr error
	err = raw.Control(func(listener uintptr) {
		rights := syscall.UnixRights(append([]int{int(listener)}, extra...)...)
		sendErr = syscall.Sendmsg(int(m.in.Fd()), []byte(p.Addr), rights, nil, syscall.MSG_DONTWAIT)
	})
	return errors.Join(err, sendErr)
}

// Take returns the port that was left, if there is one. It never waits.
func (m *Mailbox) Take() (Port, bool) {
	if m == nil {
		return Port{}, false
	}
	addr, files := m.receive()
	for _, f := range files {
		defer f.Close()
	}
	if len(files) == 0 {
		return Port{}, false
	}
	listener, err := net.FileListener(files[0])
	if err != nil {
		return Port{}, false
	}
	p := Port{Addr: addr, Listener: listener}
	if len(files) > 1 {
		p.Note, _ = io.ReadAll(io.NewSectionReader(files[1], 0, math.MaxInt64))
	}
	return p, true
}

func (m *Mailbox) receive() (text string, files []*os.File) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	data, control := make([]byte, 1024), make([]byte, syscall.CmsgSpace(2*4))
	n, controlBytes, _, _, err := syscall.Recvmsg(int(m.out.Fd()), data, control, syscall.MSG_DONTWAIT)
	if err != nil {
		return "", nil
	}
	return string(data[:n]), filesIn(control[:controlBytes])
}
