//go:build amd64 || arm64

package disk

import (
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const partnerStays = 50 * time.Millisecond

type partner struct {
	requests, results uintptr
	mu                sync.Mutex
	running           bool
}

func (p *partner) claim() {
	p.mu.Lock()
	if p.requests == 0 {
		a, _ := unix.Eventfd(0, unix.EFD_CLOEXEC)
		b, _ := unix.Eventfd(0, unix.EFD_CLOEXEC)
		p.requests, p.results = uintptr(a), uintptr(b)
	}
	if !p.running {
		p.running = true
		go p.run()
	}
}

func (p *partner) run() {
	for {
		p.serve()
		if p.mu.TryLock() {
			p.running = false
			p.mu.Unlock()
			return
		}
	}
}

//go:nosplit
//go:norace
//go:nocheckptr
func (p *partner) serve() {
	entersyscallblock()
	for {
		poll, limit := unix.PollFd{Fd: int32(p.requests), Events: unix.POLLIN}, unix.Timespec{Nsec: int64(partnerStays)}
		if n, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&limit)), 0, 0, 0); n != 1 {
			break
		}
		fd := pass(unix.SYS_READ, p.requests, 0)
		_, _, e := syscall.RawSyscall6(unix.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
		pass(unix.SYS_WRITE, p.results, uintptr(e))
	}
	exitsyscall()
}

//go:nosplit
//go:norace
//go:nocheckptr
func pass(call, fd, value uintptr) uintptr {
	value++
	for e := syscall.EINTR; e == syscall.EINTR; {
		_, _, e = syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&value)), 8, 0, 0, 0)
	}
	return value - 1
}

var thePartner partner
