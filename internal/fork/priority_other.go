//go:build !unix

package fork

import (
	"errors"
	"os/exec"
)

// startInOwnGroup fails, since a process cannot inherit further pipes here.
func startInOwnGroup(*exec.Cmd) error { return errors.ErrUnsupported }

func lowerPriority(int) {}
