package kv

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/move"
)

// A snapshot begins with snapshotMagic. Each key follows, in order, as the byte 1, the key and the value, each with its
// length. The byte 0 ends it. Equal states give equal bytes.
//
// In a group that has taken part in a slot move, the last byte is 3 instead. It is followed by the group's encoded
// [move.State], and by the offset that request ids add to its log indexes ([afloat.Command].Base).
const snapshotMagic = "afloat kv 1\n"

var errBadSnapshot = errors.New("it is damaged, or of an unknown format")

func (m *machine) Snapshot(at afloat.Point) func(io.Writer) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	contents, end := m.table.freeze(), []byte{0}
	moves := m.encodedMoves()
	switch {
	case at.Behind && at.Level >= LevelMove: // A restore has no fleet yet that could tell whether slots have moved.
		moves = move.Doubt(moves, 0)
	case at.Recovering && m.mover != nil:
		moves = m.mover.doubt(moves)
	}
	if moves != nil {
		end = binary.AppendUvarint(appendString([]byte{3}, moves), m.base)
	}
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
		_, _ = w.Write(append(head, end...))
		return w.Flush()
	}
}

// Restore drops the old state first: there may be no room for both.
func (m *machine) Restore(_ afloat.Point, from io.Reader) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.close()
	m.table = newTable()
	if err := m.load(bufio.NewReaderSize(from, 32<<10)); err != nil {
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
	fill := filler{table: m.table}
	defer fill.flush()
	var key, value []byte
	for {
		if !loadBuffered(r, &fill) {
			return errBadSnapshot
		}
		more, err := r.ReadByte()
		switch {
		case err != nil || more == 0:
			return err
		case more == 3:
			return m.loadMoves(r)
		case more != 1:
			return errBadSnapshot
		}
		if key, err = readSized(r, key); err != nil {
			return err
		}
		if value, err = readSized(r, nil); err != nil {
			return err
		}
		if !fill.take(key, value) {
			return errBadSnapshot
		}
	}
}

func (m *machine) loadMoves(r *bufio.Reader) error {
	encoded, err := readSized(r, nil)
	if err == nil {
		m.base, err = binary.ReadUvarint(r)
	}
	if err == nil {
		m.replica, err = move.Open(m.group, store{m}, encoded)
	}
	if err == nil {
		m.moved()
	}
	return err
}

// loadBuffered adds the records that lie whole in the reader's buffer, without copying them out first. It reports false if one is out of order.
func loadBuffered(r *bufio.Reader, fill *filler) bool {
	unread, _ := r.Peek(r.Buffered())
	for len(unread) > 0 && unread[0] == 1 {
		key, rest, _ := cutSized(unread[1:])
		value, rest, whole := cutSized(rest)
		if !whole {
			break
		}
		if !fill.add(key, value) {
			return false
		}
		unread = rest
	}
	_, _ = r.Discard(r.Buffered() - len(unread)) // Those bytes are in the buffer.
	return true
}

// cutSized cuts a length and that many bytes off the start of b, if it has them all.
func cutSized(b []byte) (sized, rest []byte, whole bool) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil, false
	}
	return b[n:][:size], b[n:][size:], true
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
	if uint64(cap(buf)) < size {
		buf = make([]byte, size)
	}
	_, err = io.ReadFull(r, buf[:size])
	return buf[:size], err
}
