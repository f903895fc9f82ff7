//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// folderEnv names the working folder to the copy of this program that runs inside the namespaces.
const folderEnv = "AFLOAT_WIDE_FOLDER"

// isolated starts this program again as the first process of new namespaces, where it calls work with a folder in memory.
func isolated(work func(dir string) error) error {
	if dir := os.Getenv(folderEnv); dir != "" && os.Getpid() == 1 {
		if err := syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""); err != nil {
			return fmt.Errorf("make the mounts private: %w", err)
		}
		_, err := tool("ip", "link", "set", "lo", "up")
		err = errors.Join(err, mount("proc", "/proc"), mount("tmpfs", dir), mount("tmpfs", "/dev/shm"))
		if err != nil {
			return err
		}
		return work(dir)
	}
	dir, err := os.MkdirTemp("", "afloat-wide-")
	if err != nil {
		return err
	}
	defer os.Remove(dir)
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), folderEnv+"="+dir), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS | syscall.CLONE_NEWNET | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	return cmd.Run()
}

func mount(kind, dir string) error {
	if err := syscall.Mount(kind, dir, kind, 0, ""); err != nil {
		return fmt.Errorf("mount %s on %s: %w", kind, dir, err)
	}
	return nil
}

func tool(name string, args ...string) ([]byte, error) {
	out, err := exec.Command(name, args...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return out, nil
}
