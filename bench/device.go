package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// deviceBytes is all that has been written to the device under a folder, by anyone, or 0 if
// that is not known. A process's own count is of pages dirtied, which may be more.
func deviceBytes(dir string) float64 {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return 0
	}
	counters, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	const sectorsWritten = 6
	fields := strings.Fields(string(counters))
	if len(fields) <= sectorsWritten {
		return 0
	}
	sectors, _ := strconv.ParseFloat(fields[sectorsWritten], 64)
	return sectors * 512
}

// folderBytes adds up the lengths of the files under a folder. Those that are deleted meanwhile are left out.
func folderBytes(dir string) (total float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += float64(info.Size())
		}
		return nil
	})
	return total
}
