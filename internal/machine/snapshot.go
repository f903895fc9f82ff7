package machine

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/statemachine"
)

// A snapshot begins with the length of the session table, and the table itself. In a full snapshot the application's
// bytes follow. In a thin snapshot only a log position follows: the last entry that the state machine has made durable
// in its own files.

// ErrLacksState means that a snapshot omits the application's state and relies on the state machine's own files, but
// those files end before the entry that the snapshot names.
var ErrLacksState = fmt.Errorf("the state machine has lost state that it had made durable: %w", backend.ErrDamaged)

// Capture captures the machine as it is now. It returns the function that writes the snapshot, which may run while
// the machine goes on applying. The caller must call that function once, so that the application can release its capture.
func (m *Machine) Capture(thin bool) (write func(io.Writer) error, fault error) {
	head := field.AppendBytes(nil, m.sessions.appendTo(nil))
	if m.capturedAt = m.applied; thin {
		return m.captureThin(head)
	}
	writeRest, fault := m.CaptureState()
	if fault != nil {
		return nil, fault
	}
	return withHead(head, writeRest), nil
}

// CaptureAtCut is Capture for an earlier state that the application has kept for a cut, which is a consistent point
// across groups. The present session table has requests that this state lacks, and must not report them as done. So the
// snapshot gets a table that has forgotten every request.
func (m *Machine) CaptureAtCut(cut uint64) (write func(io.Writer) error, fault error) {
	table := &sessions{forgotten: m.sessions.base + m.applied, base: m.sessions.base, time: m.sessions.time}
	writeRest, fault := captureBy("Snapshot", func() func(io.Writer) error { return m.kind.SnapshotAtCut(m.sm, cut) })
	if fault != nil {
		return nil, fault
	}
	return withHead(field.AppendBytes(nil, table.appendTo(nil)), writeRest), nil
}

// withHead returns a function that writes an encoded session table, and then the application's bytes.
func withHead(head []byte, writeRest func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(head)
		// Call writeRest even after an error, so that the state machine can release its capture.
		restErr := writeRest(w)
		if err == nil || NeedsReopening(restErr) {
			return restErr
		}
		return err
	}
}

// CaptureState is Capture for the application's bytes alone.
func (m *Machine) CaptureState() (write func(io.Writer) error, fault error) {
	return captureBy("Snapshot", func() func(io.Writer) error { return m.sm.Snapshot(m.point()) })
}

// captureBy calls an application function that captures the state. It wraps both that call and the writer that it
// returns in guard, which turns panics into errors.
func captureBy(call string, capture func() func(io.Writer) error) (write func(io.Writer) error, fault error) {
	var unguarded func(io.Writer) error
	fault = guard(call, func() error {
		unguarded = capture()
		return nil
	})
	if fault != nil {
		return nil, fault
	}
	return func(w io.Writer) error { return guard(call, func() error { return unguarded(w) }) }, nil
}

// sync makes the state machine durable. It returns the earliest entry that the files can end with when they are next opened.
func (m *Machine) sync() (durable backend.Position, fault error) {
	fault = guard("Sync", func() error {
		encoded, err := m.kind.Sync(m.sm, m.point())
		lags := errors.Is(err, statemachine.ErrLags)
		if err != nil && !lags {
			return err
		}
		s, err := m.readStamp(encoded)
		holds := max(m.lastCommand, m.kept.Index)
		if durable = s.Position; err != nil || (s.Index < holds && !lags) || s.Index > m.applied {
			return fmt.Errorf("it did not return the last stamp that it was given or opened with, but one for entry %d, when it has entry %d and its log is applied up to %d",
				s.Index, holds, m.applied)
		}
		return nil
	})
	return durable, fault
}

