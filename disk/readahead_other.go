//go:build !linux

package disk

import "os"

func limitReadAhead(*os.File) {}

func (*osFile) Evict() error { return nil }

type missCounts struct{}

// Prefetch begins to bring a part of a file into the page cache. It is only advice, which only Linux's own files take.
func Prefetch(fsys FS, path string, offset, bytes int64) {}
