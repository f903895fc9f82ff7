package machine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/statemachine"
)

// Raft's checks compare logs, which does not help with the files that a state machine keeps on a disk of its own. Those
// files can outlive the log, or be restored from a copy. So the state machine stores a stamp with its files, which
// names their history (cluster, group and incarnation) and their last entry.
//
// A state machine is given only committed entries, so files of the right history hold a prefix of the group's log,
// wherever they come from. Only a group that continues from old disks can break that, and such a group elects its
// leaders in terms that it has never used (raft.Node.nextTerm). So the log must also confirm the stamp before any read
// is answered. The log must have the stamp's term at the stamp's index, which this package checks. And the group must
// have committed that index when the files were opened, which the replica checks.
//
// The one exception is a forced recovery, which applies the whole log. If the recovery is interrupted, the files end
// with an entry that may never be committed. Their stamp is then tentative, and Open refuses them.
//
// Files that fail a check are quarantined (set aside), and the replica goes on as if it had lost them.

var (
	// ErrForeignFiles means that the state machine's files do not belong to this replica's history. Every error from
	// [Foreign] wraps it.
	ErrForeignFiles = errors.New("its files are not of this replica's history")
	errUnstamped    = errors.New("its files have no stamp")
)

// History identifies one history of one group of one cluster. A bootstrap and each forced recovery begin a new one,
// with a new Incarnation.
type History struct {
	Cluster     uint64
	Group       backend.GroupID
	Incarnation backend.Incarnation
}

// Stamp is a decoded [statemachine.Stamp], which says what history and entries a state machine's own files hold. Files
// that were never stamped have the zero Stamp.
type Stamp struct {
	History
	// Position is the last entry that the files hold, and Level is the application level at that entry.
	backend.Position
	Level uint16
	// Tentative means that the last entry counts as committed only because of a forced recovery.
	Tentative bool
}

// tentativeBit is set in the encoded term of a Stamp whose last entry counts as committed only because of a forced
// recovery.
const tentativeBit = 1 << 63

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Encode returns the stamp's stored form, which docs/internals/formats/store.md describes.
func (s Stamp) Encode() (encoded statemachine.Stamp) {
	b := encoded[:0]
	if s.Tentative {
		s.Term |= tentativeBit
	}
	for _, n := range [...]uint64{s.Cluster, uint64(s.Group), uint64(s.Incarnation), s.Term, s.Index} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	b = binary.BigEndian.AppendUint16(b, s.Level)
	binary.BigEndian.PutUint32(encoded[len(b):], crc32.Checksum(b, castagnoli))
	return encoded
}

// DecodeStamp undoes Encode. It reports false if the bytes fail their checksum.
func DecodeStamp(encoded statemachine.Stamp) (s Stamp, ok bool) {
	number := func(i int) uint64 { return binary.BigEndian.Uint64(encoded[8*i:]) }
	s = Stamp{
		History:  History{number(0), backend.GroupID(number(1)), backend.Incarnation(number(2))},
		Position: backend.Position{Term: number(3) &^ tentativeBit, Index: number(4)},
		Level:    binary.BigEndian.Uint16(encoded[8*5:]), Tentative: number(3)&tentativeBit != 0,
	}
	return s, s.Encode() == encoded
}

// readStamp decodes the record (stamp) that the state machine has stored with its files, and checks that they belong to
// this cluster, group and history.
func (m *Machine) readStamp(encoded statemachine.Stamp) (Stamp, error) {
	if encoded == (statemachine.Stamp{}) {
		return Stamp{}, nil
	}
	s, ok := DecodeStamp(encoded)
	switch {
	case !ok:
		return Stamp{}, Foreign("their stamp fails its checksum")
	case s.History != m.history:
		return Stamp{}, Foreign("they are of incarnation %v of group %d in cluster %016x", s.Incarnation, s.Group, s.Cluster)
	}
	return s, nil
}

// pointAt returns the [statemachine.Point] for the entry at a position. If the state machine keeps its own files, the
// point has the stamp to store with them, which names their history and last entry.
func (m *Machine) pointAt(at backend.Position, level uint16) statemachine.Point {
	p := statemachine.Point{Index: at.Index, Level: level, Recovered: m.history.Incarnation.Epoch() > 0, Recovering: m.recovering}
	if m.kind.Open != nil {
		p.Stamp = Stamp{m.history, at, level, m.isTentative(at.Index)}.Encode()
	}
	return p
}

func (m *Machine) isTentative(index uint64) bool {
	return m.firstTentative != 0 && index >= m.firstTentative
}

// checkAgainst returns an error if no log can hold both the entry at this position, and the last entry of the state
// machine's files, which s names.
func (s Stamp) checkAgainst(at backend.Position) error {
	if (at.Index <= s.Index && at.Term > s.Term) || (at.Index == s.Index && at.Term != s.Term) {
		return Foreign("they end with entry %d of term %d, and the log has entry %d of term %d", s.Index, s.Term, at.Index, at.Term)
	}
	return nil
}

// Foreign returns an error which says that a state machine's files cannot belong to its replica's history.
func Foreign(format string, args ...any) error {
	return &callError{call: "Open", cause: fmt.Errorf("%w: %s", ErrForeignFiles, fmt.Sprintf(format, args...))}
}

// SpoilsFiles reports whether an error means that the state machine's files are damaged or of another history, and must
// be quarantined.
func SpoilsFiles(err error) bool {
	return errors.Is(err, ErrForeignFiles) || errors.Is(err, statemachine.ErrDamaged)
}

// SetFilesAside closes the state machine, and has the application quarantine its files, which moves them away without
// deleting them.
func (m *Machine) SetFilesAside(why error) error {
	if err := m.Close(false); err != nil || m.kind.Open == nil {
		return err
	}
	if errors.Is(why, errUnstamped) { // Every new replica has unstamped files, so this is no warning.
		m.log.Info("the state machine starts empty, as every new replica does; it has no stamp yet, so any files that it has are being set aside", "group", m.history.Group)
	} else {
		m.log.Warn("the state machine's files are being set aside, and will be refilled", "group", m.history.Group, "why", why)
	}
	return guard("SetAside", func() error { return m.kind.SetAside(m.history.Group) })
}
