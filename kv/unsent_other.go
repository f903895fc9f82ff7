//go:build !linux

package kv

import "net"

// unacknowledged cannot tell here. So only replies that the kernel has no room for count as late.
func unacknowledged(*net.TCPConn) bool { return false }
