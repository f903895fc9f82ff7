package main

import (
	"encoding/binary"
	"errors"
	"log"
	"slices"
	"time"

	"github.com/tidwall/redcon"
	"golang.org/x/sys/unix"
)

const (
	// logBytes is the size of the log file, which is overwritten as a ring so that no sync has to allocate a block.
	logBytes = 4 << 20
	// A frame's header has the number of its batch, that of the last batch that its sender has synced, and the length of its writes.
	headerBytes = 24
	readBytes   = 64 << 10
)

type connection struct {
	fd      int // -1 once it is closed
	in, out []byte
	isPeer  bool
	// owed is the peer's last batch that has not been acknowledged, or 0. acknowledged is our last one that the peer has synced.
	owed, acknowledged uint64
}

// heldReply is a reply to a client that is held until its batch is committed.
type heldReply struct {
	to    *connection
	batch uint64
	text  []byte
}

type host struct {
	service
	tick               time.Duration
	poller, timer, log int
	connections        map[int]*connection
	peers              []*connection

	sent     uint64 // the number of the last batch
	next     []byte // the writes of the next batch
	armed    bool   // a request waits for the next tick
	unsynced []byte
	offset   int // where the next write goes in the log
	held     []heldReply
}

func newHost(s service, dir string, tick time.Duration) *host {
	h := &host{service: s, tick: tick, connections: map[int]*connection{}}
	var errs [3]error
	h.poller, errs[0] = unix.EpollCreate1(0)
	h.timer, errs[1] = unix.TimerfdCreate(unix.CLOCK_REALTIME, 0)
	h.log, errs[2] = unix.Open(dir, unix.O_TMPFILE|unix.O_RDWR|unix.O_DSYNC, 0o600)
	must(errors.Join(errs[:]...))
	// One large write would give the page cache large folios, and each sync would then write a whole one.
	page := make([]byte, 4096)
	for at := 0; at < logBytes; at += len(page) {
		h.write(page, at)
	}
	return h
}

func (h *host) watch(fd int) {
	must(unix.EpollCtl(h.poller, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

func (h *host) add(c *connection) *connection {
	h.watch(c.fd)
	h.connections[c.fd] = c
	return c
}

func (h *host) addPeer(fd int) { h.peers = append(h.peers, h.add(&connection{fd: fd, isPeer: true})) }

func (h *host) serve(listener int) {
	h.watch(listener)
	h.watch(h.timer)
	events, expirations := make([]unix.EpollEvent, 64), make([]byte, 8)
	for {
		ticked := false
		for _, event := range await(h.poller, events) {
			switch fd := int(event.Fd); fd {
			case listener:
				h.add(&connection{fd: accept(listener)})
			case h.timer:
				ticked = transfer(unix.SYS_READ, fd, expirations, 0) > 0
			default:
				h.receive(h.connections[fd])
			}
		}
		h.answer()
		if ticked {
			h.sendBatch()
		}
		h.syncAndAcknowledge()
	}
}

func (h *host) receive(c *connection) {
	c.in = slices.Grow(c.in, readBytes)
	n := transfer(unix.SYS_READ, c.fd, c.in[len(c.in):cap(c.in)], 0)
	if n == 0 {
		delete(h.connections, c.fd)
		must(unix.Close(c.fd))
		c.fd = -1
		return
	}
	take, rest := h.takeCommand, c.in[:len(c.in)+n]
	if c.isPeer {
		take = h.takeFrame
	}
	for used := take(c, rest); used > 0; used = take(c, rest) {
		rest = rest[used:]
	}
	c.in = append(c.in[:0], rest...)
}

// takeCommand runs the first command of the input, if that is whole, and returns its length.
func (h *host) takeCommand(c *connection, input []byte) int {
	whole, words, _, rest, err := redcon.ReadNextCommand(input, nil)
	if must(err); !whole {
		return 0
	}
	command := input[:len(input)-len(rest)]
	if len(words) == 0 {
		return len(command)
	}
	reply, write := h.run(words, h.sent+1)
	if write {
		h.next = append(h.next, command...)
	}
	h.held = append(h.held, heldReply{to: c, batch: h.sent + 1, text: reply})
	if !h.armed {
		at := unix.ItimerSpec{Value: unix.NsecToTimespec(time.Now().Truncate(h.tick).Add(h.tick).UnixNano())}
		must(unix.TimerfdSettime(h.timer, unix.TFD_TIMER_ABSTIME, &at, nil))
		h.armed = true
	}
	return len(command)
}

// takeFrame takes the first frame of the input, if that is whole, and returns its length.
func (h *host) takeFrame(peer *connection, input []byte) int {
	if len(input) < headerBytes {
		return 0
	}
	word := binary.LittleEndian.Uint64
	end := headerBytes + int(word(input[16:]))
	if len(input) < end {
		return 0
	}
	peer.owed, peer.acknowledged = max(peer.owed, word(input)), max(peer.acknowledged, word(input[8:]))
	h.unsynced = append(h.unsynced, input[headerBytes:end]...)
	return end
}

// answer sends the replies whose batch two followers have synced. That makes a majority, since the leader syncs each
// batch in the turn of the loop that sends it.
func (h *host) answer() {
	var synced [cellSize - 1]uint64
	for i, peer := range h.peers {
		synced[i] = peer.acknowledged
	}
	slices.Sort(synced[:])
	committed, due := synced[len(synced)-cellSize/2], 0
	for ; due < len(h.held) && h.held[due].batch <= committed; due++ {
		h.held[due].to.out = append(h.held[due].to.out, h.held[due].text...)
	}
	for _, reply := range h.held[:due] {
		reply.to.flush()
	}
	h.held = slices.Delete(h.held, 0, due)
}

func (h *host) sendBatch() {
	h.sent++
	for _, peer := range h.peers {
		peer.sendFrame(h.sent, 0, h.next)
	}
	h.unsynced = append(h.unsynced, h.next...)
	h.next, h.armed = h.next[:0], false
}

func (h *host) syncAndAcknowledge() {
	if len(h.unsynced) > 0 {
		if h.offset+len(h.unsynced) > logBytes {
			h.offset = 0
		}
		h.write(h.unsynced, h.offset)
		h.offset, h.unsynced = h.offset+len(h.unsynced), h.unsynced[:0]
	}
	for _, peer := range h.peers {
		if peer.owed > 0 {
			peer.sendFrame(0, peer.owed, nil)
			peer.owed = 0
		}
	}
}

// write returns once the bytes are durable.
func (h *host) write(bytes []byte, offset int) {
	if transfer(unix.SYS_PWRITE64, h.log, bytes, offset) != len(bytes) {
		log.Fatal("the log cannot be written")
	}
}

func (c *connection) sendFrame(batch, synced uint64, writes []byte) {
	for _, word := range [...]uint64{batch, synced, uint64(len(writes))} {
		c.out = binary.LittleEndian.AppendUint64(c.out, word)
	}
	c.out = append(c.out, writes...)
	c.flush()
}

// flush writes the connection's pending output. It drops what a broken connection does not take.
func (c *connection) flush() {
	for rest, n := c.out, 1; len(rest) > 0 && n > 0; rest = rest[n:] {
		n = transfer(unix.SYS_WRITE, c.fd, rest, 0)
	}
	c.out = c.out[:0]
}
