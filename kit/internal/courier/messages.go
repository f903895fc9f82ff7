package courier

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

const (
	// laneBytes is the size at which the queue of messages from one group to another (a lane) is full. deliveryBytes is
	// the size at which a delivery, one log entry in the receiving group, takes messages from no further queue.
	laneBytes, deliveryBytes = 32 << 10, 256 << 10
	// Delivered messages are removed from their outbox in batches. forgetPause is how long a batch is collected, and
	// maxForgotten is the most messages that one entry removes.
	forgetPause, maxForgotten = 50 * time.Millisecond, 4096
)

// source is the courier's state for a sending group: one that this host leads, and whose outbox is not empty.
type source struct {
	group afloat.GroupID
	// seq is the number of the group's last message, and cut is the number of the last cross-group snapshot in which it
	// has taken part. Both are as its replica last reported them.
	seq, cut uint64
	// owned are the slots that the group serves, and tenure counts the changes to that set. Both are constant, because
	// the source is replaced whenever the set changes.
	tenure uint64
	owned  state.SlotSet
	// dealt is the message number up to which every message has been offered to the queue for its receiving group.
	dealt uint64
	lanes map[afloat.GroupID]*lane
	// hungry are the per-receiver queues that are now empty, but have skipped messages while they were full. They must
	// be refilled from the outbox.
	hungry []*lane
	// delivered has the messages that may be removed from the outbox. receiversCut is the number of the latest
	// cross-group snapshot in which any of their receivers had taken part.
	delivered    []state.Ref
	receiversCut uint64

	reading, forgetting, dropped bool
}

// lane queues the next messages from a source to one receiving group. Receivers deduplicate by the highest number that
// they have run. So the queue must never skip an undelivered message, and never end between two messages with the same
// number.
type lane struct {
	source *source
	to     afloat.GroupID
	queue  []state.Message
	bytes  int
	// last is the number of the last message that was queued here. behind means that the queue was too full for a later
	// message, so it must be refilled from the outbox.
	last   uint64
	behind bool
	// listed means that this queue's messages are waiting for a delivery to the receiving group, or are part of one in
	// progress.
	listed bool
}

// destination has the senders' message queues that wait for a delivery to one group, in the order in which they will be
// served.
type destination struct{ waiting []*lane }

func (c *Courier) dropSource(group afloat.GroupID) {
	if s := c.sources[group]; s != nil {
		s.dropped = true
		delete(c.sources, group)
	}
}

func (c *Courier) takeMessages(group afloat.GroupID, w state.Work) {
	if !w.Queued {
		c.dropSource(group)
		return
	}
	s := c.sources[group]
	if s == nil || s.tenure != w.Tenure {
		c.dropSource(group)
		s = &source{group: group, tenure: w.Tenure, owned: w.Owned, lanes: map[afloat.GroupID]*lane{}}
		if c.sources[group] = s; w.WasEmpty {
			s.dealt = w.SentAfter
		}
	}
	if s.seq, s.cut = w.Seq, w.Cut; s.dealt != w.SentAfter || s.reading {
		c.startReading(s)
		return
	}
	for _, m := range w.Sent {
		c.deal(s, m)
	}
	s.dealt = w.Seq
}

// deal offers a message to the queue for its receiving group. A queue that is full, or has already skipped a message,
// skips this one too, and reads it from the outbox later.
func (c *Courier) deal(s *source, m state.Message) {
	to := c.slots.GroupOf(m.To)
	l := s.lanes[to]
	if l == nil {
		l = &lane{source: s, to: to}
		s.lanes[to] = l
	}
	if l.behind = l.behind || l.bytes >= laneBytes && m.Seq != l.last; !l.behind {
		c.enqueue(l, m)
	}
}

func (c *Courier) enqueue(l *lane, m state.Message) {
	l.queue, l.bytes, l.last = append(l.queue, m), l.bytes+len(m.Row), m.Seq
	if l.listed {
		return
	}
	d := c.destinations[l.to]
	if d == nil {
		d = new(destination)
		c.destinations[l.to] = d
		c.spawn(func() { c.serve(l.to, d) })
	}
	l.listed, d.waiting = true, append(d.waiting, l)
}

// startReading starts the one goroutine that reads a sending group's outbox. It reads the messages that the replica did
// not hand over in a report, and those that full queues have skipped. While it runs, nothing else queues this group's
// messages.
func (c *Courier) startReading(s *source) {
	if s.reading {
		return
	}
	s.reading = true
	c.spawn(func() {
		for !s.dropped && (s.dealt < s.seq || len(s.hungry) > 0) {
			if s.dealt < s.seq {
				messages, reached := c.read(s, s.dealt, s.seq, 0)
				for _, m := range messages {
					c.deal(s, m)
				}
				s.dealt = reached
			}
			if len(s.hungry) > 0 {
				c.feed(s)
			}
		}
		s.reading = false
	})
}

// feed refills, from the outbox, the message queue that has waited longest for a refill.
func (c *Courier) feed(s *source) {
	l := s.hungry[0]
	messages, reached := c.read(s, l.last, s.dealt, l.to)
	for _, m := range messages {
		c.enqueue(l, m)
	}
	if l.behind = reached < s.dealt; l.listed || !l.behind {
		s.hungry = s.hungry[1:]
	}
}

