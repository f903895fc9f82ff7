//go:build !linux

package front

import (
	"net"
	"time"
)

// unacknowledged cannot tell here. So only replies that the kernel has no room for count as late.
func unacknowledged(*net.TCPConn) bool { return false }

// endingOf leaves it to the reader to meet the end.
func endingOf(*net.TCPConn) ending { return stillOpen }

// acknowledge leaves that to the kernel, and knows no round trip.
func acknowledge(*net.TCPConn) time.Duration { return 0 }
