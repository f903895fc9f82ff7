//go:build !linux || !amd64

package keeper

func start() (pid int, dismiss func()) { return 0, func() {} }
