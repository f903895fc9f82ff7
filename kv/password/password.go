// Package password follows a password file, so that a password can be replaced without a restart.
//
// A file holds one password: all of its text, without a byte order mark and the white space around it. While a password is being
// replaced, a second file beside the first, with ".next" added to its name, holds the new one, and both are in force.
// Renaming the second file over the first withdraws the old password, and deleting the second file withdraws the new one.
//
// A file that is empty, unreadable or seems half-written changes nothing, nor does a first file that is missing.
package password

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	nextSuffix = ".next"
	readEvery  = time.Second
	// maxBytes bounds a file, in case the wrong one is named.
	maxBytes = 64 << 10
	// minUnendedBytes is the shortest new password that is accepted without a line end after it. Without one the file
	// may be half-written, and a shorter prefix of a password could be guessed.
	minUnendedBytes = 16
)

// File is a password file that is being followed. It is safe for concurrent use.
type File struct {
	path    string
	log     *slog.Logger
	inForce atomic.Pointer[[]string]

	mu        sync.Mutex
	last      []string // the last good reading
	complaint string   // the last that was logged, or "" if the files are good
}

// Watch reads a password file, and again every second until ctx ends. It fails if the file cannot be read now, or is empty.
// A pipe is read only once. The logger, which may be nil, is told of changes and of files that cannot be used, and never of a password.
func Watch(ctx context.Context, path string, log *slog.Logger) (*File, error) {
	first, _, err := read(path)
	if err != nil {
		return nil, err
	}
	f := &File{path: path, log: cmp.Or(log, slog.Default()), last: []string{first}}
	f.inForce.Store(&[]string{first})
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return f, nil
	}
	f.reload()
	go func() {
		for ticks := time.Tick(readEvery); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				f.reload()
			}
		}
	}()
	return f, nil
}

// Passwords returns the passwords that are in force, with the one that will last longest first. There is always at
// least one. The caller must not change the slice. A password is in force within a second of being written, and ends
// between one and two seconds after it is withdrawn.
func (f *File) Passwords() []string { return *f.inForce.Load() }

// Outdated reports whether the file has a password that f has rejected as half-written, but that a newly started
// process would accept.
func (f *File) Outdated() bool {
	first, _, err := read(f.path)
	if err != nil || slices.Contains(f.Passwords(), first) {
		return false
	}
	f.reload()
	return !slices.Contains(f.Passwords(), first)
}

// reload puts the passwords of the last two good readings in force. So a file that is deleted and at once written again withdraws nothing.
func (f *File) reload() {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, err := f.readBoth()
	if err == nil {
		f.complaint = ""
	} else if f.complaint != err.Error() {
		f.complaint = err.Error()
		f.log.Warn("a password file cannot be used, so its last good password stays in force", "err", err)
	}
	all := slices.Clone(now)
	for _, password := range f.last {
		if !slices.Contains(all, password) {
			all = append(all, password)
		}
	}
	f.last = now
	if former := f.inForce.Swap(&all); !slices.Equal(*former, all) {
		f.log.Info("the passwords have changed", "file", f.path, "in_force", len(all))
	}
}

// readBoth returns the next password, if there is one, and then the present one. With an error, it returns what stays in force.
// It reads the second file first, so a rename between the two reads cannot hide the new password.
func (f *File) readBoth() ([]string, error) {
	next, nextErr := f.readWhole(f.path + nextSuffix)
	present, err := f.readWhole(f.path)
	switch {
	case err != nil:
		return f.last, err
	case errors.Is(nextErr, fs.ErrNotExist):
		return []string{present}, nil
	case nextErr != nil: // A bad second file must not keep a password that the first has withdrawn.
		return append(slices.Clone(f.last[:len(f.last)-1]), present), nextErr
	}
	return []string{next, present}, nil
}

// readWhole is read, but fails if the file may hold only the beginning of a password.
func (f *File) readWhole(path string) (string, error) {
	password, ended, err := read(path)
	if err != nil || ended || slices.Contains(f.last, password) {
		return password, err
	}
	if len(password) < minUnendedBytes || slices.ContainsFunc(f.last, func(known string) bool { return strings.HasPrefix(known, password) }) {
		return "", fmt.Errorf("%s seems half-written; if it is whole, end it with a newline", path)
	}
	return password, nil
}

// read returns the password in a file, and whether a line end follows it.
func read(path string) (password string, ended bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", false, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxBytes+1))
	text := strings.TrimPrefix(string(data), "\uFEFF")
	switch password = strings.TrimSpace(text); {
	case err != nil:
		return "", false, err
	case len(data) > maxBytes:
		return "", false, fmt.Errorf("%s has over %d bytes, which is too long for a password", path, maxBytes)
	case strings.Trim(password, "\x00") == "": // A crash can leave zeros in place of what was written.
		return "", false, fmt.Errorf("%s is empty; put the password in it, or name no password file", path)
	case strings.HasPrefix(text, "\xff\xfe"), strings.HasPrefix(text, "\xfe\xff"):
		return "", false, fmt.Errorf("%s is in UTF-16; save it as UTF-8", path)
	}
	return password, strings.HasSuffix(text, "\n"), nil
}
