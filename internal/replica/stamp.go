package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/statemachine"
)

// Raft's checks compare logs, which does not help with the files that a state machine keeps
// on a disk of its own. They can outlive the log, or be put back from a copy. So the machine
// stores a stamp with them, which names their history and their last entry.
//
// A machine is given only committed entries, so files of the right history hold a prefix of
// the group's log, wherever they come from. Only a group that goes on from old disks can break
// that, and it then elects terms that it never had (raft.Node.nextTerm). So the log must also bear the stamp out before
// any read is answered: it must have that term at that index, and the group must have committed that far when the files were opened.
//
// The one exception is a forced recovery, which applies the whole log. If it is cut off, the files end with
// an entry that may never be committed. Such a stamp is tentative, and fails the first check.
//
// Files that fail a check are set aside, and the replica goes on as if it had lost them.

var (
	errForeignFiles = errors.New("its files are not of this replica's history")
	errUnstamped    = errors.New("its files have no stamp")
)

// history names one incarnation of one group of one cluster.
type history struct {
	cluster     uint64
	group       backend.GroupID
	incarnation backend.Incarnation
}

// stamp is what a [statemachine.Stamp] holds. The zero stamp is that of files which were given none.
type stamp struct {
	history
	backend.Position
	level     uint16
	tentative bool
}

// tentativeBit is set in the term of a stamp that is tentative.
const tentativeBit = 1 << 63

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// encode follows docs/formats/store.md.
func (s stamp) encode() (encoded statemachine.Stamp) {
	b := encoded[:0]
	if s.tentative {
		s.Term |= tentativeBit
	}
	for _, n := range [...]uint64{s.cluster, uint64(s.group), uint64(s.incarnation), s.Term, s.Index} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	b = binary.BigEndian.AppendUint16(b, s.level)
	binary.BigEndian.PutUint32(encoded[len(b):], crc32.Checksum(b, castagnoli))
	return encoded
}

// readStamp decodes what the state machine has stored, and checks that it is of this history.
func (m *machine) readStamp(encoded statemachine.Stamp) (stamp, error) {
	if encoded == (statemachine.Stamp{}) {
		return stamp{}, nil
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(encoded[8*i:]) }
	s := stamp{
		history:  history{number(0), backend.GroupID(number(1)), backend.Incarnation(number(2))},
		Position: backend.Position{Term: number(3) &^ tentativeBit, Index: number(4)},
		level:    binary.BigEndian.Uint16(encoded[8*5:]), tentative: number(3)&tentativeBit != 0,
	}
	switch {
	case s.encode() != encoded:
		return stamp{}, foreign("their stamp fails its checksum")
	case s.history != m.history:
		return stamp{}, foreign("they are of incarnation %v of group %d in cluster %016x", s.incarnation, s.group, s.cluster)
	}
	return s, nil
}

// pointAt describes an entry to the state machine.
func (m *machine) pointAt(at backend.Position, level uint16) Point {
	p := Point{Index: at.Index, Level: level}
	if m.kind.Open != nil {
		p.Stamp = stamp{m.history, at, level, m.isTentative(at.Index)}.encode()
	}
	return p
}

func (m *machine) isTentative(index uint64) bool {
	return m.firstTentative != 0 && index >= m.firstTentative
}

// checkAgainst returns an error if the log cannot have an entry, and also the one that the files end with.
func (s stamp) checkAgainst(at backend.Position) error {
	if (at.Index <= s.Index && at.Term > s.Term) || (at.Index == s.Index && at.Term != s.Term) {
		return foreign("they end with entry %d of term %d, and the log has entry %d of term %d", s.Index, s.Term, at.Index, at.Term)
	}
	return nil
}

// noteOpened follows a job that may have opened the state machine.
func (r *replica) noteOpened() {
	if r.kept != r.machine.kept {
		r.kept, r.keptQuestion = r.machine.kept, 0
		if r.kept.Index > r.node.Commit() {
			r.keptQuestion = r.node.AskRead()
		}
	}
}

// checkKeptCommitted has files set aside that go beyond what the group had committed after they were opened.
func (r *replica) checkKeptCommitted() {
	if answered, committed := r.node.ReadAnswer(); r.keptQuestion != 0 && r.keptQuestion <= answered {
		if r.keptQuestion = 0; committed < r.kept.Index {
			r.machineFailed(foreign("they end with entry %d, and the group has committed only %d", r.kept.Index, committed), committed)
		}
	}
}

func foreign(format string, args ...any) error {
	return &machineError{call: "Open", cause: fmt.Errorf("%w: %s", errForeignFiles, fmt.Sprintf(format, args...))}
}

// spoilsFiles reports whether an error means that the state machine's files must be set aside.
func spoilsFiles(err error) bool {
	return errors.Is(err, errForeignFiles) || errors.Is(err, statemachine.ErrDamaged)
}

// setFilesAside closes the state machine, and has it move its files away.
func (m *machine) setFilesAside(why error) error {
	if err := m.close(false); err != nil || m.kind.Open == nil {
		return err
	}
	if errors.Is(why, errUnstamped) { // so it is with every new replica
		m.log.Info("the state machine has no stamp yet, so its files, if it has any, are being set aside", "group", m.group)
	} else {
		m.log.Warn("the state machine's files are being set aside, and will be refilled", "group", m.group, "why", why)
	}
	return guard("SetAside", func() error { return m.kind.SetAside(m.group) })
}
