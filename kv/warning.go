package kv

import (
	"bytes"
	"encoding/binary"
	"hash/crc64"
	"net"
	"time"

	"github.com/afloat-raft/afloat"
)

// go-redis sends a pipeline that has timed out to whichever hosts it then takes for the leaders, each group's part to one of them.
// They must know of it by then. So a host whose replies have not arrived shortly before that timeout warns each group that the
// pipeline wrote to. The warning is a DEL of a key that does not exist, which changes nothing in any build. Each host
// that applies it expects that part again. See journal/bugs/service/service-22-a-pipeline-that-goes-to-another-host.md.

const (
	// warnAfter leaves a warning most of a second to commit.
	warnAfter = answerWithin + 250*time.Millisecond
	// warningPrefix begins the key. The part's digest follows, and then the time in seconds since 1970.
	warningPrefix = "afloat-late-"
	// warningLife lets clocks differ, and yet a warning means nothing when a log is applied again much later.
	warningLife = 5 * time.Minute
)

var (
	// warned belongs to the process, since a state machine knows no server. A digest includes its cluster.
	warned    repeats
	partTable = crc64.MakeTable(crc64.ECMA)
)

// part is what a batch has for one group.
type part struct {
	digest uint64
	writes bool
}

// joinPart reports whether r completes a part that its group has been warned of.
func (b *batch) joinPart(r *request) bool {
	s := r.conn.server
	t := s.options.Topology()
	if !t.usable() || r.slot == anySlot {
		return false
	}
	if b.parts == nil {
		b.parts = map[afloat.GroupID]part{}
	}
	group := t.Groups[t.IndexOf(r.slot)].ID
	p, begun := b.parts[group]
	if !begun {
		// Clients on other machines may send the same commands as ever.
		if p.digest = uint64(s.cluster()); r.conn.from != nil {
			p.digest = crc64.Update(p.digest, partTable, r.conn.from)
		}
	}
	b.parts[group] = part{crc64.Update(p.digest, partTable, r.command), p.writes || !r.read}
	return warned.expected(b.parts[group].digest)
}

// machineOf returns the IP address that a connection comes from, or nil.
func machineOf(socket net.Conn) net.IP {
	if tcp, ok := socket.(*net.TCPConn); ok {
		if addr, ok := tcp.RemoteAddr().(*net.TCPAddr); ok {
			return addr.IP.To16()
		}
	}
	return nil
}

// atRisk returns the batches that go-redis would send again, with writes that have run, if the link were too slow for their replies.
func (p *pipeline) atRisk() (risky []*batch) {
	b := p.batch
	all, replyBytes := []*batch{b}, b.replyBytes
	if b.head != nil && b.head.commands > 1 && b.began.Sub(b.head.began) < goRedisTimeout {
		all, replyBytes = append(all, b.head), replyBytes+b.head.replyBytes
	}
	for _, b := range all {
		if p.client == goRedis && b.wrote && replyBytes >= slowReplyBytes {
			risky = append(risky, b)
		}
	}
	return risky
}

// reviewReplies sends the warnings once it is time, and returns how soon that is.
func (p *pipeline) reviewReplies() time.Duration {
	b := p.batch
	if p.client != goRedis || b.commands < 2 && b.head == nil || b.judged {
		return never
	}
	if left := warnAfter - time.Since(b.began); left > 0 {
		return left
	}
	b.judged = true
	for _, b := range p.atRisk() {
		for group, part := range b.parts {
			if part.writes && p.undelivered() {
				go p.server.warn(group, part.digest)
			}
		}
	}
	return never
}

// undelivered reports whether some reply has not reached the client's machine.
func (c *conn) undelivered() bool {
	tcp, ok := c.socket.(*net.TCPConn)
	return c.writing.Load() || ok && unacknowledged(tcp)
}

// outwaitReplies keeps a stopping host, and so its replicas, until no warning can be needed any more. The kernel would send the replies without it.
func (c *conn) outwaitReplies() {
	p := &c.pipeline
	p.mu.Lock()
	risky, timeout := len(p.atRisk()) > 0, p.batch.began.Add(goRedisTimeout)
	p.mu.Unlock()
	for risky && c.server.leaving.Load() && time.Now().Before(timeout) && c.undelivered() {
		time.Sleep(busyPause)
	}
}

func (s *Server) warn(group afloat.GroupID, digest uint64) {
	key := binary.BigEndian.AppendUint64([]byte(warningPrefix), digest)
	key = binary.BigEndian.AppendUint64(key, uint64(time.Now().Unix()))
	s.replica(group).Submit(afloat.Request{Command: appendCommand(nil, opDel, key), Frees: true}, func(afloat.Result, error) {})
}

// heedWarning is given the first key of each DEL. It has no bearing on any state or result, so replicas may differ in it.
func heedWarning(key []byte) {
	if rest, ok := bytes.CutPrefix(key, []byte(warningPrefix)); ok && len(rest) == 16 {
		if sent := time.Unix(int64(binary.BigEndian.Uint64(rest[8:])), 0); time.Since(sent).Abs() < warningLife {
			warned.expect(binary.BigEndian.Uint64(rest))
		}
	}
}
