// Package buildinfo names the running build. A bug fix keeps its release's name,
// so this is what tells an operator whether a host has the fix.
package buildinfo

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"sync"
)

// Version is the version of Afloat that this source is. The Makefile reads it from this line.
const Version = "0.1.0"

// stamp is the output of `git describe --always --dirty`, set with the linker's -X flag.
// It is used where Go records no commit, as in a linked git worktree.
var stamp string

// Name returns the commit that the program was built from, such as "a6566c3". If the
// source had been modified, a fingerprint of the program follows: "a6566c3+1f2e3d4c".
// Without a commit it is the main module's version, or else "unknown+1f2e3d4c".
func Name() string { return name() }

var name = sync.OnceValue(func() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		info = &debug.BuildInfo{}
	}
	source, exact := describe(info, stamp)
	if exact {
		return source
	}
	return source + "+" + fingerprint()
})

// describe names a build's source. The name is exact if no other source has it.
func describe(info *debug.BuildInfo, stamp string) (source string, exact bool) {
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	switch commit, version := settings["vcs.revision"], info.Main.Version; {
	case commit != "":
		return fmt.Sprintf("%.7s", commit), settings["vcs.modified"] != "true"
	case stamp != "":
		commit, modified := strings.CutSuffix(stamp, "-dirty")
		return commit, !modified
	case version != "" && version != "(devel)":
		return version, true
	}
	return "unknown", false
}

// buildIDBytes is how far into a program the Go linker puts its build id, at most.
const buildIDBytes = 32 << 10

// fingerprint tells programs apart. It reads only their start, because the build id
// there is already a hash of the whole program.
func fingerprint() string {
	path, err := os.Executable()
	if err != nil {
		return "unreadable"
	}
	program, err := os.Open(path)
	if err != nil {
		return "unreadable"
	}
	defer program.Close()
	hash := sha256.New()
	if _, err := io.CopyN(hash, program, buildIDBytes); err != nil {
		return "unreadable"
	}
	return fmt.Sprintf("%.4x", hash.Sum(nil))
}
