package replay

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/fork"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/store"
	"github.com/afloat-raft/afloat/statemachine"
)

// Serve runs some kinds' state machines for [Compare], until its input ends. Give it the process's standard input and output.
// A kind that keeps files of its own must be given an empty folder under [os.TempDir]. If a host has started the process, it runs a rehearsal's forks.
func Serve(kinds []statemachine.Kind, in io.Reader, out io.Writer) error {
	if fork.IsThisProcess() {
		return fork.Serve(kinds)
	}
	draft, err := disk.NewDraft(os.TempDir(), "afloat-replay-")
	if err != nil {
		return err
	}
	defer draft.Close()
	dir, err := os.MkdirTemp(draft.Path, "") // the backend locks its own folder
	if err != nil {
		return err
	}
	b, err := flat.Driver().Open(backend.Options{Dir: dir, Create: true, FS: disk.OS(), Bulk: disk.OS()})
	if err != nil {
		return err
	}
	defer b.Close()
	s := server{kinds: kinds, backend: b, limits: raft.DefaultLimits()}
	for requests := json.NewDecoder(in); requests.More(); {
		var req request
		if err := requests.Decode(&req); err != nil {
			return err
		}
		var r reply
		if req.Backup != "" {
			r.Groups, err = s.open(req.Backup)
		} else {
			r, err = s.replay(req.Group, req.Index)
		}
		if err != nil {
			r = reply{Error: err.Error()}
		}
		if err := json.NewEncoder(out).Encode(r); err != nil {
			return err
		}
	}
	return nil
}

type server struct {
	kinds   []statemachine.Kind
	backend backend.Backend
	limits  raft.Limits
}

func (s *server) kind(name string) *statemachine.Kind {
	if i := slices.IndexFunc(s.kinds, func(k statemachine.Kind) bool { return k.Name == name }); i >= 0 {
		return &s.kinds[i]
	}
	return nil
}

func (s *server) open(path string) (groups []Group, err error) {
	backup, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer backup.Close()
	if err := store.Unpack(backup, s.backend); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	replicas, err := s.backend.Replicas()
	for i := range replicas {
		if r := &replicas[i]; r.Removed == 0 && r.Snapshot.Index > 0 && s.kind(r.Kind) != nil {
			groups = append(groups, Group{Group: r.Group, Snapshot: r.Snapshot.Index, Last: r.Last})
		}
	}
	return groups, err
}

// replay brings a new state machine from a group's snapshot to an index. It runs the whole log, since a backup does not say how much of that is committed.
func (s *server) replay(group backend.GroupID, index uint64) (r reply, err error) {
	stored, err := s.backend.Replica(group)
	kind := s.kind(stored.Kind)
	if err != nil || kind == nil || index > stored.Last {
		return r, errors.Join(fmt.Errorf("cannot replay entry %d of group %d", index, group), err)
	}
	m, err := fork.Open(kind, group)
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, m.Close(true)) }()
	r.ByKind = kind.Checksum != nil
	err = m.Restore(&stored.Snapshot, &blobReader{backend: s.backend, blob: backend.BlobID{Group: group, Number: stored.Snapshot.Blob}, left: stored.Snapshot.Size})
	for err == nil && m.Applied() < index && !m.IsDissolved() {
		var entries []backend.Entry
		if entries, err = s.backend.Entries(group, m.Applied()+1, index, s.limits.ApplyBytes); err != nil {
			return r, err
		}
		if last := &entries[len(entries)-1]; last.Index == index && machine.IsCommand(last) {
			_, r.Command, _ = machine.DecodeRequest(last) // A malformed request has no command.
		}
		err = m.Apply(entries, nil)
	}
	if err == nil {
		r.State, err = fork.Checksum(m)
	}
	if marks := m.Results(); len(marks) > 0 {
		r.Results = marks[len(marks)-1].Sum
	}
	if err != nil {
		r.Failure = err.Error()
	}
	return r, nil
}

// blobReader reads a stored snapshot, chunk by chunk.
type blobReader struct {
	backend backend.Backend
	blob    backend.BlobID
	left    int64
	next    int
	chunk   []byte
}

func (b *blobReader) Read(p []byte) (n int, err error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	if len(b.chunk) == 0 {
		b.chunk, err = b.backend.Chunk(b.blob, b.next)
		b.next++
	}
	n = copy(p, b.chunk)
	b.chunk, b.left = b.chunk[n:], b.left-int64(n)
	return n, err
}
