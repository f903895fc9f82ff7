package state

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/move"
)

// A snapshot is the group's counters and slots (its head), then every row in key order, and then an empty key. So equal
// states give equal bytes.

var errWrongSum = errors.New("the rows do not add up to the checksum in their head")

func appendRow(b, key, value []byte) []byte {
	return field.AppendBytes(field.AppendBytes(b, key), value)
}

func isRowKey(key []byte) bool {
	return len(key) > 0 && space(key[0]) != headSpace && space(key[0]) != endSpace
}

// writeSnapshot writes a snapshot, and returns the sum of the hashes of the rows that it has read.
func writeSnapshot(w io.Writer, from reader, h head) (sum uint64, err error) {
	b := field.AppendBytes(nil, h.appendTo(nil))
	var writeErr error
	err = from.scan(after(headSpace.key()), endSpace.key(), func(key, value []byte) bool {
		if b, sum = appendRow(b, key, value), sum+hashOf(key, value); len(b) >= pageBytes {
			_, writeErr = w.Write(b)
			b = b[:0]
		}
		return writeErr == nil
	})
	if err = errors.Join(err, writeErr); err == nil {
		_, err = w.Write(append(b, 0))
	}
	return sum, err
}

// Snapshot implements [afloat.StateMachine]. It checks the rows against the group's running checksum, so that no damage
// spreads to a peer.
func (m *Machine) Snapshot(at afloat.Point) func(io.Writer) error {
	from, err := m.view(true)
	if err != nil {
		return func(io.Writer) error { return err }
	}
	h := from.head
	if at.Recovering {
		h.owned, h.tenure, h.moves = nil, h.tenure+1, move.Doubt(h.moves, int(h.founded))
		if m.rules.HasMessages() {
			h.moves = move.HoldMessages(h.moves)
		}
	}
	return func(w io.Writer) error {
		defer from.close()
		sum, err := writeSnapshot(w, from, h)
		if err == nil && sum != h.sum {
			return fmt.Errorf("%w: %w", errWrongSum, afloat.ErrStateDamaged)
		}
		return err
	}
}

// Checksum returns the function that writes the bytes by which replicas are compared. It writes only the group's small
// [head] record, whose running checksum stands for the rows.
func (m *Machine) Checksum() func(io.Writer) error {
	encoded := m.head.appendTo(nil)
	return func(w io.Writer) error {
		_, err := w.Write(encoded)
		return err
	}
}

// Restore implements [afloat.StateMachine]. Rows count as a state only together with their [head] record. Restore
// deletes the old record first and stores the new one last, so a crash leaves the old state, no state, or the new
// state.
func (m *Machine) Restore(at afloat.Point, from io.Reader) error {
	m.restoring.Lock()
	defer m.restoring.Unlock()
	m.moves.Close()
	m.dropRows(errRestoring) // No other goroutine touches the machine until that is cleared.
	m.slotsStored = false
	r := bufio.NewReader(from)
	encoded, err := ReadField(r, nil)
	if err != nil {
		return err
	}
	if m.head, err = decodeHead(encoded); err != nil {
		return err
	}
	if err := m.db.clear(m.stored.group); err != nil {
		return err
	}
	if err := m.restoreRows(r); err != nil {
		return err
	}
	if err := m.resume(at.Stamp); err != nil {
		return err
	}
	m.reportWork(m.head)
	return nil
}

// resume ends a restore: it stores the [head] record that makes the restored rows valid, and has the machine serve
// them.
func (m *Machine) resume(stamp afloat.Stamp) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer m.account()
	m.stamp = stamp
	m.failure = errors.Join(m.writeBackNow(), m.rebuild())
	return m.failure
}

func (m *Machine) restoreRows(r *bufio.Reader) (err error) {
	var key, value []byte
	var sum uint64
	var rows table
	for {
		if key, err = ReadField(r, key); err != nil || !isRowKey(key) {
			break
		}
		if value, err = ReadField(r, value); err != nil {
			break
		}
		sum += hashOf(key, value)
		if rows.put(key, value, dirty); rows.dirtyBytes >= maxDirtyBytes {
			if err := m.stored.store(&rows, nil, m.head.generations); err != nil {
				return err
			}
			rows.free()
		}
	}
	if err != nil {
		return err
	} else if sum != m.head.sum {
		return errWrongSum
	}
	return m.stored.store(&rows, nil, m.head.generations)
}

// ReadField reads a length and that many bytes, into buf if that has room. Without an error, the bytes are not nil.
func ReadField(r *bufio.Reader, buf []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err == nil && size > afloat.MaxCommandBytes {
		err = field.ErrMalformed
	}
	if err == nil {
		buf = slices.Grow(buf[:0], int(size)+1)[:size]
		_, err = io.ReadFull(r, buf)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return buf, err
}

// SetAside quarantines a group's state: it writes a snapshot to a file, and deletes the state from the database.
func (db *DB) SetAside(group afloat.GroupID) error {
	s := db.storedOf(group)
	h, stamp, err := s.head()
	if err != nil || stamp == (afloat.Stamp{}) {
		return err
	}
	label := fmt.Sprint("group-", group)
	err = writeFile(db.files, db.path(label+".tmp"), func(w io.Writer) error {
		_, err := writeSnapshot(w, s, h)
		return err
	})
	if err == nil {
		err = db.setAside(label+".tmp", label)
	}
	if err != nil {
		return err
	}
	return db.clear(group)
}
