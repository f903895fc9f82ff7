//go:build !linux

package transport

import "net"

func retransmitSteadily(net.Conn) {}
