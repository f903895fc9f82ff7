package kv

import "time"

// go-redis cannot see that a pooled TLS connection has closed, and spends one of a pipeline's four attempts on each. But it
// drops a connection on which a byte follows the last reply. So a stopping host has it drop each one that it uses, and
// at first redirects only on new ones, which show that a pool is empty. See journal/service-15-closed-tls-connections.md.

// shedTime is how long the redirects are put off at most.
const shedTime = 500 * time.Millisecond

// sheds reports whether the connection ends behind the latest batch. That must be too short to be part of a longer pipeline.
func (p *pipeline) sheds() bool {
	s, b := p.server, p.batch
	return p.client == goRedis && s.options.TLS != nil && s.leftAt.Load() != 0 && b.commands > 0 && b.bytes < fullPacketBytes && b.head == nil
}

// staysToShed reports whether r is served, so that its client comes back with the next connection of its pool.
func (p *pipeline) staysToShed(r *request) bool {
	left := time.Duration(p.server.leftAt.Load())
	return p.sheds() && r.conn.accepted.Sub(epoch) < left && time.Since(epoch) < left+shedTime
}

// shed reports whether the writer has taken the connection's last reply. If so, no later command is run or answered.
// A client that misses the extra byte thus reads only the end of the connection, and can safely send its next pipeline again.
func (p *pipeline) shed() bool {
	if p.server.leftAt.Load() == 0 {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wasShed || !p.sheds() || p.batch.gathering || p.input.midCommand || len(p.replies) > 0 || p.heldBytes != p.unsentBytes {
		return false
	}
	p.wasShed = true
	p.server.lastShed.Store(int64(time.Since(epoch)))
	return true
}
