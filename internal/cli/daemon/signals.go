package daemon

import (
	"os"
	"os/signal"
	"syscall"
)

// OutlastHangups keeps SIGHUP and SIGPIPE from ending the process. Others can still ask to be notified of them.
//
// Go ends a program that writes to a broken standard error unless it catches SIGPIPE, even if that was ignored when it began.
// A SIGHUP that is ignored, as under nohup, stays so, since the programs that this one starts inherit only that.
func OutlastHangups() {
	unread := make(chan os.Signal, 1)
	if signal.Notify(unread, syscall.SIGPIPE); !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(unread, syscall.SIGHUP)
	}
}
