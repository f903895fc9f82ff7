package afloat

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/clock"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/status"
)

// waitingBytes is roughly the memory that a timed write uses, besides its command, while it waits for the time.
const waitingBytes = 256

// Now returns the time that a write with [Request.Timed] would be given, which is the time that the hosts agree on. They
// carry it on their monotonic clocks, and follow the median of their wall clocks only in small steps. One wrong clock
// can put it ahead by at most two election timeouts, and a jump of most wall clocks is followed only after an hour. Now
// writes nothing to the log. It takes one round trip, unless this host has asked recently. Its results may go
// backwards; only [Command].Time never does.
//
// It fails with [ErrLevel] below protocol level 3. It fails with [ErrUnavailable] if too few hosts answer to expose one
// wrong clock.
func (g *Group) Now(ctx context.Context) (time.Time, error) {
	if now, known := g.time().Now(groupClocks{g}); known {
		return now, nil
	}
	return await(ctx, ErrUnavailable, g.awaitTime)
}

// DoAt is [Group.Do] for a write that advances [Command].Time to at, unless that is later already. It consults no
// clock, so pass only a time that some group has reached. It is for a group that must not lag behind others, as after a
// forced recovery. It ignores req.Timed.
func (g *Group) DoAt(ctx context.Context, req Request, at time.Time) (Result, error) {
	res, err := await(ctx, ErrUnknown, func(done func(Result, error)) { g.submitAt(req, at, done, (*loop).unlockAndRun) })
	return res, errorOf(&req, err)
}

// time returns the group's clock. It is created on first use, since most groups need none.
func (g *Group) time() *clock.Group {
	if g.clock.Load() == nil {
		g.clock.CompareAndSwap(nil, new(clock.Group))
	}
	return g.clock.Load()
}

func (g *Group) awaitTime(done func(time.Time, error)) {
	g.time().Await(groupClocks{g}, func(now time.Time, err error) {
		if err != nil && !errors.Is(err, ErrRefused) {
			err = fmt.Errorf("%w: %w", err, ErrUnavailable)
		}
		done(now, err)
	})
}

// submitTimed submits a write as soon as the time is known.
func (g *Group) submitTimed(req Request, done func(Result, error), unlock handOff) {
	if now, known := g.time().Now(groupClocks{g}); known {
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

// groupClocks is a group's clock.Source.
type groupClocks struct{ group *Group }

func (c groupClocks) Clocks() *clock.Host { return c.group.loop.host.clocks }

func (c groupClocks) OtherVoters() ([]HostID, error) {
	ctx, g := context.Background(), c.group
	hasTime := func(st GroupStatus) bool { return max(st.Level.Protocol, st.Pending.Protocol) >= raft.LevelTime }
	st, err := g.Status(ctx)
	// A replica that has just started or joined knows only an old level and old members. So before it refuses, or takes
	// itself for the only voter, it catches up with its group.
	if err == nil && (!hasTime(st) || len(c.othersIn(st)) == 0) {
		if err = g.run(ctx, replica.AwaitStored(new(replica.Committed))); err == nil {
			st, err = g.Status(ctx)
		}
	}
	if err == nil && !hasTime(st) {
		err = fmt.Errorf("time needs protocol level %d, and the group is at %v: %w", raft.LevelTime, st.Level, ErrLevel)
	}
	return c.othersIn(st), err
}

func (c groupClocks) othersIn(st GroupStatus) (voters []HostID) {
	for _, m := range st.Members {
		if m.Role != status.Learner && m.Host != c.group.loop.host.config.ID {
			voters = append(voters, m.Host)
		}
	}
	return voters
}

func (h *Host) newClocks() *clock.Host {
	return clock.NewHost(clock.Options{
		ElectionTimeout: h.config.ElectionTimeout, Wall: h.config.Clock,
		Ask: h.askClock, Peers: h.clockPeers, Stopped: h.stopped,
	})
}

func (h *Host) clockPeers() []HostID {
	if h.ClusterID() == 0 {
		return nil
	}
	return h.transport.Known()
}

// keepTimeIfNeeded has the host carry the agreed time from its start, if some kind asks for that. Any other
// host begins to carry it when it first needs the time, or is asked for it.
func (h *Host) keepTimeIfNeeded() {
	if slices.ContainsFunc(h.config.Kinds, func(k Kind) bool { return k.Timed }) {
		h.clocks.Keep()
	}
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
			shown := h.clocks.Tell()
			reply := raft.ClockReply{AskedAt: m.ClockRequest().AskedAt, AskerBoot: m.Boot, UnixNanos: shown.Wall.UnixNano()}
			if !shown.Carried.IsZero() {
				reply.CarriedNanos = shown.Carried.UnixNano()
			}
			h.sendAboutClock(m.From, reply.Pack)
		case raft.MsgClockReply:
			if reply := m.ClockReply(); reply.AskerBoot == h.boot {
				shown := clock.Shown{Wall: time.Unix(0, reply.UnixNanos)}
				if reply.CarriedNanos != 0 {
					shown.Carried = time.Unix(0, reply.CarriedNanos)
				}
				h.clocks.Heard(m.From, time.Duration(reply.AskedAt), shown)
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
