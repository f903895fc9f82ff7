package raft

// LevelTime is the protocol level that adds replicated time: ClockRequest, ClockReply, and commands that carry a time.
const LevelTime = 3

// ClockRequest asks a host what its wall clock shows. It belongs to no group, and no Node sees it or its reply.
type ClockRequest struct {
	// AskedAt is the asker's monotonic clock. The reply repeats it, so that the asker can tell how old the reply may be.
	AskedAt uint64
}

// Pack makes m a MsgClock.
func (b ClockRequest) Pack(m *Message) { m.Type, m.Token = MsgClock, b.AskedAt }

// ClockRequest unpacks a MsgClock.
func (m *Message) ClockRequest() ClockRequest { return ClockRequest{AskedAt: m.Token} }

// ClockReply answers a ClockRequest.
type ClockReply struct {
	AskedAt, AskerBoot uint64
	// UnixNanos is what the sender's wall clock shows.
	UnixNanos int64
	// CarriedNanos is the last time that the sender has agreed on, plus its monotonic time since. It is 0 if the sender
	// carries no time, as version 0.1.0 never does.
	CarriedNanos int64
}

// Pack makes m a MsgClockReply.
func (b ClockReply) Pack(m *Message) {
	m.Type, m.Token, m.LogTerm, m.Index = MsgClockReply, b.AskedAt, b.AskerBoot, uint64(b.UnixNanos)
	m.Commit = uint64(b.CarriedNanos)
}

// ClockReply unpacks a MsgClockReply.
func (m *Message) ClockReply() ClockReply {
	return ClockReply{AskedAt: m.Token, AskerBoot: m.LogTerm, UnixNanos: int64(m.Index), CarriedNanos: int64(m.Commit)}
}
