// Package oldstore reads the data folder of a stopped server of hashicorp/raft, for Options.Import of package hashicorp.
//
// It opens every file for reading only. It holds a shared lock on the log's database, so it refuses the folder of
// a server that runs, and keeps that server from starting. It checks every checksum that the formats have.
package oldstore

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

var (
	// ErrInUse means that a running server has the folder open.
	ErrInUse = errors.New("it is in use, so stop its server first")
	// ErrDamaged means that a file is not as hashicorp/raft leaves it.
	ErrDamaged = errors.New("it is damaged")
)

func damaged(path string, cause error) error {
	return fmt.Errorf("%s: %w: %w", path, ErrDamaged, cause)
}

// database is a file of bolt or bbolt, which share one format.
type database struct{ db *bbolt.DB }

func openDatabase(path string) (d database, err error) {
	if _, err := os.Stat(path); err != nil {
		return d, err
	}
	err = guarded(func() (err error) {
		d.db, err = bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: 200 * time.Millisecond})
		return err
	})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return d, fmt.Errorf("%s: %w", path, ErrInUse)
	} else if err != nil && !errors.Is(err, os.ErrPermission) {
		return d, damaged(path, err)
	}
	return d, err
}

// view reads one bucket. Any error counts as damage.
func (d database) view(bucket string, read func(*bbolt.Bucket) error) error {
	err := guarded(func() error {
		return d.db.View(func(tx *bbolt.Tx) error {
			if b := tx.Bucket([]byte(bucket)); b != nil {
				return read(b)
			}
			return fmt.Errorf("it has no bucket %q", bucket)
		})
	})
	if err != nil {
		return damaged(d.db.Path(), err)
	}
	return nil
}

func (d database) Close() error { return d.db.Close() }

// guarded calls read, and turns a panic or a memory fault into an error. That is how bbolt reports most damage.
func guarded(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	return read()
}
