package state

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// errWedged means that a write to the disk has failed, and that Pebble may hold its locks for ever.
var errWedged = errors.New("the kit's database cannot write")

// fuse keeps failed writes from an open Pebble, which would end the process, in some cases without naming the cause.
// It fails the database instead, and the write never returns. The files are then as after a crash.
func (db *DB) fuse(err error) error {
	if err != nil && db.opened.Load() {
		db.fail(fmt.Errorf("%w: %w", errWedged, err))
		select {}
	}
	return err
}

// fusedFS is Pebble's view of the disk.
type fusedFS struct {
	vfs.FS
	db *DB
}

func (f fusedFS) file(file vfs.File, err error) (vfs.File, error) {
	if f.db.fuse(err) != nil {
		return nil, err
	}
	return fusedFile{file, f.db}, nil
}

func (f fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.file(f.FS.Create(name, category))
}

func (f fusedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.file(f.FS.ReuseForWrite(from, to, category))
}

func (f fusedFS) OpenDir(name string) (vfs.File, error) { return f.file(f.FS.OpenDir(name)) }

type fusedFile struct {
	vfs.File
	db *DB
}

func (f fusedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.db.fuse(err)
}

func (f fusedFile) SyncTo(length int64) (bool, error) {
	whole, err := f.File.SyncTo(length)
	return whole, f.db.fuse(err)
}

func (f fusedFile) Sync() error     { return f.db.fuse(f.File.Sync()) }
func (f fusedFile) SyncData() error { return f.db.fuse(f.File.SyncData()) }
func (f fusedFile) Close() error    { return f.db.fuse(f.File.Close()) }
