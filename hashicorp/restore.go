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
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

const chunkBytes = 1 << 20

// Restore replaces the state of every server with a snapshot, which may be of another cluster or of hashicorp/raft.
// The configuration stays, and later indexes are above the snapshot's. Only the leader can do it.
//
// The snapshot goes through the log in chunks, and one last entry installs it. So it takes effect on all servers or on none.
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
	chunks := bufio.NewWriterSize(chunkWriter(func(chunk []byte) error { return send(opChunk, chunk) }), chunkBytes)
	if err = copyExactly(chunks, state, meta.Size); err == nil {
		err = chunks.Flush()
	}
	if err == nil {
		err = send(opRestore, binary.BigEndian.AppendUint64(nil, meta.Index))
	}
	if err != nil {
		_ = send(opDiscard, nil) // If leadership is lost, the next term discards the upload.
	}
	return err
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

// upload collects the chunks of a Restore in an unlinked temporary file. No snapshot is taken meanwhile, so after a
// restart the log still has all the chunks.
type upload struct {
	file *os.File
	size int64
}

func (u *upload) add(chunk []byte) (err error) {
	if u.file == nil {
		if u.file, err = os.CreateTemp("", "afloat-restore-"); err != nil {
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

// installUpload runs an opRestore, and returns its index, which is above that of the uploaded snapshot.
func (m *machine) installUpload(data []byte, entryIndex uint64) (uint64, error) {
	defer m.upload.discard()
	if len(data) != 8 {
		return 0, errors.New("the command that ends a Restore is malformed")
	}
	v := *m.view.Load()
	at := stateInfo{Index: max(entryIndex+v.IndexBase, binary.BigEndian.Uint64(data)+1), Term: m.position.Term + v.TermBase, Size: m.upload.size}
	v.IndexBase = at.Index - entryIndex
	if at.Index > m.holds {
		if err := m.install(at, &v, m.upload.reader()); err != nil {
			return 0, err
		}
	}
	m.view.Store(&v)
	return at.Index, nil
}
