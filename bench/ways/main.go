//go:build linux

// Ways is a throwaway: it times ways to make a small batch durable in several files.
package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

type call [5]uintptr

//go:nosplit
func run(cs []call) {
	for i := range cs {
		c := &cs[i]
		if _, _, e := syscall.RawSyscall6(c[0], c[1], c[2], c[3], c[4], 0, 0); e != 0 && e != syscall.EINTR {
			syscall.RawSyscall(unix.SYS_EXIT_GROUP, uintptr(e), 0, 0)
		}
	}
}

//go:nosplit
func blocking(cs ...call) { entersyscallblock(); run(cs); exitsyscall() }

type helper struct {
	state uint32
	calls []call
}

var left int32
var one = uint64(1)
var efd int

//go:nosplit
func (h *helper) serve() {
	entersyscallblock()
	for {
		for atomic.LoadUint32(&h.state) == 0 {
			syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&h.state)), 128, 0, 0, 0, 0)
		}
		run(h.calls)
		atomic.StoreUint32(&h.state, 0)
		if atomic.AddInt32(&left, -1) == 0 {
			syscall.RawSyscall(unix.SYS_WRITE, uintptr(efd), uintptr(unsafe.Pointer(&one)), 8)
		}
	}
}
func (h *helper) start(cs ...call) {
	h.calls = cs
	atomic.StoreUint32(&h.state, 1)
	syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&h.state)), 129, 1, 0, 0, 0)
}

type iocb struct {
	data                uint64
	key, rw             uint32
	op, prio            uint16
	fd                  uint32
	buf, n, off, unused uint64
	flags, resfd        uint32
}

func system() (cpu, switches float64) {
	b, _ := os.ReadFile("/proc/stat")
	for _, l := range strings.Split(string(b), "\n") {
		if f := strings.Fields(l); len(f) > 1 && f[0] == "ctxt" {
			switches, _ = strconv.ParseFloat(f[1], 64)
		}
	}
	ps, _ := os.ReadDir("/proc")
	for _, p := range ps {
		if c, _ := os.ReadFile("/proc/" + p.Name() + "/comm"); strings.HasPrefix(string(c), "kworker") || strings.HasPrefix(string(c), "ksoft") {
			b, _ := os.ReadFile("/proc/" + p.Name() + "/schedstat")
			if f := strings.Fields(string(b)); len(f) > 0 {
				n, _ := strconv.ParseFloat(f[0], 64)
				cpu += n / 1000
			}
		}
	}
	return
}

