package keeper

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// spawn starts a keeper that lives until a pipe is closed. It returns its process id, or a negated errno.
func spawn(pipe int) int

func start() (pid int, dismiss func()) {
	var pipe [2]int
	if unix.Pipe2(pipe[:], unix.O_CLOEXEC) != nil {
		return 0, func() {}
	}
	// The keeper inherits this thread's mask, and must never run one of Go's signal handlers.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var usual unix.Sigset_t
	if all := (unix.Sigset_t{Val: [16]uint64{^uint64(0)}}); unix.PthreadSigmask(unix.SIG_SETMASK, &all, &usual) == nil {
		pid = spawn(pipe[0])
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &usual, nil) // it has just worked
	}
	_ = unix.Close(pipe[0])
	return pid, func() {
		_ = unix.Close(pipe[1])
		if pid > 0 {
			_ = unix.Kill(pid, unix.SIGKILL) // it may be stopped; and until it is reaped, the id is its own
			_, _ = unix.Wait4(pid, nil, 0, nil)
		}
	}
}
