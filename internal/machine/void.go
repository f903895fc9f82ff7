package machine

import (
	"bytes"
	"io"
	"math"

	"github.com/afloat-raft/afloat/internal/field"
)

// A void snapshot replaces the snapshot of a replica whose state has diverged, and was quarantined. It omits the
// application's state, and claims that the state machine's files hold an entry which no files can hold. So every build
// finds that it lacks the state, starts nothing from it, and offers it to no peer. An explanation follows the entry,
// where version 0.0.6 does not read.

// voidIndex is an index that no state machine's files can reach. The snapshot that replaces a diverged state (a void
// snapshot) requires it, so that no build can start from that snapshot.
const voidIndex = math.MaxUint64

// VoidError is what Restore returns for the stateless (void) snapshot that has replaced a diverged replica's own. It
// matches [ErrLacksState].
type VoidError struct {
	// Build names the program that computed the state, and Reason says what was wrong with that state.
	Build, Reason string
}

func (e *VoidError) Error() string { return "its state has diverged, and was set aside: " + e.Reason }
func (e *VoidError) Unwrap() error { return ErrLacksState }

// Snapshot returns the bytes of a snapshot that holds no state, and for which Restore returns this error.
func (e *VoidError) Snapshot() []byte {
	return field.AppendBytes(field.AppendBytes(voidPrefix(), e.Build), e.Reason)
}

// IsVoid reports whether the snapshot that begins with these bytes is the stateless (void) one that replaces a diverged
// state.
func IsVoid(thin []byte) bool { return bytes.HasPrefix(thin, voidPrefix()) }

func voidPrefix() []byte {
	b := field.AppendBytes(nil, new(sessions).appendTo(nil))
	return field.AppendUint(field.AppendUint(b, uint64(voidIndex)), 0)
}

// restoreVoid handles the stateless snapshot that has replaced a diverged state, and returns its explanation as a
// VoidError. It first quarantines the state machine's own files, unless that has been done.
func (m *Machine) restoreVoid(from io.Reader) error {
	rest, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	r := field.NewReader(rest)
	void := &VoidError{Build: string(r.Bytes()), Reason: string(r.Bytes())}
	if m.kept != (Stamp{}) {
		if err := m.SetFilesAside(void); err != nil {
			return err
		}
		m.kept = Stamp{}
	}
	return void
}
