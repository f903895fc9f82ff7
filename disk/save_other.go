//go:build !linux || !(amd64 || arm64)

package disk

import "time"

const canSaveAtOnce = false

func saveAtOnce(*joiner, ...Write) (made bool, longer time.Duration, err error) { return false, 0, nil }

func (*osFile) ext4Device() uint64 { return 0 }

func (*osFile) writtenUpTo(offset int64) int64 { return offset }
