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
// So equal books give equal bytes, however their files are laid out. The stamp is left out:
// replicas store theirs at different moments, and Restore is given the right one.

const (
	// recordsPerTransaction bounds the memory that a restore takes.
	recordsPerTransaction = 100_000
	maxRecordBytes        = 1 << 20
)

// Snapshot opens a read transaction, which keeps seeing the book as it is now while Apply goes on.
func (b *Book) Snapshot(afloat.Point) func(io.Writer) error {
	r := b.begin(false)
	return func(to io.Writer) error {
		defer r.end()
		w := bufio.NewWriterSize(to, 64<<10)
		r.each("", func(key, value []byte) error {
			if string(key) == stampKey {
				return nil
			}
			return errors.Join(writeSized(w, key), writeSized(w, value))
		})
		if r.err != nil {
			return r.err
		}
		if err := writeSized(w, nil); err != nil {
			return err
		}
		return w.Flush()
	}
}

// Restore fills a new file, and renames it over the old, so a crash leaves one or the other.
func (b *Book) Restore(at afloat.Point, from io.Reader) error {
	path := b.path + ".new"
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	staged, _, err := Open(path)
	if err != nil {
		return err
	}
	defer os.Remove(path)
	in := bufio.NewReader(from)
	for more := true; more && err == nil; {
		err = staged.update(func(r *records) {
			more = r.readSome(in)
			r.put(stampKey, at.Stamp)
		})
	}
	if err := errors.Join(err, staged.Close()); err != nil {
		return err
	}
	if err := b.checkName(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := b.Close(); err != nil {
		return err
	}
	if err := os.Rename(path, b.path); err != nil {
		return err
	}
	_, err = b.open()
	return err
}

func (r *records) readSome(in *bufio.Reader) (more bool) {
	r.do(func(bucket *bolt.Bucket) error { bucket.FillPercent, r.list().FillPercent = 0.9, 0.9; return nil }) // the keys come in order
	for range recordsPerTransaction {
		key, err := readSized(in)
		if r.fail(err); len(key) == 0 {
			return false
		}
		value, err := readSized(in)
		r.fail(err)
		r.putJSON(key, value)
	}
	return true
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
