package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/clientport"
)

// KeepDoorEnv tells a supervisor to leave its proxy (door) running when it exits, for the next supervisor to find. The
// value is a path, to which ".pid" and ".log" are added for the proxy's files.
const KeepDoorEnv = "AFLOAT_KEEP_DOOR"

// UnmarkedWritesEnv is an environment variable with the same effect as --unmarked-writes. Unlike that flag, it does not
// keep a program of version 0.0.6 (4e5f285d) from starting. A cluster remembers the value that it was created with, for
// commands that are run without it.
const UnmarkedWritesEnv = "AFLOAT_UNMARKED_WRITES"

// OpenDoorLog opens the log of a proxy that outlives its supervisor, and takes a shared lock on it. The proxy's
// successors inherit the lock, so it is held exactly as long as any of those processes lives.
func OpenDoorLog(path string) (*os.File, error) {
	log, err := os.OpenFile(path+".log", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(log.Fd()), syscall.LOCK_SH); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

// DoorLogFile returns the path of the log of a host's proxy.
func (c *Cluster) DoorLogFile(id afloat.HostID) string { return c.doorFile(id, ".log") }

func (c *Cluster) doorFile(id afloat.HostID, suffix string) string {
	return filepath.Join(c.Dir, fmt.Sprint("door-", id, suffix))
}

// doorRuns reports whether any process of a host's proxy is alive, including one that has handed over to a successor.
func (c *Cluster) doorRuns(id afloat.HostID) bool {
	return isLocked(c.DoorLogFile(id), syscall.LOCK_EX)
}

// DoorPID returns the id of the process that accepts on a host's client port.
func (c *Cluster) DoorPID(id afloat.HostID) (int, error) {
	pid := pidIn(c.doorFile(id, ".pid"))
	if pid <= 1 || !c.doorRuns(id) {
		return 0, fmt.Errorf("the door of host %d is not running", id)
	}
	return pid, nil
}

// awaitDoors waits until the hosts' proxies have saved their cluster's id, and so can serve while those hosts are down.
// It waits only briefly, since a proxy on a full disk cannot write that file.
func (c *Cluster) awaitDoors(ctx context.Context, hosts []fleet.Host) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for _, h := range hosts {
		for c.Running(h.ID) && c.doorRuns(h.ID) {
			if _, err := os.Stat(clientport.ClusterIDFile(c.file(h.ID, ".release"))); err == nil || pause(ctx) != nil {
				break
			}
		}
	}
}

// StopDoor stops the proxy of a host that is down, and returns once all of the proxy's processes have exited. Clients
// resend requests that get no answer, so the proxy is killed only if it takes longer than [clientport.StopTime].
func (c *Cluster) StopDoor(ctx context.Context, id afloat.HostID) error {
	for told, began := 0, time.Now(); c.doorRuns(id); {
		signals, overdue := []syscall.Signal{syscall.SIGTERM, syscall.SIGCONT}, time.Since(began) > clientport.StopTime+time.Second
		if overdue {
			signals = []syscall.Signal{syscall.SIGKILL}
		}
		if pid, err := c.DoorPID(id); err == nil && (pid != told || overdue) {
			told = pid
			for _, signal := range signals {
				if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
					return fmt.Errorf("stop the door of host %d: %w", id, err)
				}
			}
		}
		if err := pause(ctx); err != nil {
			return fmt.Errorf("the door of host %d has not stopped yet; see %s: %w", id, c.DoorLogFile(id), err)
		}
	}
	return removeFiles(c.doorFile(id, ".pid"))
}
