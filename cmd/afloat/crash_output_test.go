package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/internal/buildinfo"
)

func TestAHostWithoutASupervisorNamesTheProgramThatHasCrashedOnItsStore(t *testing.T) {
	for output, want := range map[string]string{
		"v1 " + buildinfo.Name() + "\n":      "",
		"v1 " + buildinfo.Name() + "\npanic": "v1",
		"v1 another\npanic":                  "",
		"v2 another\npanic":                  "v2",
	} {
		store := t.TempDir()
		if err := errors.Join(os.WriteFile(filepath.Join(store, "STORE"), nil, 0o600),
			os.Mkdir(filepath.Join(store, "notes"), 0o700), os.WriteFile(crashOutputIn(store), []byte(output), 0o600)); err != nil {
			t.Fatal(err)
		}
		if got := failedBefore(store, "v1", nil); got != want {
			t.Errorf("after %q, it says that %q has failed", output, got)
		}
	}
}
