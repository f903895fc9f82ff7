package fleet

import (
	"context"
	"net"

	"github.com/afloat-raft/afloat"
)

// network replaces TCP in tests.
type network struct {
	listen func(address string) (net.Listener, error)
	dial   func(ctx context.Context, address string) (net.Conn, error)
}

// testNetwork is nil, except in this package's tests, whose fake clock needs a network in memory.
var testNetwork *network

func listenTCP(address string) (net.Listener, error) {
	if testNetwork != nil {
		return testNetwork.listen(address)
	}
	return net.Listen("tcp", address)
}

// dialTCP connects to an admin port.
func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	if testNetwork != nil {
		return testNetwork.dial(ctx, address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// startHost starts a host whose peers are on the same network as the admin ports.
func startHost(c afloat.Config) (host *afloat.Host, err error) {
	if testNetwork == nil || c.Listener != nil {
		return afloat.Start(c)
	}
	if c.Dial == nil {
		c.Dial = testNetwork.dial
	}
	if c.Listener, err = testNetwork.listen(c.Listen); err != nil {
		return nil, err
	}
	if host, err = afloat.Start(c); err != nil {
		_ = c.Listener.Close() // it may be closed already
	}
	return host, err
}
