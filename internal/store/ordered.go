package store

import (
	"errors"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
)

// A command that gives up the mirror goes into STORE only once the authority has been found complete. Until then the file ORDERED
// has it, so that it outlasts a restart. The file counts only for the start after the one that wrote it, since an earlier build ignores it.

const orderedName, orderedMagic = "ORDERED", "AFLOATD1"

// order is such a command. It migrates to a backend, or with "" only drops the mirror.
type order struct{ to, dir string }

func (s *Store) orderedPath() string { return filepath.Join(s.options.Dir, orderedName) }

// saveOrder does nothing without Run, since the command then does the check itself, at once.
func (s *Store) saveOrder(o *order) error {
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	if err := s.Err(); err != nil || !s.isRunning() {
		return err
	}
	r := s.current()
	b := field.AppendUint(field.AppendUint([]byte(orderedMagic), r.boot), r.mirror.instance)
	s.ordered.Store(o)
	return disk.ReplaceFile(s.fs, s.orderedPath(), seal(field.AppendBytes(field.AppendBytes(b, o.to), o.dir)))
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

// recallOrder comes before a start changes STORE. A file that cannot be read orders nothing.
func (s *Store) recallOrder() {
	b, _ := disk.ReadFile(s.fs, s.orderedPath())
	body, err := unseal(b, orderedMagic)
	if in, r := field.NewReader(body), s.current(); err == nil && in.Uint() == r.boot && in.Uint() == r.mirror.instance {
		s.ordered.Store(&order{to: string(in.Bytes()), dir: string(in.Bytes())})
	}
}

func (s *Store) resumeOrder() {
	var err error
	switch o := s.ordered.Load(); {
	case o == nil:
	case o.to == "":
		err = errors.Join(s.DropMirror(), s.forgetOrder(o))
	default:
		err = errors.Join(s.Migrate(o.to, o.dir), s.forgetOrder(o))
	}
	if err != nil && !errors.Is(err, ErrClosed) {
		s.log.Error("a command from before the restart has failed", "err", err)
	}
}
