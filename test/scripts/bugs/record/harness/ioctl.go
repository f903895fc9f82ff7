//go:build ignore

package main

import (
	"syscall"
	"unsafe"
)

func ioctlInt(fd, request uintptr, value uint32) error {
	if _, _, e := syscall.Syscall(syscall.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&value))); e != 0 {
		return e
	}
	return nil
}
