//go:build !linux

package disk

import "os"

func openDirect(*os.File) *os.File { return nil }
