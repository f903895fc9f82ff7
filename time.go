package afloat

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/internal/clock"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/status"
)

// waitingBytes is roughly the memory that a timed write uses, besides its command, while it waits for the voters'
// clocks.
const waitingBytes = 256

// Now returns the time that a write with [Request.Timed] would be given: the median of the wall clocks of a majority
// of the group's voters. One wrong clock can put it ahead by at most two election timeouts. Now writes nothing to the
// log. It takes one round trip, unless this host has asked recently. Its results may go backwards; only
// [Command].Time never does.
//
// It fails with [ErrLevel] below protocol level 3. It fails with [ErrUnavailable] if no majority answers, or if only
// two voters answer and their clocks are more than an election timeout apart.
func (g *Group) Now(ctx context.Context) (time.Time, error) {
	if now, known := g.time().Now(voterClocks{g}); known {
		return now, nil
	}
	return await(ctx, ErrUnavailable, g.awaitTime)
}

// time returns the group's clock. It is created on first use, since most groups need none.
func (g *Group) time() *clock.Group {
	if g.clock.Load() == nil {
		g.clock.CompareAndSwap(nil, new(clock.Group))
	}
	return g.clock.Load()
}

func (g *Group) awaitTime(done func(time.Time, error)) {
	g.time().Await(voterClocks{g}, func(now time.Time, err error) {
		if err != nil && !errors.Is(err, ErrRefused) {
			err = fmt.Errorf("%w: %w", err, ErrUnavailable)
		}
		done(now, err)
	})
}

// submitTimed submits a write as soon as the time is known.
func (g *Group) submitTimed(req Request, done func(Result, error), unlock handOff) {
	if now, known := g.time().Now(voterClocks{g}); known {
		g.submitAt(req, now, done, unlock)
		return
	}
	h, size := g.loop.host, int64(len(req.Command)+waitingBytes)
	if h.awaitingTime.Add(size)-size > int64(h.config.MaxPendingBytes) {
		h.awaitingTime.Add(-size)
		done(Result{}, errorOf(&req, ErrBusy))
		return
	}
	held := req
	held.Command = bytes.Clone(req.Command)
	g.awaitTime(func(now time.Time, err error) {
		if h.awaitingTime.Add(-size); err != nil {
			done(Result{}, errorOf(&held, err))
			return
		}
		g.submitAt(held, now, done, (*loop).unlock)
	})
}

// voterClocks is a group's clock.Source.
type voterClocks struct{ group *Group }

func (v voterClocks) Clocks() *clock.Host      { return v.group.loop.host.clocks }
func (v voterClocks) Stopped() <-chan struct{} { return v.group.loop.host.stopped }

func (v voterClocks) Voters() (voters []HostID, err error) {
	st, err := v.group.Status(context.Background())
	if err == nil && max(st.Level.Protocol, st.Pending.Protocol) < raft.LevelTime && st.Commit > 0 {
		return nil, fmt.Errorf("time needs protocol level %d, and the group is at %v: %w", raft.LevelTime, st.Level, ErrLevel)
	}
	for _, m := range st.Members {
		if m.Role != status.Learner {
			voters = append(voters, m.Host)
		}
	}
	return voters, err
}

func (h *Host) askClock(peer HostID, askedAt time.Duration) {
	h.sendAboutClock(peer, raft.ClockRequest{AskedAt: uint64(askedAt)}.Pack)
}

func (h *Host) sendAboutClock(peer HostID, pack func(*raft.Message)) {
	m := raft.Message{From: h.config.ID, To: peer, Boot: h.boot, Needs: Level{Protocol: raft.LevelTime, App: 1}}
	pack(&m)
	h.transport.Send(peer, []raft.Message{m})
}

// takeClockMessages handles the messages about clocks, and returns the others.
func (h *Host) takeClockMessages(msgs []raft.Message) []raft.Message {
	kept := 0
	for i := range msgs {
		switch m := &msgs[i]; m.Type {
		case raft.MsgClock:
			h.sendAboutClock(m.From, raft.ClockReply{AskedAt: m.ClockRequest().AskedAt, AskerBoot: m.Boot, UnixNanos: h.config.Clock().UnixNano()}.Pack)
		case raft.MsgClockReply:
			if reply := m.ClockReply(); reply.AskerBoot == h.boot {
				h.clocks.Heard(m.From, time.Duration(reply.AskedAt), time.Unix(0, reply.UnixNanos))
			}
		default:
			if kept != i {
				msgs[kept] = *m
			}
			kept++
		}
	}
	return msgs[:kept]
}
