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

// crashOutputIn returns the file in a store's folder to which the Go runtime also writes a crash report, after a line
// that names the program. A kill leaves no report. The file is needed because a rollout must halt for a host that has
// crashed, while the operator's own tooling may restart the host without saying so.

func crashOutputIn(store string) string { return filepath.Join(store, "notes", "crash.txt") }

// lastCrash returns the name and build of the program that last started a store, if that run ended in a crash. Every
// start writes the file STORE, so a crash report that is older than STORE belongs to an earlier run.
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

// failedBefore returns the value of [fleet.Options.Failed] for the program with this name. It ignores a crash of
// another build under the same name. With a supervisor it also ignores a crash under another name, since the supervisor
// knows better whether it has given that program up.
func failedBefore(store, name string, supervisor *fleet.Supervisor) string {
	crashed, build := lastCrash(store)
	if crashed == name && build != buildinfo.Name() || crashed != name && supervisor != nil {
		crashed = ""
	}
	return cmp.Or(supervisor.Failed(), crashed)
}

// recordCrashes makes the runtime write any crash report into the store's folder, until [stopRecordingCrashes] is
// called.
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

// stopRecordingCrashes closes the crash file, so that its volume can be unmounted.
func stopRecordingCrashes() { _ = debug.SetCrashOutput(nil, debug.CrashOptions{}) }
