// Ambush freezes a host in the middle of a backend switch, so that a power loss can be aimed at it.
//
//	ambush STORE_FOLDER FILE PID COMMAND...
//
// It runs the command, with the backend that is not the authority as a last argument, and stops
// the process as soon as FILE (STORE.tmp or STORE) names that one first. It prints what it caught.
package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"
)

var backends = regexp.MustCompile("flat|pebble")

func main() {
	err := errors.New("usage: ambush STORE_FOLDER FILE PID COMMAND ARGUMENTS")
	if args := os.Args[1:]; len(args) > 3 {
		err = ambush(args[0], args[1], args[2], args[3:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func ambush(folder, file, process string, command []string) error {
	pid, err := strconv.Atoi(process)
	if err != nil {
		return err
	}
	authority := func(file string) string {
		record, _ := os.ReadFile(filepath.Join(folder, file)) // an absent one names none
		return string(backends.Find(record))
	}
	target := map[string]string{"flat": "pebble", "pebble": "flat"}[authority("STORE")]
	if target == "" {
		return fmt.Errorf("%s holds no store", folder)
	}
	events, err := syscall.InotifyInit1(syscall.IN_CLOEXEC)
	if err != nil {
		return err
	}
	if _, err := syscall.InotifyAddWatch(events, folder, syscall.IN_MODIFY|syscall.IN_MOVED_TO); err != nil {
		return err
	}
	if err := exec.Command(command[0], append(command[1:], target)...).Start(); err != nil {
		return err
	}
	for buffer := make([]byte, 4096); authority(file) != target && authority("STORE") != target; {
		if _, err := syscall.Read(events, buffer); err != nil && !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(100 * time.Millisecond) // for a system call in flight
	fmt.Printf("frozen on the way to %s: STORE names %q, and STORE.tmp %q\n", target, authority("STORE"), authority("STORE.tmp"))
	return nil
}
