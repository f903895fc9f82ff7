package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// processes are this one, and any hosts that it has started.
var processes = []int{os.Getpid()}

// numberIn returns the nth number behind a label in one of Linux's files about a process.
func numberIn(pid int, file, label string, n int) int64 {
	text, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/", file))
	_, rest, _ := strings.Cut(string(text), label)
	fields := append(strings.Fields(rest), make([]string, n+1)...)
	number, _ := strconv.ParseInt(fields[n], 10, 64)
	return number
}

// usage is what all processes have used so far.
type usage struct {
	cpu          time.Duration
	writtenBytes int64
}

// retired is the CPU time of the processes that have been killed. Linux adds the bytes that they have written to this process's.
var retired usage

func retire(pid int) {
	retired.cpu, processes = retired.plus(pid).cpu, slices.DeleteFunc(processes, func(other int) bool { return other == pid })
}

func usageNow() usage {
	u := retired
	for _, pid := range processes {
		u = u.plus(pid)
	}
	return u
}

func (u usage) plus(pid int) usage {
	const userTicks, systemTicks, tick = 11, 12, 10 * time.Millisecond
	u.cpu += time.Duration(numberIn(pid, "stat", ") ", userTicks)+numberIn(pid, "stat", ") ", systemTicks)) * tick
	u.writtenBytes += numberIn(pid, "io", "write_bytes:", 0)
	return u
}

// peakMiB returns the most memory that each process has held.
func peakMiB() (peaks []int64) {
	for _, pid := range processes {
		peaks = append(peaks, numberIn(pid, "status", "VmHWM:", 0)>>10)
	}
	return peaks
}

// bytesIn returns the size of the files under a folder, without write-ahead logs.
func bytesIn(dir string) (total int64) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && filepath.Ext(path) != ".log" {
			total += info.Size()
		}
		return nil
	})
	return total
}
