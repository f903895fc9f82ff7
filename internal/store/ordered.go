package store

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A command that drops the mirror backend is written to STORE only once the authoritative backend has been found
// complete. Until then the file ORDERED holds the command, so that it survives a restart. The file names the boot, so
// it lapses at any start of an earlier build, which ignores it.

const orderedName, orderedMagic = "ORDERED", "AFLOATD1"

// order is a command that waits for that check. It migrates to the backend to, or only drops the mirror if to is "".
type order struct{ to, dir string }

func (s *Store) orderedPath() string { return filepath.Join(s.options.Dir, orderedName) }

// saveOrder durably records an order, unless another command has intervened. It does nothing without Run, since the
// command then does the check itself, at once.
func (s *Store) saveOrder(o *order, commands uint64) error {
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	if err := s.Err(); err != nil || !s.isRunning() || s.commands != commands {
		return err
	}
	s.ordered.Store(o)
	return s.carryOrder(s.current().Boot)
}

// carryOrder writes the pending order, if there is one, as valid for both the boot in STORE and nextBoot. A start calls
// it before it writes its own boot to STORE.
func (s *Store) carryOrder(nextBoot uint64) error {
	o, r := s.ordered.Load(), s.current()
	if o == nil {
		return nil
	}
	b := field.AppendUint(field.AppendUint(field.AppendUint([]byte(orderedMagic), r.Boot), nextBoot), r.Mirror.Instance)
	return disk.ReplaceFile(s.fs, s.orderedPath(), record.Seal(field.AppendBytes(field.AppendBytes(b, o.to), o.dir)))
}

// forgetOrder durably withdraws an order, unless another has taken its place or the store has stopped.
func (s *Store) forgetOrder(o *order) error {
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	if stopped := s.Err() != nil; o == nil || stopped || !s.ordered.CompareAndSwap(o, nil) {
		return nil
	}
	return errors.Join(ignoreAbsent(s.fs.Remove(s.orderedPath())), s.fs.SyncDir(s.options.Dir))
}

// recallOrder reads the pending order, and must be called before a start changes STORE. An unreadable file counts as no
// order.
func (s *Store) recallOrder() {
	b, _ := disk.ReadFile(s.fs, s.orderedPath())
	body, err := record.Unseal(b, orderedMagic)
	if in, r := field.NewReader(body), s.current(); err == nil && slices.Contains([]uint64{in.Uint(), in.Uint()}, r.Boot) && in.Uint() == r.Mirror.Instance {
		s.ordered.Store(&order{to: string(in.Bytes()), dir: string(in.Bytes())})
	}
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
	if err = errors.Join(err, s.forgetOrder(o)); err != nil {
		s.log.Error("a command from before the restart has failed", "err", err)
	}
}
