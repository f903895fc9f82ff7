// Package programfile is how `afloat supervise` tells its host which files its releases are, so that the host can see what becomes of them.
package programfile

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const variable = "AFLOAT_RELEASE_FILES"

// File is a program's file as it was at one time.
type File struct {
	Path string `json:"path"`
	// Size and Modified are zero if there was nothing to run.
	Size     int64 `json:"size,omitempty"`
	Modified int64 `json:"modified_ns,omitempty"`
}

// Named returns a file that has not been looked at. Its path holds in any working folder.
func Named(path string) File {
	if whole, err := filepath.Abs(path); err == nil && strings.ContainsRune(path, filepath.Separator) {
		path = whole
	}
	return File{Path: path}
}

// At looks at the file that a command of this name would run.
func At(path string) File {
	f := Named(path)
	if found, err := exec.LookPath(path); err == nil {
		if info, err := os.Stat(found); err == nil {
			f.Size, f.Modified = info.Size(), info.ModTime().UnixNano()
		}
	}
	return f
}

// Missing reports whether there was nothing to run.
func (f File) Missing() bool { return f.Size == 0 }

// Env returns the entry of a host's environment that describes some files, by their releases.
func Env(files map[string]File) string {
	text, _ := json.Marshal(files) //nolint:errchkjson // plain values
	return variable + "=" + string(text)
}

// FromEnv returns what this process was told, if anything.
func FromEnv() (files map[string]File) {
	_ = json.Unmarshal([]byte(os.Getenv(variable)), &files)
	return files
}
