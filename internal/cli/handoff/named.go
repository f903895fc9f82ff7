package handoff

import (
	"errors"
	"fmt"
	"net"
	"os"
)

// Listen opens a Unix socket that processes of the same user find by name.
func Listen(name string) (*net.UnixListener, error) {
	addr := address(name)
	if err := removeStale(addr); err != nil {
		return nil, err
	}
	l, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: addr})
	if err != nil {
		return nil, err
	}
	l.SetUnlinkOnClose(false) // another process may have been given the listener
	return l, nil
}

// Dial connects to the socket that [Listen] opened under a name.
func Dial(name string) (*Line, error) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Net: "unix", Name: address(name)})
	if err != nil {
		return nil, err
	}
	return Admit(conn)
}

// Admit returns a line if the process at the other end is this user's. Otherwise it closes conn.
func Admit(conn *net.UnixConn) (*Line, error) {
	user, err := userOf(conn)
	if err == nil && user != os.Geteuid() {
		err = fmt.Errorf("the process at the other end belongs to user %d", user)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return NewLine(conn), nil
}