// Restore brings the machine up to a snapshot, whose bytes it reads from a reader. It reads nothing if the snapshot has no blob.
func (m *Machine) Restore(header *backend.Snapshot, from io.Reader) error {
	err := m.kept.checkAgainst(header.Position)
	// Files that do not record any group's history (no stamp) may be the application's only copy of something. So
	// quarantine them instead of overwriting them, unless the group was bootstrapped from them.
	if err == nil && m.isUnstamped() && !header.Thin && (header.Blob == 0 || !m.isOrigin) {
		if err = m.SetFilesAside(errUnstamped); err == nil {
			err = m.Open()
		}
	}
	if err == nil && header.Blob != 0 {
		err = m.readSnapshot(header, from)
	}
	if err == nil && (header.Thin || header.Index <= m.kept.Index) {
		// The state machine's own files supply the state instead of the snapshot. They may record an earlier feature
		// level than the snapshot does, if they had nothing to convert.
		err = m.checkLevel(max(header.Levels.Active.App, m.kept.Level), max(header.Index, m.kept.Index))
	}
	if err == nil {
		m.applied, m.appliedTerm, m.levels = header.Index, header.Term, header.Levels
		m.results = resultTrail{exact: m.results.exact} // The machine has not seen the results of the commands in the snapshot.
	}
	return err
}

func (m *Machine) readSnapshot(header *backend.Snapshot, from io.Reader) error {
	r := bufio.NewReader(from)
	size, err := binary.ReadUvarint(r)
	if err != nil || size > uint64(header.Size) {
		return fmt.Errorf("the snapshot's session table: %w", field.ErrMalformed)
	}
	table := make([]byte, size)
	if _, err := io.ReadFull(r, table); err != nil {
		return err
	}
	if m.sessions, err = decodeSessions(table, m.sessions.limits); err != nil {
		return fmt.Errorf("the snapshot's session table: %w", err)
	}
	if m.requestBase.Store(m.sessions.base); header.Thin {
		return m.checkPromise(r)
	}
	if header.Index <= m.kept.Index {
		return nil
	}
	if err := m.checkLevel(header.Levels.Active.App, header.Index); err != nil {
		return err
	}
	m.lastCommand = header.Index
	return guard("Restore", func() error { return m.sm.Restore(m.pointAt(header.Position, header.Levels.Active.App), r) })
}

// ErrHasState means that [Machine.Fill] has found that the state machine's files already hold some of the group's
// entries, and has changed nothing.
var ErrHasState = errors.New("the state machine has state already")

// maxSessionBytes is more than any session table takes in a snapshot.
const maxSessionBytes = 1 << 28

// Fill restores an empty on-disk state machine from a full snapshot that is streamed, and not stored. It makes the
// state machine's files durable, writes to thin a matching snapshot that omits the application's state, and closes the
// machine. If the bytes are corrupt, from must return an error before its end.
func (m *Machine) Fill(header *backend.Snapshot, from io.Reader, thin io.Writer) (err error) {
	defer func() { err = errors.Join(err, m.Close(false)) }()
	if err := m.OpenUpTo(math.MaxUint64); err != nil {
		return err
	}
	if !m.isUnstamped() {
		return ErrHasState
	}
	full := *header
	full.Thin, full.Size = false, maxSessionBytes
	if err = m.Restore(&full, from); err == nil {
		_, err = io.Copy(io.Discard, from)
	}
	if err != nil { // The state machine may have stamped bytes that nobody has checked.
		return errors.Join(err, m.SetFilesAside(err))
	}
	write, err := m.Capture(true)
	if err != nil {
		return err
	}
	return write(thin)
}

// checkPromise reads the rest of a snapshot that omits the application's state, and checks that the state machine's own
// files still hold the entry that it names.
func (m *Machine) checkPromise(r *bufio.Reader) error {
	index, err := binary.ReadUvarint(r)
	term, termErr := binary.ReadUvarint(r)
	switch {
	case err != nil || termErr != nil:
		return fmt.Errorf("the thin snapshot's entry: %w", field.ErrMalformed)
	case index == voidIndex:
		return m.restoreVoid(r)
	case m.kept.Index < index:
		return fmt.Errorf("it has applied %d, and not %d: %w", m.kept.Index, index, ErrLacksState)
	}
	return m.kept.checkAgainst(backend.Position{Index: index, Term: term})
}
