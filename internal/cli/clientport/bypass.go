package clientport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat/kv"
)

// With certificates and no password, a host of f88932a2 refuses a door that has only its own host's certificate to show.
// Such a door could not serve every key. So while any host refuses it, new connections bypass the door, and
// go to its host, which redirects cluster clients as a Redis node does.

const (
	// probeEvery is how often one host is tried, and probeTime is how long it has to answer.
	probeEvery, probeTime = time.Second, time.Second
	// A sweep tries sweptHosts at most, since every door makes one as it starts, and probesAtOnce at a time.
	sweptHosts, probesAtOnce = 64, 32
)

// bypass finds out whether some host refuses a door's certificate. A nil bypass is never in use.
type bypass struct {
	door      kv.DoorOptions
	addrs     []string // of the hosts; it belongs to the goroutine that watches
	refusedBy atomic.Pointer[string]
	// swept is closed once the first sweep is over, or has taken too long for a client to wait.
	swept <-chan struct{}
}

// watchRefusals returns nil if showsHostCertificate is nil. The watch ends with ctx.
func watchRefusals(ctx context.Context, door kv.DoorOptions, seeds []string, showsHostCertificate func() bool) *bypass {
	if showsHostCertificate == nil {
		return nil
	}
	first, swept := context.WithTimeout(ctx, 2*probeTime)
	b := &bypass{door: door, addrs: append(slices.Clone(seeds), door.Self), swept: first.Done()}
	go func() {
		defer swept()
		// While sweeps are incomplete, as before a fleet is initialized, each waits twice as many turns as the last.
		for complete, turn := false, 1; ; turn++ {
			refuser := b.refusedBy.Load()
			switch {
			case !showsHostCertificate():
				refuser, complete, turn = nil, false, 0
			case refuser != nil && isRefusal(b.probe(ctx, *refuser, nil)):
			case refuser != nil || !complete && turn&(turn-1) == 0:
				refuser, complete = b.sweep(ctx)
			default: // a host may go back to its old build
				if addr := b.addrs[rand.IntN(len(b.addrs))]; isRefusal(b.probe(ctx, addr, nil)) {
					refuser = &addr
				}
			}
			b.set(refuser)
			if swept(); !pause(ctx, probeEvery) {
				return
			}
		}
	}()
	return b
}

// choose returns where a stock client's connection goes.
func (b *bypass) choose(host, door func(*net.TCPConn)) func(*net.TCPConn) {
	if b == nil {
		return door
	}
	return func(conn *net.TCPConn) {
		if <-b.swept; b.refusedBy.Load() != nil {
			host(conn)
		} else {
			door(conn)
		}
	}
}

func (b *bypass) set(refuser *string) {
	switch former := b.refusedBy.Swap(refuser); {
	case former == nil && refuser != nil:
		b.door.Logger.Warn("a host refuses the door's certificate, so new clients bypass the door and are disconnected when this host restarts; "+
			`copy the folder "client" into this host's certificate folder`, "refused_by", *refuser)
	case former != nil && refuser == nil:
		b.door.Logger.Info("no host refuses the door's certificate any more, so new clients use the door")
	}
}

// sweep tries hosts at random until one refuses. It is complete if most of them answered.
func (b *bypass) sweep(ctx context.Context) (refuser *string, complete bool) {
	var topology kv.Topology
	if b.probe(ctx, b.door.Self, &topology) == nil && len(topology.Hosts) > 0 {
		b.addrs = slices.Collect(maps.Values(topology.Hosts))
	}
	rand.Shuffle(len(b.addrs), func(i, j int) { b.addrs[i], b.addrs[j] = b.addrs[j], b.addrs[i] })
	var found atomic.Pointer[string]
	var answered atomic.Int64
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	tried := min(len(b.addrs), sweptHosts)
	for i := 0; i < tried && found.Load() == nil; i++ {
		addr := b.addrs[i]
		probes.Go(func() error {
			if err := b.probe(ctx, addr, nil); err == nil {
				answered.Add(1)
			} else if isRefusal(err) {
				found.Store(&addr)
			}
			return nil
		})
	}
	_ = probes.Wait()
	return found.Load(), len(topology.Hosts) > 0 && 2*int(answered.Load()) > tried
}

// probe returns nil if the host at addr admits the door. It fills in topology, if that is not nil and the host knows it.
func (b *bypass) probe(ctx context.Context, addr string, topology *kv.Topology) error {
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	dial := b.door.Hosts.Dial
	if dial == nil {
		dial = dialTCP
	}
	socket, err := dial(ctx, addr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	config := b.door.Hosts.TLS.Clone()
	config.NextProtos = []string{kv.DirectProtocol}
	conn, question := tls.Client(socket, config), "PING\r\n"
	if topology != nil {
		question = "CLUSTER TOPOLOGY\r\n"
	}
	if err := conn.Handshake(); err != nil {
		return err
	}
	_, _ = io.WriteString(conn, question) // the read tells why this failed
	in := bufio.NewReader(conn)
	line, err := in.ReadString('\n')
	if err == nil && topology != nil && strings.HasPrefix(line, "$") {
		err = json.NewDecoder(in).Decode(topology)
	}
	return err
}

// isRefusal reports whether the other end sent a TLS alert.
func isRefusal(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "remote error"
}

func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}
