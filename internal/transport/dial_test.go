package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// slowDials makes each dial take longer than an attempt may.
func slowDials(o *Options, l *limits) {
	takes := l.dialTimeout * 5 / 4
	o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		select {
		case <-time.After(takes):
			return DialTCP(ctx, addr)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func TestAGreetingWaitsForASlowDial(t *testing.T) {
	t.Parallel()
	a, _ := pair(t, slowDials, plain)
	eventually(t, "a greeting succeeds", func() bool { return a.Greet(t.Context(), 2) == nil })
}

func TestAPatientDialThatHangsHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	var dials atomic.Int64
	a, b := pair(t, func(o *Options, l *limits) {
		l.patientDialTimeout = time.Hour
		o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if dials.Add(1) == 1 {
				<-ctx.Done()
			}
			return DialTCP(ctx, addr)
		}
	}, plain)
	a.reach(t, b, raft.MsgVote)
}

func TestAnEmptyHostWithSlowDialsJoinsItsCaller(t *testing.T) {
	t.Parallel()
	a, b := pair(t, (&identity{id: 7}).use, both(new(identity).use, slowDials))
	b.SetPeer(1, a.addr)
	a.reach(t, b, raft.MsgVote)
}

func TestANewAddressEndsTheDialOfTheOld(t *testing.T) {
	t.Parallel()
	a, b := pair(t, func(o *Options, l *limits) {
		l.dialTimeout, l.patientDialTimeout = time.Hour, time.Hour
		o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "old" {
				<-ctx.Done()
			}
			return DialTCP(ctx, addr)
		}
	}, plain)
	a.SetPeer(2, "old")
	a.sendOne(b, raft.MsgVote)
	a.SetPeer(2, b.addr)
	a.reach(t, b, raft.MsgVote)
}
