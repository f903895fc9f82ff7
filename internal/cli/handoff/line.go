// Package handoff passes sockets between the processes of one user, over Unix sockets.
//
// A socket that is passed stays open, and its peer notices nothing. The sender closes its own descriptor afterwards.
package handoff

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// A message begins with its kind, and the length of its body in four bytes.
	headerBytes = 5
	// maxBodyBytes limits a message's body. It is more than the proxy buffers for one connection.
	maxBodyBytes = 256 << 20
)

// Kind says what a message means. The users of a [Line] choose the values.
type Kind byte

// Line is a Unix socket between two processes. Each message on it can carry one socket.
// Any number of goroutines may send, and one may receive.
type Line struct {
	conn    *net.UnixConn
	sending sync.Mutex
}

// Message is what [Line.Receive] returns.
type Message struct {
	Kind Kind
	Body []byte
	// Socket is nil if none was sent, or if this process has too many open files. The receiver closes it.
	Socket *os.File
}

// Pair returns the two ends of a new Unix stream socket.
func Pair() (ours *net.UnixConn, theirs *os.File, err error) {
	syscall.ForkLock.RLock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fds[0])
		syscall.CloseOnExec(fds[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, fmt.Errorf("make a pair of sockets: %w", err)
	}
	theirs = os.NewFile(uintptr(fds[1]), "pair")
	if ours, err = Open[*net.UnixConn](os.NewFile(uintptr(fds[0]), "pair"), net.FileConn); err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return ours, theirs, nil
}

// Open turns a file into a connection or a listener of type T, with [net.FileConn] or [net.FileListener]. It closes the file.
func Open[T, S io.Closer](file *os.File, open func(*os.File) (S, error)) (socket T, err error) {
	if file == nil {
		return socket, errors.New("no socket arrived; the process may have too many open files")
	}
	defer file.Close()
	opened, err := open(file)
	if err != nil {
		return socket, err
	}
	socket, ok := io.Closer(opened).(T)
	if !ok {
		return socket, errors.Join(fmt.Errorf("the socket is a %T, and not a %T", opened, socket), opened.Close())
	}
	return socket, nil
}

// NewLine returns a Line that owns conn.
func NewLine(conn *net.UnixConn) *Line { return &Line{conn: conn} }

// Close ends the line. Sockets that were sent and not yet received can still be received at the other end.
func (l *Line) Close() error { return l.conn.Close() }

// SetReadDeadline bounds calls of Receive.
func (l *Line) SetReadDeadline(t time.Time) error { return l.conn.SetReadDeadline(t) }

// Send sends a message with a duplicate of socket, which may be nil. It waits at most patience for room in the buffer.
// After an error, the other end receives neither the message nor the socket.
func (l *Line) Send(kind Kind, body []byte, socket syscall.Conn, patience time.Duration) error {
	if socket == nil {
		return l.send(kind, body, nil, patience)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var sendErr error
	err = raw.Control(func(fd uintptr) { sendErr = l.send(kind, body, syscall.UnixRights(int(fd)), patience) })
	return errors.Join(err, sendErr)
}

func (l *Line) send(kind Kind, body, rights []byte, patience time.Duration) error {
	if len(body) > maxBodyBytes {
		return fmt.Errorf("a message of %d bytes is too large", len(body))
	}
	message := append(binary.BigEndian.AppendUint32([]byte{byte(kind)}, uint32(len(body))), body...)
	deadline := time.Now().Add(patience) // the wait for the lock counts too
	l.sending.Lock()
	defer l.sending.Unlock()
	if err := l.conn.SetWriteDeadline(deadline); err != nil {
		return err
	}
	n, _, err := l.conn.WriteMsgUnix(message, rights, nil)
	if err != nil || n == len(message) {
		return err
	}
	if _, err := l.conn.Write(message[n:]); err != nil {
		return errors.Join(err, l.Close()) // the stream is unusable after a partial message
	}
	return nil
}

// Receive waits for the next message. After an error the line can only be closed.
func (l *Line) Receive() (m Message, err error) {
	header, control := make([]byte, headerBytes), make([]byte, syscall.CmsgSpace(4))
	n, controlBytes, _, _, err := l.conn.ReadMsgUnix(header, control)
	if err != nil {
		return m, err
	}
	if files := filesIn(control[:controlBytes]); len(files) > 0 {
		m.Socket = files[0]
	}
	if _, err = io.ReadFull(l.conn, header[n:]); err == nil {
		m.Kind, m.Body = Kind(header[0]), make([]byte, min(binary.BigEndian.Uint32(header[1:]), maxBodyBytes))
		_, err = io.ReadFull(l.conn, m.Body)
	}
	if err != nil {
		_ = m.Socket.Close() // a nil file only returns an error
		return Message{}, err
	}
	return m, nil
}

// filesIn returns the descriptors that came with a message.
func filesIn(control []byte) (files []*os.File) {
	messages, _ := syscall.ParseSocketControlMessage(control)
	for _, message := range messages {
		fds, _ := syscall.ParseUnixRights(&message)
		for _, fd := range fds {
			syscall.CloseOnExec(fd)
			files = append(files, os.NewFile(uintptr(fd), "handoff"))
		}
	}
	return files
}
