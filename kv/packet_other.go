//go:build !unix

package kv

import "net"

func packetBytes(net.Conn) int { return ethernetBytes }
