//go:build linux || darwin

package backendtest

import "syscall"

// limitFileSize makes writes past an offset fail, in any file of this process.
var limitFileSize = func(bytes uint64) (restore func(), err error) {
	var old syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &old); err != nil {
		return nil, err
	}
	restore = func() { _ = syscall.Setrlimit(syscall.RLIMIT_FSIZE, &old) }
	return restore, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: bytes, Max: old.Max})
}
