// Package vmclock reads the counter by which a hypervisor tells a Linux guest that it was loaded from a snapshot.
//
// The counter is vm_generation_counter of struct vmclock_abi (include/uapi/linux/vmclock-abi.h). A live migration leaves it alone.
package vmclock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"sync/atomic"
)

// Device is where Linux offers the structure.
const Device = "/dev/vmclock0"

// The layout of struct vmclock_abi, whose fields are little-endian.
const (
	magicOffset, versionOffset, flagsOffset, counterOffset = 0, 8, 24, 104
	structBytes                                            = 112

	magic          = 0x4b4c4356
	version        = 1
	counterPresent = 1 << 8 // VMCLOCK_FLAG_VM_GEN_COUNTER_PRESENT
)

// Counter is a counter that is mapped into memory. It is unmapped once it is unreachable, so no reader can race with that.
type Counter struct{ value *atomic.Uint64 }

// Open returns nil, and no error, if the device does not exist or the hypervisor keeps no counter in it.
func Open(path string) (*Counter, error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	var b [structBytes]byte
	if _, err := io.ReadFull(f, b[:]); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	switch le := binary.LittleEndian; {
	case le.Uint32(b[magicOffset:]) != magic || le.Uint16(b[versionOffset:]) != version:
		return nil, fmt.Errorf("%s is not a vmclock device of version %d", path, version)
	case le.Uint64(b[flagsOffset:])&counterPresent == 0:
		return nil, nil
	}
	return mapCounter(f)
}

// Load returns a value that changes whenever the machine is loaded from a snapshot. It makes no system call. It ignores
// the structure's sequence lock and byte order, since the counter is one aligned word and callers only compare it for
// equality.
func (c *Counter) Load() uint64 {
	value := c.value.Load()
	runtime.KeepAlive(c)
	return value
}
