package main

import (
	"bytes"
	"context"
	"io"
	"net"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/wire"
)

// Hosts 1 and 2 are in one region, 3 and 4 in another, and 5 in a third.
var roundTrips = [3][3]time.Duration{
	{0, 30 * time.Millisecond, 80 * time.Millisecond},
	{30 * time.Millisecond, 0, 60 * time.Millisecond},
	{80 * time.Millisecond, 60 * time.Millisecond, 0},
}

// regions rolls five replicas over three regions. Only the hosts' traffic is
// delayed, so each client is as if next to its group's leader. No write can take
// less than 30 ms, nor one that host 5 leads less than 60.
// The proxies read the handshake, so this scenario alone needs programs with our wire format.
func regions(r *rig) error {
	const hosts = 5
	ports, release, err := local.ChoosePorts(0, hosts)
	if err != nil {
		return err
	}
	hidden, releaseHidden, err := local.ChoosePorts(0, hosts)
	if err != nil {
		return err
	}
	defer releaseHidden()
	release() // for the cluster to take
	s := shape{hosts: hosts, groups: 33, basePort: ports.Base, flags: map[afloat.HostID]string{}}
	for id := afloat.HostID(1); id <= hosts; id++ {
		s.flags[id] = "--listen-raft " + hidden.Host(id).Raft
	}
	// The proxies outlive the scenario, since its keys are read back through them.
	var ctx context.Context
	ctx, r.stopProxies = context.WithCancel(context.WithoutCancel(r.ctx))
	// The cluster checks that its ports are free, so the proxies take them only once it has done that.
	r.background.Go(func() {
		for len(r.cluster.hosts()) == 0 && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		for _, h := range r.cluster.hosts() {
			r.background.Go(func() { proxy(ctx, h.Raft, hidden.Host(h.ID).Raft) })
		}
	})
	return inTurn(
		func() error { return r.up(s) }, r.offer(agedAppends), r.steady("rest"),
		func() error { return r.drive("forward", "rollout", "forward") },
	)
}

// proxy relays the connections to a host. It delays each by the distance between the two hosts that its handshake
// names.
func proxy(ctx context.Context, from, to string) {
	listener, err := net.Listen("tcp", from)
	if err != nil {
		return // the cluster will not come up, and say so
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer caller.Close()
			var opening bytes.Buffer
			hello, err := wire.ReadHello(io.TeeReader(caller, &opening))
			if err != nil {
				return
			}
			callee, err := net.Dial("tcp", to)
			if err != nil {
				return
			}
			delay := roundTrips[(hello.From-1)/2][(hello.To-1)/2] / 2
			go relay(callee, io.MultiReader(&opening, caller), delay)
			relay(caller, callee, delay)
		}()
	}
}

// relay copies data with a delay, and closes the destination when the source ends.
func relay(to net.Conn, from io.Reader, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan packet, 4096)
	go func() {
		defer close(inFlight)
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if inFlight <- (packet{bytes.Clone(buffer[:n]), time.Now().Add(delay)}); err != nil {
				return
			}
		}
	}()
	defer to.Close()
	for p := range inFlight {
		time.Sleep(time.Until(p.due))
		_, _ = to.Write(p.data) // the other direction notices a broken connection
	}
}
