package book

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	bolt "go.etcd.io/bbolt"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

// Book is one group's state machine. Its file is the only copy of its state on this
// host, so a restart replays just the commands that the file lacks.
type Book struct {
	path string
	db   *bolt.DB
}

// Kind keeps each group's book in a file in dir.
func Kind(dir string) afloat.Kind {
	return afloat.Kind{
		Name: "ledger", Level: Level, ConcurrentQueries: true,
		Open: func(group afloat.GroupID) (afloat.StateMachine, uint64, error) {
			return Open(filepath.Join(dir, fmt.Sprint("book-", group)))
		},
		// Every transaction is synced, so there is nothing left to do but say how far they go.
		Sync: func(sm afloat.StateMachine) (uint64, error) { return sm.(*Book).applied() },
		Close: func(sm afloat.StateMachine, removed bool) {
			if b := sm.(*Book); b.Close() == nil && removed {
				_ = os.Remove(b.path) // if it stays, a later replica stops and says so
			}
		},
	}
}

// Open opens or creates a book, and returns the index of its last command.
func Open(path string) (b *Book, applied uint64, err error) {
	b = &Book{path: path}
	if err = b.open(); err != nil {
		return nil, 0, err
	}
	if applied, err = b.applied(); err != nil {
		return nil, 0, errors.Join(err, b.Close())
	}
	return b, applied, nil
}

func (b *Book) open() error {
	// A large map lets Apply grow the file while a snapshot reads it.
	db, err := bolt.Open(b.path, 0o600, &bolt.Options{InitialMmapSize: min(64<<30, math.MaxInt/4), FreelistType: bolt.FreelistMapType})
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bolt.Tx) error {
		_, err := tx.CreateBucketIfNotExists(bucketName)
		return err
	})
	// The log will be cut on this file's word, so its name must be durable too.
	if err = errors.Join(err, disk.OS().SyncDir(filepath.Dir(b.path))); err != nil {
		return errors.Join(err, db.Close())
	}
	b.db = db
	return nil
}

func (b *Book) applied() (index uint64, err error) {
	err = b.db.View(func(tx *bolt.Tx) error {
		r := recordsOf(tx)
		r.get(appliedKey, &index)
		return r.err
	})
	return index, err
}

// Close may be called more than once.
func (b *Book) Close() error { return b.db.Close() }
