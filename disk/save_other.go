//go:build !linux || !(amd64 || arm64)

package disk

import "time"

const canSaveAtOnce = false

func saveAtOnce(...Write) (made bool, longer time.Duration, err error) { return false, 0, nil }
