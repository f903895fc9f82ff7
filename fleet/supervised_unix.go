//go:build unix

package fleet

import "golang.org/x/sys/unix"

// gone reports whether the supervisor has died, which closes its end of the pipe.
func (s *Supervisor) gone() bool {
	pipe := []unix.PollFd{{Fd: supervisorFD, Events: unix.POLLOUT}}
	_, err := unix.Poll(pipe, 0)
	return err == nil && pipe[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
}
