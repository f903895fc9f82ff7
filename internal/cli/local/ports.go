package local

import (
	"fmt"
	"math/rand/v2"
	"net"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

// Ports gives host n three ports: Base+n for clients, and one and two strides
// above that for peers and for operators.
type Ports struct {
	Base   int `json:"base"`
	Stride int `json:"stride"`
}

// Free ports are searched for in blocks of blockPorts, below the system's range of ephemeral ports.
const lowestPort, highestPort, blockPorts = 10000, 32000, 60

// ChoosePorts checks that the hosts' ports from base on are free. If base is 0, it finds free ports.
//
// A port is free while its host is starting or down, so the check alone would let two clusters pick the same ports. The
// ports that it finds therefore stay reserved until release is called.
func ChoosePorts(base, hosts int) (p Ports, release func(), err error) {
	if base != 0 {
		p = Ports{Base: base, Stride: (hosts/100 + 1) * 100}
		return p, func() {}, p.check(hosts)
	}
	const spare = 5 // for hosts that are added later
	blocks := 3*(hosts+spare)/blockPorts + 1
	for range 100 {
		p = Ports{Base: lowestPort + blockPorts*rand.IntN(max(1, (highestPort-lowestPort)/blockPorts-blocks)), Stride: blocks * blockPorts / 3}
		if release, err = p.reserve(blocks); err == nil {
			if err = p.check(hosts); err == nil {
				return p, release, nil
			}
		}
		release()
	}
	return p, nil, fmt.Errorf("found no free range of ports; stop some other clusters: %w", err)
}

// reserve marks each block as taken by binding its first port for UDP, which no host uses.
func (p Ports) reserve(blocks int) (release func(), err error) {
	var held []net.PacketConn
	release = func() {
		for _, socket := range held {
			socket.Close()
		}
	}
	for block := range blocks {
		socket, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", p.Base+block*blockPorts))
		if err != nil {
			return release, err
		}
		held = append(held, socket)
	}
	return release, nil
}

// Host returns a host with only its id and addresses.
func (p Ports) Host(id afloat.HostID) fleet.Host {
	addr := func(strides int) string { return fmt.Sprintf("127.0.0.1:%d", p.Base+strides*p.Stride+int(id)) }
	return fleet.Host{ID: id, Client: addr(0), Raft: addr(1), Admin: addr(2)}
}

func (p Ports) check(hosts int) error {
	for id := range afloat.HostID(hosts) {
		h := p.Host(id + 1)
		for _, addr := range []string{h.Client, h.Raft, h.Admin} {
			l, err := net.Listen("tcp", addr)
			if err != nil {
				return fmt.Errorf("%w; stop what uses that port, or choose another --base-port", err)
			}
			if err := l.Close(); err != nil {
				return err
			}
		}
	}
	return nil
}
