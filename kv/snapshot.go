package kv

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A snapshot is snapshotMagic; then in key order, for each key, a byte 1, the
// key and the value, each with its length; then a byte 0. It is the same at
// every level, and equal states give equal bytes.
const snapshotMagic = "afloat kv 1\n"

var errBadSnapshot = errors.New("it is damaged, or of an unknown format")

func (m *machine) Snapshot(afloat.Point) func(io.Writer) error {
	contents := m.table.freeze()
	return func(to io.Writer) error {
		w := bufio.NewWriterSize(to, 32<<10)
		head := []byte(snapshotMagic)
		for key, value := range contents {
			head = appendLength(appendString(append(head, 1), key), value)
			_, _ = w.Write(head) // an error sticks, and is seen on the next line
			if _, err := w.Write(value); err != nil {
				return err
			}
			head = head[:0]
		}
		_, _ = w.Write(append(head, 0))
		return w.Flush()
	}
}

// Restore drops the old state first: there may be no room for both.
func (m *machine) Restore(_ afloat.Point, from io.Reader) error {
	m.table = newTable()
	if err := m.load(bufio.NewReader(from)); err != nil {
		return fmt.Errorf("kv: restore a snapshot: %w", err)
	}
	return nil
}

func (m *machine) load(r *bufio.Reader) error {
	magic := make([]byte, len(snapshotMagic))
	if _, err := io.ReadFull(r, magic); err != nil {
		return err
	}
	if string(magic) != snapshotMagic {
		return errBadSnapshot
	}
	var key, value []byte
	for {
		more, err := r.ReadByte()
		switch {
		case err != nil || more == 0:
			return err
		case more != 1:
			return errBadSnapshot
		}
		if key, err = readSized(r, key); err != nil {
			return err
		}
		if value, err = readSized(r, value); err != nil {
			return err
		}
		m.table.set(key, value)
	}
}

// readSized reads a length and that many bytes, into buf if they fit.
func readSized(r *bufio.Reader, buf []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if size > MaxValueBytes {
		return nil, errBadSnapshot
	}
	buf = slices.Grow(buf[:0], int(size))[:size]
	_, err = io.ReadFull(r, buf)
	return buf, err
}
