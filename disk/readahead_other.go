//go:build !linux

package disk

import "os"

func limitReadAhead(*os.File) {}

func (*osFile) Evict() error { return nil }

type missCounts struct{}

// Prefetch starts reading a part of a file into the page cache. It is only a hint, and has an effect only for real
// files on Linux.
func Prefetch(fsys FS, path string, offset, bytes int64) {}
