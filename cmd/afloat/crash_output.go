package main

import (
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
)

// A rollout must halt for a host that has crashed, but a supervisor of 93481c62, or the operator's own tooling, revives it and says nothing.
// So the runtime also writes the report of a crash into the store's folder, behind a line that names the program. A kill leaves no report.

func crashOutputIn(store string) string { return filepath.Join(store, "notes", "crash.txt") }

// hasCrashed reports whether the last start of a store was by this program, and ended in a crash. Every start writes STORE.
func hasCrashed(store, program string) bool {
	text, unread := os.ReadFile(crashOutputIn(store))
	ended, unseen := os.Stat(crashOutputIn(store))
	started, err := os.Stat(filepath.Join(store, "STORE"))
	report, own := strings.CutPrefix(string(text), program+"\n")
	return errors.Join(unread, unseen, err) == nil && own && report != "" && !started.ModTime().After(ended.ModTime())
}

// recordCrashes lasts until [stopRecordingCrashes].
func recordCrashes(store, program string) error {
	if err := os.MkdirAll(filepath.Dir(crashOutputIn(store)), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(crashOutputIn(store), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(program + "\n")
	return errors.Join(err, debug.SetCrashOutput(f, debug.CrashOptions{}), f.Close())
}

// stopRecordingCrashes closes the file, so that its volume can be unmounted.
func stopRecordingCrashes() { _ = debug.SetCrashOutput(nil, debug.CrashOptions{}) }
