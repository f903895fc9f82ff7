package legacy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// Import is [backend.Import] for a stream of any format. headed says whether a backup's header came before the stream: the first format had none.
//
// The replicas of an earlier format have no seats, so the caller must store them as stale. Their groups then go on only by a forced recovery.
func Import(r io.Reader, headed bool, dst backend.Backend) error {
	c := &converter{Backend: dst, snapshots: map[backend.GroupID]*snapshotConverter{}}
	if !headed {
		c.format, c.known = First, true
	}
	return backend.ImportWith(r, c, c.decodeState)
}

// converter wraps a backend, and converts everything that is written to it into the current format.
type converter struct {
	backend.Backend
	// format is the stream's format, or "" for the current one. It is detected from the first state, which sets known.
	format Format
	known  bool
	// snapshots has a converter for each snapshot of the first format, from when its state is read until that state is
	// applied.
	snapshots map[backend.GroupID]*snapshotConverter
	// directory is nil unless the stream is of the first format and has the fleet's directory.
	directory *directoryReplay
}

// decodeState decodes a group's state, and prepares the conversion of the chunks and entries that follow it.
func (c *converter) decodeState(b []byte, last uint64) (backend.State, error) {
	if !c.known {
		c.known = true
		if !isSound(backend.DecodeState(b)) && isSound(Second.decodeState(b)) {
			c.format = Second
		}
	}
	if c.format == "" {
		return backend.DecodeState(b)
	}
	state, err := c.format.decodeState(b)
	switch {
	case err != nil || c.format != First:
	case state.Kind == directoryKind:
		c.directory = &directoryReplay{group: state.Group, snapshotIndex: state.Snapshot.Index, last: last}
	case state.Snapshot.Blob != 0:
		c.snapshots[state.Group] = newSnapshotConverter(c.Backend, state.Snapshot.Size)
	}
	return state, err
}

// isSound reports whether a decoded state is plausible. It rejects bytes of another format that happen to decode.
func isSound(s backend.State, err error) bool {
	levels := s.Snapshot.Levels
	return err == nil && s.Base.Index <= s.Snapshot.Index && s.Snapshot.Term <= s.Term &&
		(s.Removed != 0 || levels.Active.Covers(backend.FirstLevel) && levels.Pending.Covers(levels.Active))
}

func (c *converter) AppendChunk(blob backend.BlobID, n int, chunk []byte) error {
	if d := c.directory; d != nil && d.group == blob.Group {
		d.snapshot = append(d.snapshot, chunk...)
		return nil
	}
	if s := c.snapshots[blob.Group]; s != nil {
		return s.add(blob, chunk)
	}
	return c.Backend.AppendChunk(blob, n, chunk)
}

func (c *converter) Apply(batch backend.Batch) error {
	for i := 0; c.format != "" && i < len(batch.Updates); i++ {
		u := &batch.Updates[i]
		if err := c.convert(u); err != nil {
			return fmt.Errorf("convert group %d from the format of %s: %w", u.Group, c.format, err)
		}
	}
	return c.Backend.Apply(batch)
}

func (c *converter) convert(u *backend.Update) error {
	if u.State != nil {
		if u.State = new(*u.State); u.State.Snapshot.Thin {
			return errors.New("its snapshot lacks the state machine's state; take a backup of the running host instead")
		}
		if s := c.snapshots[u.Group]; s != nil {
			s.describe(&u.State.Snapshot)
			delete(c.snapshots, u.Group)
		}
		u.State.Changes = slices.DeleteFunc(slices.Clone(u.State.Changes), func(e backend.Entry) bool { return e.Kind == backend.EntryRejoin })
	}
	for i := range u.Entries {
		switch e := &u.Entries[i]; {
		case e.Kind == backend.EntryRejoin: // The old entry confirmed a run that has ended, and names no seat.
			e.Kind, e.Data = backend.EntryNoop, nil
		case c.format == First && (e.Kind == backend.EntryCommand || e.Kind == backend.EntryCompressed):
			e.Data = capAfter(e.Data, e.Index)
		}
	}
	if d := c.directory; d != nil && d.group == u.Group {
		return d.convert(u)
	}
	return nil
}

// capAfter lowers the After field of a command's request id to below the command's own index. The first format executed
// a command whose After was higher. The current format would refuse that command in a replay, and so lose an
// acknowledged write.
func capAfter(data []byte, index uint64) []byte {
	r := field.NewReader(data)
	if !r.Bool() {
		return data
	}
	r.Take(binary.Size(uint64(0))) // the client
	skip(&r, "nn")
	before := len(data) - r.Len()
	if r.Uint() < index {
		return data
	}
	return append(field.AppendUint(slices.Clone(data[:before]), index-1), r.Rest()...)
}