func main() {
	way, dir := os.Args[1], os.Args[2]
	buf, _ := unix.Mmap(-1, 0, 4<<20, 3, unix.MAP_ANON|unix.MAP_PRIVATE)
	p := uintptr(unsafe.Pointer(&buf[0]))
	open := func(dir string, flags int) uintptr {
		f, _ := os.CreateTemp(dir, "ways")
		defer os.Remove(f.Name())
		d, _ := unix.Open(f.Name(), unix.O_RDWR|unix.O_DIRECT, 0)
		unix.Pwrite(d, buf, 0)
		unix.Fsync(d)
		fd, _ := unix.Open(f.Name(), unix.O_RDWR|flags, 0)
		unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM)
		if flags == 0 {
			for i := 0; i < 1<<20; i += 4096 {
				unix.Pwrite(fd, buf[:4096], int64(i))
			}
			unix.Fsync(fd)
		}
		return uintptr(fd)
	}
	log, cp, mark := open(dir, 0), open(dir, 0), open("/dev/shm", 0)
	dlog, dcp := open(dir, unix.O_DIRECT|unix.O_DSYNC), open(dir, unix.O_DIRECT|unix.O_DSYNC)
	efd, _ = unix.Eventfd(0, unix.EFD_NONBLOCK)
	ev, _ := os.NewFile(uintptr(efd), "").SyscallConn()
	tfd, _ := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	timer, _ := os.NewFile(uintptr(tfd), "").SyscallConn()
	var h [2]helper
	go h[0].serve()
	go h[1].serve()
	wait := func() { ev.Read(func(uintptr) bool { return atomic.LoadInt32(&left) == 0 }) }
	var ctx uintptr
	syscall.Syscall(unix.SYS_IO_SETUP, 8, uintptr(unsafe.Pointer(&ctx)), 0)
	cbs, ptrs, events := new([2]iocb), new([2]*iocb), new([8]uint64)
	keep = []any{cbs, ptrs, events}
	jobs, done := make(chan bool, 1), make(chan bool, 1)
	ordinary := func(c call) { syscall.Syscall6(c[0], c[1], c[2], c[3], c[4], 0, 0) }
	wcp, scp := call{unix.SYS_PWRITE64, cp, p, 330, 0}, call{unix.SYS_FDATASYNC, cp}
	direct := call{unix.SYS_PWRITE64, dcp, p, 4096, 0}
	go func() {
		for range jobs {
			ordinary(wcp)
			blocking(scp)
			done <- true
		}
	}()
	var off uintptr
	wmark := call{unix.SYS_PWRITE64, mark, p, 48, 0}
	batch := func() {
		off += 330
		w, s, m := call{unix.SYS_PWRITE64, log, p, 330, off}, call{unix.SYS_FDATASYNC, log}, call{unix.SYS_PWRITE64, log, p, 24, off + 330}
		begin := func(fd uintptr) call { return call{unix.SYS_SYNC_FILE_RANGE, fd, 0, 0, 2} }
		switch way {
		case "idle":
		case "floor":
			run([]call{{unix.SYS_PWRITE64, dlog, p, 4096, off &^ 4095}})
		case "today":
			jobs <- true
			ordinary(w)
			blocking(s)
			ordinary(m)
			<-done
			ordinary(wmark)
			return
		case "stretch":
			blocking(w, wcp, begin(log), begin(cp), s, scp, m)
		case "raw":
			run([]call{w, wcp, begin(log), begin(cp), s, scp, m})
		case "helper1":
			left = 1
			h[0].start(w, wcp, begin(log), begin(cp), s, scp, m)
			wait()
		case "helper1d":
			left = 1
			h[0].start(w, begin(log), direct, s, m)
			wait()
		case "helper1same":
			left = 1
			h[0].start(w, call{unix.SYS_PWRITE64, log, p, 330, 1<<20 - 4096}, s, m)
			wait()
		case "helper2":
			left = 2
			h[0].start(w, s, m)
			h[1].start(wcp, scp)
			wait()
		case "helper2d":
			left = 2
			h[0].start(w, s, m)
			h[1].start(direct)
			wait()
		case "aio", "aiosync":
			for i, fd := range []uintptr{dlog, dcp} {
				cbs[i] = iocb{op: 1, fd: uint32(fd), buf: uint64(p), n: 4096, off: uint64(off &^ 4095), flags: 1, resfd: uint32(efd)}
				if ptrs[i] = &cbs[i]; way == "aiosync" {
					cbs[i] = iocb{op: 3, fd: uint32([]uintptr{log, cp}[i]), flags: 1, resfd: uint32(efd)}
				}
			}
			if way == "aiosync" {
				run([]call{w, wcp})
			}
			run([]call{{unix.SYS_IO_SUBMIT, ctx, 2, uintptr(unsafe.Pointer(ptrs))}})
			got := uintptr(0)
			ev.Read(func(uintptr) bool {
				n, _, _ := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, ctx, 0, 2, uintptr(unsafe.Pointer(events)), 0, 0)
				got += n
				return got == 2
			})
		default:
			panic(way)
		}
		run([]call{wmark})
	}
	wake, finished := make(chan time.Time, 1), make(chan bool, 1)
	var took []time.Duration
	const n = 700
	go func() {
		for range n {
			at := <-wake
			batch()
			took = append(took, time.Since(at))
		}
		finished <- true
	}()
	var a, b syscall.Rusage
	k0, s0 := system()
	syscall.Getrusage(0, &a)
	for range n {
		set := false
		timer.Read(func(fd uintptr) bool {
			if set = !set; set {
				s := unix.ItimerSpec{Value: unix.NsecToTimespec(1200e3)}
				syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&s)), 0, 0, 0)
			}
			return !set
		})
		wake <- time.Now()
	}
	<-finished
	syscall.Getrusage(0, &b)
	k1, s1 := system()
	slices.Sort(took)
	fmt.Printf("%-11s p50 %d cpu %d+%.0f sw %.1f/%.1f\n", way, took[n/2].Microseconds(),
		(b.Utime.Nano()+b.Stime.Nano()-a.Utime.Nano()-a.Stime.Nano())/1000/n, (k1-k0)/n, float64(b.Nvcsw+b.Nivcsw-a.Nvcsw-a.Nivcsw)/n, (s1-s0)/n)
}

var keep []any
