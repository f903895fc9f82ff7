//go:build unix && (!linux || race)

package rawtcp

import (
	"errors"
	"syscall"
)

// Builds with the race detector use these ordinary calls on Linux too, since they tell the detector which bytes the
// kernel touches.

const supported = true

func read(fd uintptr, p []byte) (int, error) { return transfer(syscall.Read, fd, p) }

func write(fd uintptr, p []byte) (int, error) { return transfer(syscall.Write, fd, p) }

func transfer(call func(int, []byte) (int, error), fd uintptr, p []byte) (int, error) {
	for {
		if n, err := call(int(fd), p); !errors.Is(err, syscall.EINTR) {
			return n, err
		}
	}
}
