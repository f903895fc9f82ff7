package sim

import "time"

// processor limits how much work a process gets done. With the zero value, which the sweep uses, work takes no time and
// no queue is ever full.
type processor struct {
	// messageTime is how long it takes to send or to handle one message, and advanceTime to advance one replica. The next round begins only after that.
	messageTime, advanceTime time.Duration
	// A round handles roundMessages at most, as the event loop does. Messages beyond queuedMessages are lost, as on a full lane.
	roundMessages, queuedMessages int
}

// takeMessages returns how many of the waiting messages the next round handles.
func (p *process) takeMessages() int {
	if limit := p.world.roundMessages; limit > 0 {
		return min(limit, len(p.messages))
	}
	return len(p.messages)
}

// spend keeps the process busy for as long as it takes to handle so many messages, and to advance so many replicas.
func (p *process) spend(messages, advances int) {
	w := p.world
	took := time.Duration(messages)*w.messageTime + time.Duration(advances)*w.advanceTime
	p.busyUntil, p.used = max(p.busyUntil, w.now)+took, p.used+took
}

// dropOverflow loses the messages that a sender has just added beyond the queue's bound. As in the transport, only the sender is told.
func (p *process) dropOverflow(from *process) {
	if limit := p.world.queuedMessages; limit > 0 && len(p.messages) > limit {
		p.world.reach("queue overflows")
		p.messages = p.messages[:limit]
		from.peer(p.id).lanes[controlLane].lost = true
	}
}
