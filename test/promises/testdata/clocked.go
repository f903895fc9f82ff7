// run.sh adds this file to cmd/afloat in the build that has clock.go. The rig keeps a host's clock beside its runtime folder.
package main

import (
	"os"
	"runtime"
	"slices"
	"syscall"
	"unsafe"
)

func init() {
	f, err := os.Open(os.Args[slices.Index(os.Args, "--runtime-dir")+1] + ".clock")
	if err != nil {
		return
	}
	memory, err := syscall.Mmap(int(f.Fd()), 0, 40, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	runtime.RigClock = (*[5]int64)(unsafe.Pointer(&memory[0]))
}
