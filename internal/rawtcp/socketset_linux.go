package rawtcp

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const canPoll = true

// socketSet is an epoll instance, for which a goroutine waits in Go's own poller.
type socketSet struct {
	fd   int
	file *os.File
}

func newSocketSet() (*socketSet, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil { // Go polls only such a file.
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &socketSet{fd, os.NewFile(uintptr(fd), "epoll")}, nil
}

// add has the socket reported whenever bytes arrive, and at once if it has some.
func (s *socketSet) add(socket syscall.RawConn, id uint32) error {
	return s.control(socket, unix.EPOLL_CTL_ADD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(id)})
}

// remove fails only for a socket that is closed, and so has left the set by itself.
func (s *socketSet) remove(socket syscall.RawConn) { _ = s.control(socket, unix.EPOLL_CTL_DEL, nil) }

func (s *socketSet) control(socket syscall.RawConn, operation int, event *unix.EpollEvent) (err error) {
	closed := socket.Control(func(fd uintptr) { err = unix.EpollCtl(s.fd, operation, int(fd), event) })
	return errors.Join(closed, err)
}

// watch calls sweep with the sockets that have become readable, until the set is closed.
// It is all one Read, since each new one would forget an event that Go has already seen.
func (s *socketSet) watch(sweep func([]readiness)) {
	var events [64]unix.EpollEvent
	var ready [len(events)]readiness
	raw, _ := s.file.SyscallConn() // That fails only for a nil file.
	_ = raw.Read(func(fd uintptr) (done bool) {
		for n := len(events); n == len(events); {
			// With no timeout the call cannot block, and so cannot be interrupted.
			count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0) //nolint:gosec // a system call takes a pointer
			if errno != 0 {
				panic(os.NewSyscallError("epoll_pwait", errno))
			}
			n = int(count)
			for i, e := range events[:n] {
				ready[i] = readiness{id: uint32(e.Fd), hungUp: e.Events&^unix.EPOLLIN != 0}
			}
			if n > 0 {
				sweep(ready[:n])
			}
		}
		return false
	})
}

func (s *socketSet) close() { _ = s.file.Close() }
