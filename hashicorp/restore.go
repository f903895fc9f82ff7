package hashicorp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

const chunkBytes = 1 << 20

// Restore replaces the state of every server with a snapshot, which may be of another cluster or of hashicorp/raft.
// The configuration stays, and later indexes are above the snapshot's. Only the leader can do it.
//
// The snapshot goes through the log in chunks, and one last entry installs it. So it takes effect on all servers or on none.
// The leader's FSM takes the snapshot before that entry is written, and no command is accepted in between. If the FSM
// rejects it, or the entry is not committed, the leader rebuilds its FSM from its own snapshot and log.
func (r *Raft) Restore(meta *raft.SnapshotMeta, state io.Reader, timeout time.Duration) error {
	if meta.Version < raft.SnapshotVersionMin || meta.Version > raft.SnapshotVersionMax || meta.Index > math.MaxInt64 {
		return fmt.Errorf("cannot restore a snapshot of version %d and index %d", meta.Version, meta.Index)
	}
	r.restoring.Lock()
	defer r.restoring.Unlock()
	term, err := r.leadingTerm()
	if err != nil {
		return err
	}
	// Replicas discard an upload when the term changes, so all of its commands must be of one term.
	send := func(o op, data []byte) error {
		return r.pipeline.add(command{op: o, term: term, data: data}, timeout).Error()
	}
	if err := send(opDiscard, nil); err != nil {
		return err
	}
	timeout = 0
	// No FSM can be emptied, so the group's initial snapshot is no way back. An FSM may decline while it has no command.
	if st, err := r.group.Status(r.ctx); err != nil {
		return r.translate(err)
	} else if st.Snapshot <= 1 {
		if err := r.snapshotGroup(); err != nil && r.machine.changedAt.Load() > 0 {
			return fmt.Errorf("nothing was restored, since the present state cannot be saved first: %w", err)
		}
	}
	chunks := bufio.NewWriterSize(chunkWriter(func(chunk []byte) error { return send(opChunk, chunk) }), chunkBytes)
	if err = copyExactly(chunks, state, meta.Size); err == nil {
		err = chunks.Flush()
	}
	if err == nil {
		err = r.tryAndCommit(term, binary.BigEndian.AppendUint64(nil, meta.Index))
	}
	// The discard fails while the FSM is being rebuilt. If leadership is lost, the next term discards the upload.
	for err != nil && send(opDiscard, nil) != nil && pause(r.ctx, r.config.ElectionTimeout/20) {
		if now, _ := r.leadingTerm(); now != term || r.machine.failure.Load() != nil {
			break
		}
	}
	if failure := r.machine.failure.Load(); err != nil && failure != nil {
		return errors.Join(err, *failure)
	}
	return err
}

// tryAndCommit has the leader's FSM take the upload, and then commits it. The trial runs between two entries, and not
// in one, because Afloat replaces a leader that is slow to apply an entry.
func (r *Raft) tryAndCommit(term uint64, index []byte) error {
	return r.pipeline.alone(func(add func(command) *future) error {
		if err := add(command{op: opBarrier, term: term, data: index}).Error(); err != nil {
			return err
		}
		if err := r.machine.tryUpload(term, index); err != nil {
			_ = add(command{op: opDiscard, term: term}).Error() // It begins the rebuild, before a program's command would.
			return fmt.Errorf("nothing was restored: %w", err)
		}
		return add(command{op: opRestore, term: term, data: index}).Error()
	})
}

type chunkWriter func([]byte) error

func (send chunkWriter) Write(b []byte) (n int, err error) {
	for chunk := range slices.Chunk(b, chunkBytes) {
		if err := send(chunk); err != nil {
			return n, err
		}
		n += len(chunk)
	}
	return n, nil
}

// upload collects the chunks of a Restore in an unlinked file in the host's folder. No snapshot is taken meanwhile, so after a
// restart the log still has all the chunks.
type upload struct {
	file *os.File
	size int64
	// endsAt is Afloat's index of the barrier after the last chunk, or 0 until that has run.
	endsAt uint64
}

func (u *upload) add(dir string, chunk []byte) (err error) {
	if u.file == nil {
		if u.file, err = os.Create(filepath.Join(dir, "HASHICORP-UPLOAD")); err != nil {
			return err
		}
		if err := os.Remove(u.file.Name()); err != nil {
			return err
		}
	}
	n, err := u.file.Write(chunk)
	u.size += int64(n)
	return err
}

func (u *upload) reader() io.Reader {
	if u.file == nil {
		return bytes.NewReader(nil)
	}
	return bufio.NewReader(io.NewSectionReader(u.file, 0, u.size))
}

func (u *upload) discard() {
	if u.file != nil {
		u.file.Close()
	}
	*u = upload{}
}

// errNotCommitted makes Afloat restore the machine from its snapshot, and replay the log.
var errNotCommitted = errors.New("the FSM has tried a Restore that was not committed, and is rebuilt")

// placeUpload returns the index that the upload gets if an entry installs it, which is above the uploaded snapshot's
// own, and the view after that entry.
func (m *machine) placeUpload(data []byte, entryIndex uint64) (stateInfo, *view, error) {
	if len(data) != 8 {
		return stateInfo{}, nil, errors.New("the command that ends a Restore is malformed")
	}
	v := *m.view.Load()
	at := stateInfo{Index: max(entryIndex+v.IndexBase, binary.BigEndian.Uint64(data)+1), Term: m.position.Term + v.TermBase, Size: m.upload.size}
	v.IndexBase = at.Index - entryIndex
	return at, &v, nil
}

// tryUpload gives the upload of a term to the leader's FSM. Any next command but the opRestore has the FSM rebuilt.
func (m *machine) tryUpload(term uint64, data []byte) error {
	m.persisting.Lock()
	defer m.persisting.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	defer crashOnPanic()
	if m.position.Term != term || m.upload.endsAt == 0 {
		return raft.ErrLeadershipLost
	}
	at, v, err := m.placeUpload(data, m.upload.endsAt)
	if err != nil {
		return err
	}
	if m.recoversItself { // After a rollback, version 0.1.0 restores such an FSM only if the store is behind Afloat's snapshot.
		at.Index = 1
	}
	m.doubtedUntil.Store(m.applied.Load() + 1)
	m.tried = true
	if err := m.disown(); err != nil {
		return err
	}
	return m.replace(at, v, m.upload.reader())
}

// installUpload runs an opRestore, and returns its index.
func (m *machine) installUpload(data []byte, entryIndex uint64) (uint64, error) {
	defer m.upload.discard()
	at, v, err := m.placeUpload(data, entryIndex)
	switch {
	case err != nil:
	case m.tried && m.recoversItself: // The trial had another index, which the FSM may have kept.
		m.tried = false
		err = m.install(at, v, m.upload.reader())
	case m.tried:
		m.tried = false
		m.hold(logEnd{at.Term, at.Index})
		err = m.record(holding{History: v.History})
	case at.Index > m.holds.Index:
		err = m.install(at, v, m.upload.reader())
	}
	if err == nil {
		m.view.Store(v)
	}
	return at.Index, err
}
