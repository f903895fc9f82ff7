//go:build !linux

package disk

import "os"

func limitReadAhead(*os.File) {}

func (*osFile) Evict() error { return nil }

type missCounts struct{}
