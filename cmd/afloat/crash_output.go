package main

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/buildinfo"
)

// A rollout must halt for a host that has crashed, but the operator's own tooling revives it and says nothing.
// So the runtime also writes the report of a crash into the store's folder, behind a line that names the program. A kill leaves no report.

func crashOutputIn(store string) string { return filepath.Join(store, "notes", "crash.txt") }

// lastCrash returns the name and the build of the program that last started a store, if that start ended in a crash. Every start writes STORE.
func lastCrash(store string) (name, build string) {
	text, unread := os.ReadFile(crashOutputIn(store))
	ended, unseen := os.Stat(crashOutputIn(store))
	started, err := os.Stat(filepath.Join(store, "STORE"))
	program, report, _ := strings.Cut(string(text), "\n")
	if errors.Join(unread, unseen, err) != nil || report == "" || started.ModTime().After(ended.ModTime()) {
		return "", ""
	}
	name, build, _ = strings.Cut(program, " ")
	return name, build
}

// failedBefore returns the value for [fleet.Options.Failed] of a program with this name. The crash of another build under
// the same name says nothing of this one. A supervisor knows better than the store whether it has given up another name.
func failedBefore(store, name string, supervisor *fleet.Supervisor) string {
	crashed, build := lastCrash(store)
	if crashed == name && build != buildinfo.Name() || crashed != name && supervisor != nil {
		crashed = ""
	}
	return cmp.Or(supervisor.Failed(), crashed)
}

// recordCrashes lasts until [stopRecordingCrashes].
func recordCrashes(store, name string) error {
	if err := os.MkdirAll(filepath.Dir(crashOutputIn(store)), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(crashOutputIn(store), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(name + " " + buildinfo.Name() + "\n")
	return errors.Join(err, debug.SetCrashOutput(f, debug.CrashOptions{}), f.Close())
}

// stopRecordingCrashes closes the file, so that its volume can be unmounted.
func stopRecordingCrashes() { _ = debug.SetCrashOutput(nil, debug.CrashOptions{}) }
