package local

import (
	"errors"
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

// ChoosePorts checks that the hosts' ports are free. With base 0 it finds some,
// below the range from which the system gives out ports to outgoing connections.
func ChoosePorts(base, hosts int) (Ports, error) {
	p := Ports{Base: base, Stride: (hosts/100 + 1) * 100}
	if base != 0 {
		return p, p.check(hosts)
	}
	const lowest, highest = 10000, 32000
	for range 100 {
		p.Base = lowest + rand.IntN(highest-lowest-3*p.Stride)
		if p.check(hosts) == nil {
			return p, nil
		}
	}
	return p, errors.New("found no free range of ports: stop some other clusters")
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
