package book

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"

	bolt "go.etcd.io/bbolt"

	"github.com/afloat-raft/afloat"
)

// A snapshot is each key and value in order, after its length, and then an empty key.
// So equal books give equal bytes, however their files are laid out.

const (
	// recordsPerTransaction bounds the memory that a restore takes.
	recordsPerTransaction = 100_000
	maxRecordBytes        = 1 << 20
)

// Snapshot holds a read transaction, which sees the book as it is now however Apply goes on.
func (b *Book) Snapshot(afloat.Point) func(io.Writer) error {
	tx, err := b.db.Begin(false)
	return func(to io.Writer) error {
		if err != nil {
			return err
		}
		w := bufio.NewWriterSize(to, 64<<10)
		err := tx.Bucket(bucketName).ForEach(func(key, value []byte) error {
			return errors.Join(writeSized(w, key), writeSized(w, value))
		})
		return errors.Join(err, writeSized(w, nil), w.Flush(), tx.Rollback())
	}
}

// Restore fills a new file, and renames it over the old, so a crash leaves one or the other.
func (b *Book) Restore(_ afloat.Point, from io.Reader) error {
	path := b.path + ".new"
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	staged, _, err := Open(path)
	if err != nil {
		return err
	}
	defer os.Remove(path)
	r := bufio.NewReader(from)
	for more := true; more && err == nil; {
		err = staged.db.Update(func(tx *bolt.Tx) (err error) {
			more, err = readSome(r, tx.Bucket(bucketName))
			return err
		})
	}
	if err := errors.Join(err, staged.Close()); err != nil {
		return err
	}
	if err := errors.Join(b.Close(), os.Rename(path, b.path)); err != nil {
		return err
	}
	return b.open()
}

func readSome(r *bufio.Reader, into *bolt.Bucket) (more bool, err error) {
	into.FillPercent = 0.9 // the keys come in order
	for range recordsPerTransaction {
		key, err := readSized(r)
		if err != nil || len(key) == 0 {
			return false, err
		}
		value, err := readSized(r)
		if err == nil {
			err = into.Put(key, value)
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

func writeSized(w *bufio.Writer, b []byte) error {
	_, err := w.Write(append(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(b))), b...))
	return err
}

func readSized(r *bufio.Reader) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil || size > maxRecordBytes {
		return nil, errors.Join(errors.New("the snapshot is cut short or malformed"), err)
	}
	b := make([]byte, size)
	_, err = io.ReadFull(r, b)
	return b, err
}