// read returns about laneBytes of the outbox's messages with numbers above after and at most upTo, and the number up to
// which it has read. Unless only is 0, it returns only the messages for that group.
func (c *Courier) read(s *source, after, upTo uint64, only afloat.GroupID) (messages []state.Message, reached uint64) {
	reached, bytes, slots := upTo, 0, c.slots
	if !c.try("read the outbox", s.group, func(context.Context) error {
		return c.fleet.Outbox(s.group, s.tenure, after, upTo, func(m state.Message) bool {
			if m.Seq > reached {
				return false
			}
			if only == 0 || slots.GroupOf(m.To) == only {
				messages, bytes = append(messages, m), bytes+len(m.Row)
			}
			if bytes >= laneBytes {
				reached = m.Seq
			}
			return true
		})
	}) {
		return nil, after
	}
	return messages, reached
}

// serve delivers messages to one group, one log entry at a time, until none is waiting. Each entry combines the queued
// messages of all sending groups that this host leads.
func (c *Courier) serve(to afloat.GroupID, d *destination) {
	for len(d.waiting) > 0 {
		var lanes []*lane
		for bytes := 0; len(d.waiting) > 0 && bytes < deliveryBytes; d.waiting = d.waiting[1:] {
			if l := d.waiting[0]; !l.source.dropped {
				lanes, bytes = append(lanes, l), bytes+l.bytes
			}
		}
		if len(lanes) > 0 {
			c.deliver(to, lanes)
		}
		for _, l := range lanes {
			if l.listed = len(l.queue) > 0; l.listed {
				d.waiting = append(d.waiting, l)
			} else if s := l.source; l.behind {
				s.hungry = append(s.hungry, l)
				c.startReading(s)
			}
		}
	}
	delete(c.destinations, to)
}

func (c *Courier) deliver(to afloat.GroupID, lanes []*lane) {
	parcels, req := make([]state.Parcel, len(lanes)), afloat.Request{Timed: true}
	var cut uint64
	for i, l := range lanes {
		parcels[i] = state.Parcel{From: l.source.owned, Messages: l.queue}
		cut = max(cut, l.source.cut)
		for _, m := range l.queue { // The receiver takes a message only once it is at the level at which the message was sent.
			req.Level = max(req.Level, m.Level)
		}
	}
	slots, theirs := c.slots, c.slotsOf(to)
	if !c.try("deliver messages", to, func(ctx context.Context) error {
		write := func(inFull bool) ([]byte, error) {
			req.Command = state.Deliver(slots, cut, theirs, parcels, inFull)
			return c.fleet.Write(ctx, to, req)
		}
		result, err := write(false)
		if _, refusal := state.Outcome(result, err); errors.Is(refusal, state.ErrUnknownSlots) {
			result, err = write(true)
		}
		if refusal, err := state.Outcome(result, err); errors.Is(err, state.ErrElsewhere) {
			c.learn(func(known route.Moves) route.Moves { return move.Learn(known, to, refusal) })
		} else if err != nil && ctx.Err() != nil && c.ctx.Err() == nil {
			c.learn(c.scout.Moves(c.ctx, c.fleet, slots).Merge)
		}
		cut, err = state.Number(result, err)
		return err
	}) {
		return
	}
	for i, l := range lanes {
		s := l.source
		for _, m := range parcels[i].Messages {
			s.delivered, l.bytes = append(s.delivered, m.Ref), l.bytes-len(m.Row)
		}
		l.queue = slices.Delete(l.queue, 0, len(parcels[i].Messages))
		if s.receiversCut = max(s.receiversCut, cut); !s.forgetting {
			s.forgetting = true
			c.spawn(func() { c.forget(s) })
		}
	}
}

// slotsOf returns the slots that a group is believed to have.
func (c *Courier) slotsOf(group afloat.GroupID) state.SlotSet {
	set, known := c.sets[group]
	if !known {
		set = state.SetOf(c.slots.RangesOf(group))
		c.sets[group] = set
	}
	return set
}

// learn replaces the known moves by what update makes of them. If slots have moved, it rebuilds the state of
// every sending group, so that all messages are queued again for their new receivers.
func (c *Courier) learn(update func(route.Moves) route.Moves) {
	c.mu.Lock()
	defer c.mu.Unlock()
	moves := update(c.slots.Moves)
	if slices.Equal(moves, c.slots.Moves) {
		return
	}
	c.slots.Moves = moves
	clear(c.sets)
	for group, w := range c.work {
		c.dropSource(group)
		c.attend(group, w)
	}
}

// forget writes the entries that remove a source's delivered messages from its outbox.
func (c *Courier) forget(s *source) {
	for !s.dropped && len(s.delivered) > 0 {
		if len(s.delivered) < maxForgotten {
			c.unlocked(func() { sleep(c.ctx, forgetPause) })
		}
		n := min(len(s.delivered), maxForgotten)
		req := afloat.Request{Command: state.Forget(c.slots, s.receiversCut, s.delivered[:n])}
		if c.try("empty the outbox", s.group, func(ctx context.Context) error {
			_, err := state.Outcome(c.fleet.Write(ctx, s.group, req))
			return err
		}) {
			s.delivered = s.delivered[n:]
		}
	}
	s.forgetting = false
}
