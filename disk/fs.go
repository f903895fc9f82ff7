// Package disk is the interface between Afloat and the file system. Every byte that a store or a backend keeps passes
// through an [FS], so that I/O can be rate-limited (paced) in production, and lost, torn or refused in tests.
//
// It assumes the following of a real disk. Bytes written to a file are durable once [File.Sync] has returned nil. A
// name that was created, renamed or removed is durable once [FS.SyncDir] of its folder has returned nil. Before that, a
// power loss may keep any part of the changes, in any order, torn at 512-byte sectors.
package disk

import (
	"errors"
	"io"
	"syscall"
)

// OutOfSpace reports whether an error means that the disk is full, or the user's quota.
func OutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// FS is a file system. Its errors match io/fs.ErrNotExist, syscall.ENOSPC and
// their like under errors.Is. It is safe for concurrent use.
type FS interface {
	// Create makes an empty file for reading and writing, emptying any that exists.
	Create(path string) (File, error)
	// Open opens an existing file for reading.
	Open(path string) (File, error)
	// Edit opens an existing file for reading and writing.
	Edit(path string) (File, error)
	// Remove removes a file or an empty folder.
	Remove(path string) error
	// Rename atomically replaces to with from.
	Rename(from, to string) error
	// Link makes to, which must not exist, a hard link to the file from. It fails if the two are on different file
	// systems, or on one without hard links.
	Link(from, to string) error
	// MkdirAll makes a folder and its parents, durably.
	MkdirAll(dir string) error
	// List returns what a folder holds, sorted by name.
	List(dir string) ([]Info, error)
	// SyncDir makes the names in a folder durable.
	SyncDir(dir string) error
	// Lock takes an exclusive lock on an existing folder or file without changing it, or fails at once with ErrLocked.
	// The lock ends with the process. A lock on a file also excludes programs that lock it with fcntl or, on Windows,
	// that open it without sharing.
	Lock(path string) (io.Closer, error)
	// Free returns how many more bytes fit on the disk that holds dir, which is 0 if it has no inode left.
	Free(dir string) (int64, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the file's bytes and size durable. After a failure, what the
	// file holds is unknown, and a second Sync proves nothing.
	Sync() error
	Truncate(size int64) error
	// Allocate grows the file to size with zeros, and reserves their space on the disk, which Truncate need not do. If
	// there is too little space, the file may grow part of the way. On Linux it also reserves space for any holes in
	// the file.
	Allocate(size int64) error
	Size() (int64, error)
	// Links returns the file's number of hard links.
	Links() (int, error)
	// Evict drops the file's synced bytes from the page cache, so that the next
	// read of them comes from the device. Of real systems, only Linux does so.
	Evict() error
}

// Info describes one name in a folder.
type Info struct {
	Name  string
	Size  int64
	IsDir bool
}
