package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"os"

	"github.com/afloat-raft/afloat"
)

const kindName = "journal"

// journal is a state machine that appends every command to a file. It costs next to nothing, so the library is what is
// measured. Its stamp is kept in memory, which is enough only because no host restarts.
type journal struct {
	file  *os.File
	stamp *afloat.Stamp
}

func journalKind(path string) afloat.Kind {
	var open journal
	open.stamp = new(afloat.Stamp)
	return afloat.Kind{
		Name: kindName,
		Open: func(afloat.GroupID) (_ afloat.StateMachine, _ afloat.Stamp, err error) {
			open.file, err = os.OpenFile(path, os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
			return open, *open.stamp, err
		},
		SetAside: func(afloat.GroupID) error { return os.Rename(path, path+".aside") },
		Sync:     func(afloat.StateMachine, afloat.Point) (afloat.Stamp, error) { return *open.stamp, open.file.Sync() },
		Close:    func(afloat.StateMachine, bool) { open.file.Close() },
	}
}

func (j journal) Apply(batch []*afloat.Command) error {
	for _, command := range batch {
		if _, err := j.file.Write(command.Data); err != nil {
			return err
		}
		*j.stamp = command.Stamp
	}
	return nil
}

// Query returns the file's path.
func (j journal) Query(context.Context, []byte) ([]byte, error) { return []byte(j.file.Name()), nil }

func (j journal) Snapshot(afloat.Point) func(io.Writer) error {
	size, err := j.file.Seek(0, io.SeekEnd)
	return func(w io.Writer) error {
		if err == nil {
			_, err = io.Copy(w, io.NewSectionReader(j.file, 0, size))
		}
		return err
	}
}

// Restore syncs as it goes, as a database would. One sync of gigabytes would stall the log.
func (j journal) Restore(at afloat.Point, r io.Reader) error {
	err := j.file.Truncate(0)
	for err == nil {
		if _, err = io.CopyN(j.file, r, 1<<20); err == nil {
			err = j.file.Sync()
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	*j.stamp = at.Stamp
	return nil
}

func writeRandom(path string, size int64) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.CopyN(f, rand.NewChaCha8([32]byte{}), size)
	return errors.Join(err, f.Sync(), f.Close())
}

// sumOf hashes a replica's file, once that has every committed write.
func sumOf(ctx context.Context, group *afloat.Group) ([]byte, error) {
	path, err := group.Read(ctx, nil)
	if err != nil {
		return nil, err
	}
	f, err := os.Open(string(path))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, f)
	return sum.Sum(nil), err
}
