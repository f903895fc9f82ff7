package main

import (
	"errors"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func resolve(address string) *unix.SockaddrInet4 {
	resolved, err := net.ResolveTCPAddr("tcp4", address)
	must(err)
	return &unix.SockaddrInet4{Addr: [4]byte(resolved.IP.To4()), Port: resolved.Port}
}

func newSocket() int {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	must(errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)))
	return fd
}

// listen returns a socket whose connections inherit TCP_NODELAY.
func listen(address string) int {
	fd := newSocket()
	must(errors.Join(unix.Bind(fd, resolve(address)), unix.Listen(fd, unix.SOMAXCONN)))
	return fd
}

func accept(listener int) int {
	fd, _, err := unix.Accept(listener)
	must(err)
	return fd
}

// dial tries until the peer has started.
func dial(address string) int {
	for ; ; time.Sleep(100 * time.Millisecond) {
		fd := newSocket()
		if unix.Connect(fd, resolve(address)) == nil {
			return fd
		}
		must(unix.Close(fd))
	}
}

// transfer makes a system call that takes a descriptor, a buffer and one more argument. It returns the bytes moved, or 0 after an error.
func transfer(call uintptr, fd int, buffer []byte, argument int) int {
	for {
		n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(argument), 0, 0)
		if errno != unix.EINTR {
			return max(int(n), 0)
		}
	}
}

// await sleeps until some of a poller's descriptors are ready, and returns their events.
func await(poller int, room []unix.EpollEvent) []unix.EpollEvent {
	const forever = ^uintptr(0)
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), forever, 0, 0)
	return room[:max(int(n), 0)]
}
