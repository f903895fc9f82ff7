package main

// These stages take away a host's descriptors or its memory.

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// running returns those of a machine's processes that were started with a command: host, door or supervise.
func (r *run) running(h *host, command string) []int {
	return slices.DeleteFunc(r.processes(h), func(pid int) bool {
		line, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/cmdline")) // one that has ended has none
		words := strings.Split(string(line), "\x00")
		return len(words) < 2 || words[1] != command
	})
}

// process returns the id of the host's own process, and not of its supervisor or its proxy.
func (r *run) process(h *host) (pid int) {
	if persist(func() error {
		if pids := r.running(h, "host"); len(pids) > 0 {
			pid = slices.Max(pids)
			return nil
		}
		return os.ErrNotExist
	}) != nil {
		r.giveUp([]promise{pHeals}, "host %d has no process", h.id)
	}
	return pid
}

// resident is the memory of all of a machine's processes.
func (r *run) resident(h *host) (kib int64) {
	for _, pid := range r.processes(h) {
		kib += residentKiB(pid)
	}
	return kib
}

var residentLine = regexp.MustCompile(`VmRSS:\s*(\d+) kB`)

func residentKiB(pid int) int64 {
	status, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/status"))
	if m := residentLine.FindSubmatch(status); m != nil {
		return number(string(m[1]))
	}
	return 0 // it has died, which its log shows
}

// A stalling connection drops all that it is given after so many bytes.
type stalling struct {
	net.Conn
	left int
}

func (s *stalling) Write(p []byte) (int, error) {
	n := min(len(p), s.left)
	s.left -= n
	_, err := s.Conn.Write(p[:n])
	return len(p), err
}

// strangers has clients without a credential crowd a host's ports. The host has 4,096 descriptors, the kernel's default
// limit.
func strangers(r *run) {
	r.found(shape{groups: 2, size: 3, voters: 3, tls: true, openFiles: 4096, start: pick(r, "v1", "v2")})
	l := r.ordinaryLoad(1)
	crowd := func(h *host, port string, n int, begin func(net.Conn)) (leave func()) {
		r.count("crowd of strangers")
		conns := make([]net.Conn, n)
		each([]int{0, 1, 2, 3}, func(first int) {
			for i := first; i < n; i += 4 {
				if conn, err := net.DialTimeout("tcp", h.ip()+port, 20*time.Millisecond); err == nil {
					conn.SetDeadline(time.Now().Add(100 * time.Millisecond))
					conns[i] = conn
					begin(conn)
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
		return func() {
			for _, conn := range without(conns, nil) {
				conn.Close()
			}
		}
	}

	h := pick(r, r.hosts...)
	r.mark(fmt.Sprint("strangers leave handshakes unfinished at host ", h), pImpaired)
	const handshakes, mostKiB = 2500, 160 // what docs/reference/redis.md allows a connection
	huge := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &tls.Certificate{Certificate: [][]byte{make([]byte, 255<<10)}, PrivateKey: operatorTLS.Certificates[0].PrivateKey}, nil
	}}
	before := r.resident(h)
	leave := crowd(h, ":7001", handshakes, func(conn net.Conn) { tls.Client(&stalling{conn, 250 << 10}, huge).Handshake() })
	grown := r.resident(h) - before
	leave()
	r.note("%d unfinished handshakes took %d MiB", handshakes, grown>>10)
	r.expect(pStrangers, grown <= handshakes*mostKiB, "%d unfinished handshakes took %d KiB each", handshakes, grown/handshakes)
	r.heal(pStrangers)

	for _, port := range shuffled(r, ":7001", ":7101", ":7201") {
		h := pick(r, r.hosts...)
		s := r.mark(fmt.Sprintf("silent strangers at host %v%s", h, port), pImpaired)
		leave := crowd(h, port, 4500, func(net.Conn) {})
		c := l.newClient(l.groups[0], h, false, "")
		read := c.send(c.readLast(), h)
		c.close()
		c = l.newClient(l.groups[0], h, true, streamDoor)
		if c.door = true; read.Error == "" {
			read = c.send(c.readLast(), h)
		}
		c.close()
		err := h.get("report", new(any))
		r.expectInTime(pStrangers, interval{s.From, now()}, read.Error == "" && err == nil, "with strangers at port %s, a new client's read ended thus: %v; and an operator's: %v", port, read, err)
		r.churn(100) // so that the store needs new files
		leave()
		r.heal(pStrangers)
	}
}

// churn overwrites one key with so many MiB.
func (r *run) churn(mib int) {
	c := r.load.newClient(r.load.groups[0], r.leader(1), true, streamBallast)
	defer c.close()
	for range 4 * mib {
		c.deliver(c.identify(c.request(opSet, c.group.tag+"overwritten", c.noise(256<<10))))
	}
}

// noDescriptors refuses a follower every new descriptor while it takes enough writes to need new files. It is on
// Pebble, and still has its rollback mirror.
func noDescriptors(r *run) {
	r.found(shape{groups: 1, start: "v2"})
	r.ordinaryLoad(1)
	h := pick(r, without(r.hosts, r.leader(1))...)
	mirror := func() []string {
		names, _ := filepath.Glob(h.store() + "/flat-*")
		return names
	}
	pid, before := r.process(h), mirror()
	r.mark(fmt.Sprint("host ", h, " can open nothing"), pImpaired, pDescriptors)
	r.count("no descriptors")
	var usual unix.Rlimit
	must(unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &usual))
	must(unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil))
	r.churn(200)
	sleep(2)
	unix.Prlimit(pid, unix.RLIMIT_NOFILE, &usual, nil) // it may have died
	r.heal(pDescriptors)
	r.expect(pDescriptors, r.process(h) == pid, "host %d stopped when it had no descriptors", h.id)
	r.expect(pDescriptors, len(before) > 0 && slices.Equal(before, mirror()), "the mirror of host %d was %v, and is %v", h.id, before, mirror())
}
