package main

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The floor is a contender that shows the lowest possible cost: it does the least that five replicas must. The first
// process sends each write to the other four. All five checksum it and put it on the disk, and it counts once the first
// process and two others have it. A read is the same round without the disk. There are no groups, terms or frames.
//
// Each process works on one thread, sleeps when it is idle, and overwrites one file, bypassing the page cache. It makes
// raw system calls, since Go's scheduler would otherwise wake threads of its own.
const floorName = "floor"

func init() {
	register(contender{name: floorName, env: []string{"GODEBUG=asyncpreemptoff=1"}})
}

const (
	ringBytes  = 32 << 20
	blockBytes = 4096
	// batchesInFlight is how many batches the window holds at the peak.
	batchesInFlight = 4
)

type floor struct {
	options        nodeOptions
	file, listener int
	buffer         []byte // as long as the file, and aligned to a page
	offset         int    // where the next write goes in the file
	checksums      uint32
}

func startFloor(o nodeOptions) (*floor, error) {
	f := &floor{options: o}
	var mapErr, fileErr, err error
	f.buffer, mapErr = unix.Mmap(-1, 0, ringBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	f.file, fileErr = unix.Open(o.Dir, unix.O_TMPFILE|unix.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0o600)
	f.listener, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err := errors.Join(mapErr, fileErr, err); err != nil {
		return nil, err
	}
	_, _ = rand.Read(f.buffer)
	_, err = unix.Pwrite(f.file, f.buffer, 0)
	return f, errors.Join(err, unix.Bind(f.listener, f.sockaddr(o.ID)), unix.Listen(f.listener, hosts))
}

func (f *floor) sockaddr(id int) unix.Sockaddr {
	addr := netip.MustParseAddrPort(f.options.addr(id))
	return &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}
}

func (f *floor) leads(int) bool { return f.options.ID == 1 }

// The floor keeps no state, so it has no answer to check.
func (f *floor) read(int) (checksum, error) { return checksum{}, nil }
func (f *floor) ledgers() []ledger          { return make([]ledger, f.options.Groups+1) }

// run connects the processes anew for each load, which ends when the leader closes the connections.
func (f *floor) run(l load) outcome {
	if f.options.ID != 1 {
		leader, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		must(errors.Join(err, unix.Connect(leader, f.sockaddr(1)), sendAtOnce(leader)))
		defer unix.Close(leader)
		f.follow(l, leader)
		return outcome{Latency: newLatency().Export()}
	}
	var followers [hosts - 1]unix.PollFd
	for i := range followers {
		follower, _, err := unix.Accept(f.listener)
		must(errors.Join(err, sendAtOnce(follower)))
		followers[i] = unix.PollFd{Fd: int32(follower), Events: unix.POLLIN}
	}
	o := f.lead(l, &followers)
	for _, follower := range followers {
		must(unix.Shutdown(int(follower.Fd), unix.SHUT_WR))
		for transfer(unix.SYS_READ, int(follower.Fd), f.buffer[:blockBytes], 0) > 0 {
		}
		must(unix.Close(int(follower.Fd)))
	}
	return o
}

func (f *floor) follow(l load, leader int) {
	room, flags := f.buffer[:1<<20], 0
	if l.Window > 1 {
		room, flags = f.buffer[:l.Window/batchesInFlight*l.Bytes], unix.MSG_WAITALL
	}
	var answer [8]byte
	for total := 0; ; {
		n := transfer(unix.SYS_RECVFROM, leader, room, flags)
		if n == 0 {
			return
		}
		f.store(l, n)
		total += n
		binary.LittleEndian.PutUint64(answer[:], uint64(total/l.Bytes))
		transfer(unix.SYS_WRITE, leader, answer[:], 0)
	}
}

func (f *floor) lead(l load, followers *[hosts - 1]unix.PollFd) outcome {
	var (
		latency    = newLatency()
		dueAt      []time.Duration // of the writes under way, unless this is a peak
		next       time.Duration   // when the next write of a load with a rate is due
		sent, done int
		stored     [hosts - 1]int
		answers    [512]byte
	)
	start := time.Now()
	for now := time.Duration(0); now < l.For; now = time.Since(start) {
		count := 0
		switch {
		case l.Rate > 0:
			for ; next <= now && (count+1)*l.Bytes <= ringBytes; count++ {
				dueAt = append(dueAt, next)
				next += time.Duration(mathrand.ExpFloat64() / l.Rate * float64(time.Second))
			}
		case l.Window == 1 && sent == done:
			dueAt, count = append(dueAt, now), 1
		case sent-done < l.Window:
			count = l.Window / batchesInFlight
		}
		wait := time.Millisecond
		if count > 0 {
			for _, follower := range followers {
				for rest := f.buffer[:count*l.Bytes]; len(rest) > 0; {
					rest = rest[transfer(unix.SYS_WRITE, int(follower.Fd), rest, 0):]
				}
			}
			f.store(l, count*l.Bytes)
			if sent += count; l.Window > 1 {
				wait = 0
			}
		}
		if l.Rate > 0 {
			wait = max(0, next-time.Since(start))
		}
		timeout := unix.NsecToTimespec(wait.Nanoseconds())
		_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(followers)), hosts-1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		for i, follower := range followers {
			if errno == 0 && follower.Revents != 0 {
				n := transfer(unix.SYS_READ, int(follower.Fd), answers[:], 0)
				stored[i] = int(binary.LittleEndian.Uint64(answers[n-8:]))
			}
		}
		rising := stored
		slices.Sort(rising[:])
		committed := rising[len(rising)-hosts/2]
		if l.Window <= 1 {
			for _, due := range dueAt[:committed-done] {
				_ = latency.RecordValue((time.Since(start) - due).Microseconds())
			}
			dueAt = slices.Delete(dueAt, 0, committed-done)
		}
		done = committed
	}
	return outcome{Done: uint64(done), Latency: latency.Export()}
}

// store checksums each write at the start of the buffer, and makes them durable.
func (f *floor) store(l load, bytes int) {
	if l.Reads {
		return
	}
	for payload := range slices.Chunk(f.buffer[:bytes], l.Bytes) {
		f.checksums += crc32.Checksum(payload, castagnoli)
	}
	bytes = (bytes + blockBytes - 1) &^ (blockBytes - 1)
	if f.offset+bytes > ringBytes {
		f.offset = 0
	}
	f.offset += transfer(unix.SYS_PWRITE64, f.file, f.buffer[:bytes], f.offset)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// transfer makes a system call that takes a descriptor, a buffer and one more argument, and returns the bytes moved.
func transfer(call uintptr, fd int, buffer []byte, argument int) int {
	for {
		n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(argument), 0, 0)
		if errno == 0 {
			return int(n)
		} else if errno != unix.EINTR {
			must(errno)
		}
	}
}

func sendAtOnce(socket int) error {
	return unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
}

// must ends a cluster's process if err is not nil. The benchmark's main process then shows the end of that process's
// log.
func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}
