package main

import (
	"bytes"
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
	const sectorsWritten = 6
	return 512 * deviceCounter(dir, sectorsWritten)
}

// deviceWrites is how many writes and flushes that device has completed.
func deviceWrites(dir string) float64 {
	const writesCompleted = 4
	return deviceCounter(dir, writesCompleted)
}

// deviceCounter returns one field of the kernel's statistics of the device under a folder, or 0.
func deviceCounter(dir string, field int) float64 {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return 0
	}
	counters, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	return number(strings.Fields(string(counters)), field)
}

// packets is how many TCP segments the machine has sent, or 0 if that is not known.
func packets() float64 {
	counters, _ := os.ReadFile("/proc/net/snmp")
	const outSegs = 11
	return number(strings.Fields(string(counters[max(0, bytes.LastIndex(counters, []byte("Tcp:"))):])), outSegs)
}

func number(fields []string, i int) (n float64) {
	if i < len(fields) {
		n, _ = strconv.ParseFloat(fields[i], 64)
	}
	return n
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
