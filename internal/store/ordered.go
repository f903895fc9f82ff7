package store

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A command that deletes the second backend is written to the STORE file only once the primary has been checked to hold
// all the data. Until then the file ORDERED holds the command, so that it survives a restart. The file names the random
// id of the store's latest start, so it lapses at any start of an earlier build, which ignores it.

const orderedName, orderedMagic = "ORDERED", "AFLOATD1"

// order is an operator's command that waits until the primary backend has been checked for damage. It migrates to the
// backend to, or only deletes the second backend if to is "".
type order struct{ to, dir string }

func (s *Store) orderedPath() string { return filepath.Join(s.options.Dir, orderedName) }

// saveOrder durably records a command that must wait for a check of the primary backend, unless another command has
// intervened. It does nothing without Run, since the command then does the check itself, at once.
func (s *Store) saveOrder(o *order, commands uint64) error {
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	if err := s.Err(); err != nil || !s.isRunning() || s.commands != commands {
		return err
	}
	s.ordered.Store(o)
	return s.carryOrder(s.current().Boot)
}

// carryOrder rewrites the operator's waiting command, if there is one, so that it stays valid across this start. The
// file names both the previous start's id, which is in the STORE file, and this start's, nextBoot. A start calls it
// before it writes its own id to STORE.
func (s *Store) carryOrder(nextBoot uint64) error {
	o, r := s.ordered.Load(), s.current()
	if o == nil {
		return nil
	}
	b := field.AppendUint(field.AppendUint(field.AppendUint([]byte(orderedMagic), r.Boot), nextBoot), r.Mirror.Instance)
	return disk.ReplaceFile(s.fs, s.orderedPath(), record.Seal(field.AppendBytes(field.AppendBytes(b, o.to), o.dir)))
}

// forgetOrder durably withdraws the operator's waiting command, unless another has taken its place or the store has
// stopped.
func (s *Store) forgetOrder(o *order) error {
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	if stopped := s.Err() != nil; o == nil || stopped || !s.ordered.CompareAndSwap(o, nil) {
		return nil
	}
	return disk.RemoveFile(s.fs, s.orderedPath())
}

// recallOrder reads the operator's waiting command from the file ORDERED, and must be called before a start changes the
// STORE file. A damaged file counts as no command.
func (s *Store) recallOrder() error {
	b, err := s.readEvidence(s.orderedPath())
	if errors.Is(err, folder.ErrUnread) {
		return err
	}
	body, err := record.Unseal(b, orderedMagic)
	if in, r := field.NewReader(body), s.current(); err == nil && slices.Contains([]uint64{in.Uint(), in.Uint()}, r.Boot) && in.Uint() == r.Mirror.Instance {
		s.ordered.Store(&order{to: string(in.Bytes()), dir: string(in.Bytes())})
	}
	return nil
}

func (s *Store) resumeOrder() {
	var err error
	o := s.ordered.Load()
	switch {
	case o == nil:
	case o.to == "":
		err = s.DropMirror()
	default:
		err = s.Migrate(o.to, o.dir)
	}
	if errors.Is(err, ErrClosed) {
		return
	}
	if err = errors.Join(err, s.forgetOrder(o)); err != nil { // even after a failure
		s.log.Error("a command from before the restart has failed", "err", err)
	}
}
