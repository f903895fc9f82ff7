//go:build unix

package fork

import (
	"os/exec"
	"syscall"
)

func startInOwnGroup(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd.Start()
}

// lowerPriority takes a process group, since Linux has a priority for each thread.
func lowerPriority(group int) {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, group, 19) // A service manager may forbid it. The process still has only one processor.
}
