package handoff

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
)

// Listen opens a Unix socket that processes of the same user can find by name. If another user's process holds the
// name, it adds a random suffix.
func Listen(name string) (*net.UnixListener, error) {
	l, err := listenAt(address(name))
	if !errors.Is(err, syscall.EADDRINUSE) {
		return l, err
	}
	if own, dialErr := Dial(name); dialErr == nil {
		return nil, errors.Join(err, own.Close())
	}
	if l, err = listenAt(address(name)); err == nil { // Its holder has just ended.
		return l, nil
	}
	return listenAt(address(name + "-" + rand.Text()))
}

func listenAt(addr string) (*net.UnixListener, error) {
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
	line, err := dialAt(address(name))
	if err != nil {
		for _, addr := range addressesThatBegin(address(name + "-")) {
			if line, err := dialAt(addr); err == nil {
				return line, nil
			}
		}
	}
	return line, err
}

// DialUsual is like Dial, but tries only the name without a suffix. Use it for polling, since a failing Dial reads the
// list of all sockets on the machine.
func DialUsual(name string) (*Line, error) { return dialAt(address(name)) }

func dialAt(addr string) (*Line, error) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Net: "unix", Name: addr})
	if err != nil {
		return nil, err
	}
	return Admit(conn)
}

// Admit returns a Line for conn if the process at the other end belongs to this user. Otherwise it closes conn.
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
