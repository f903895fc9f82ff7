package scenario

import (
	"reflect"

	"github.com/afloat-raft/afloat"
)

// setProcessBoot makes a host pass for an earlier process, like a VM that is restored with its memory.
func setProcessBoot(c *afloat.Config, boot uint64) {
	*(*uint64)(reflect.ValueOf(c).Elem().FieldByName("processBoot").Addr().UnsafePointer()) = boot
}
