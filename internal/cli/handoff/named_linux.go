package handoff

import (
	"errors"
	"net"
	"syscall"
)

// address is in the abstract namespace. Like a TCP port, it belongs to a network namespace, and ends with its last holder.
func address(name string) string { return "@" + name }

func removeStale(string) error { return nil }

func userOf(conn *net.UnixConn) (int, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *syscall.Ucred
	var askErr error
	err = raw.Control(func(fd uintptr) {
		peer, askErr = syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	})
	if err = errors.Join(err, askErr); err != nil {
		return 0, err
	}
	return int(peer.Uid), nil
}
