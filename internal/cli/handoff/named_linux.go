package handoff

import (
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
)

// address returns a socket address in Linux's abstract namespace. Like a TCP port, it belongs to a network namespace,
// and is freed when its last holder exits.
func address(name string) string { return "@" + name }

func removeStale(string) error { return nil }

// addressesThatBegin returns the addresses of the machine's Unix sockets that begin with prefix.
func addressesThatBegin(prefix string) (addrs []string) {
	list, _ := os.ReadFile("/proc/self/net/unix") // Without it, only the plain name is tried.
	for word := range strings.FieldsSeq(string(list)) {
		if strings.HasPrefix(word, prefix) {
			addrs = append(addrs, word)
		}
	}
	return addrs
}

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
