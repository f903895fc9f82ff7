package handoff

import (
	"errors"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func address(name string) string { return filepath.Join(os.TempDir(), name) }

// removeStale deletes an old socket file. That is safe because the caller holds the TCP port that the name belongs to.
func removeStale(addr string) error { return os.RemoveAll(addr) }

// addressesThatBegin returns nothing. The folder is private to this user, so no other user can take a name, and no
// suffix is ever needed.
func addressesThatBegin(string) []string { return nil }

func userOf(conn *net.UnixConn) (int, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *unix.Xucred
	var askErr error
	err = raw.Control(func(fd uintptr) { peer, askErr = unix.GetsockoptXucred(int(fd), unix.SOL_LOCAL, unix.LOCAL_PEERCRED) })
	if err = errors.Join(err, askErr); err != nil {
		return 0, err
	}
	return int(peer.Uid), nil
}
