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

// lowerPriority gives a process group the lowest priority. It acts on the group because on Linux each thread has its
// own priority.
func lowerPriority(group int) {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, group, 19) // A service manager may forbid it. The process still has only one processor.
}
