package backend

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"math"

	"github.com/afloat-raft/afloat/internal/field"
)

// This file encodes the whole content of a backend as one stream that does not depend on the engine (the canonical
// form), which is also the backup format. The encoding must never change: see docs/internals/formats/canonical.md.

const (
	streamMagic = "AFLOATC1"
	// streamStepBytes bounds the entries that Export reads, and that Import
	// applies, at a time. It has no bearing on the stream's bytes.
	streamStepBytes = 1 << 20
	// streamSyncSteps is how many batches Import leaves unsynced.
	streamSyncSteps = 16
)

// The tags of the stream's records.
const (
	tagReplica = 'R' // Replica.Last and the State
	tagChunk   = 'C' // the next chunk of that state's snapshot
	tagEntry   = 'E' // the next entry of that replica
	tagEnd     = 'Z' // nothing
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Source is the part of a [Backend] that [Export] reads.
type Source interface {
	Replicas() ([]Replica, error)
	Entries(group GroupID, first, last uint64, maxBytes int) ([]Entry, error)
	Chunk(blob BlobID, n int) ([]byte, error)
}

// Export writes the canonical form of src: every group's state, tombstones included, the snapshot that the state
// refers to, and the entries. Sources that hold the same replicas give the same bytes, whatever their engine or
// history. The source must not change meanwhile.
func Export(w io.Writer, src Source) error {
	return ExportParts(w, func(yield func(Source) bool) { yield(src) })
}

// ExportParts is [Export] for a source that comes in parts, each with higher group ids than the one before. A part
// must stay unchanged only until the next is requested.
func ExportParts(w io.Writer, parts iter.Seq[Source]) error {
	out := recordWriter{w: bufio.NewWriterSize(w, 64<<10)}
	_, _ = out.w.WriteString(streamMagic) // a bufio.Writer repeats its first error
	for src := range parts {
		replicas, err := src.Replicas()
		if err != nil {
			return fmt.Errorf("export: %w", err)
		}
		for i := range replicas {
			if err := exportReplica(&out, src, &replicas[i]); err != nil {
				return fmt.Errorf("export group %d: %w", replicas[i].Group, err)
			}
		}
	}
	_ = out.write(tagEnd, nil)
	if err := out.w.Flush(); err != nil {
		return fmt.Errorf("export: %w", err)
	}
	return nil
}

func exportReplica(out *recordWriter, src Source, r *Replica) error {
	body := AppendState(field.AppendUint(nil, r.Last), &r.State)
	if err := out.write(tagReplica, body); err != nil {
		return err
	}
	for n := range storedChunks(&r.Snapshot) {
		chunk, err := src.Chunk(BlobID{r.Group, r.Snapshot.Blob}, n)
		if err == nil {
			err = checkChunkSize(&r.Snapshot, n, chunk)
		}
		if err != nil {
			return fmt.Errorf("snapshot: %w", err)
		}
		if err := out.write(tagChunk, chunk); err != nil {
			return err
		}
	}
	for done := r.Base.Index; done < r.Last; {
		entries, err := src.Entries(r.Group, done+1, r.Last, streamStepBytes)
		if err != nil {
			return err
		}
		if len(entries) == 0 {
			return fmt.Errorf("%w: entry %d is missing", ErrDamaged, done+1)
		}
		for i := range entries {
			if done++; entries[i].Index != done {
				return fmt.Errorf("%w: found entry %d in the place of %d", ErrDamaged, entries[i].Index, done)
			}
			body = AppendEntry(body[:0], &entries[i])
			if err := out.write(tagEntry, body); err != nil {
				return err
			}
		}
	}
	return nil
}

func storedChunks(s *Snapshot) int {
	if s.Blob == 0 {
		return 0
	}
	return s.Chunks()
}

func checkChunkSize(s *Snapshot, n int, chunk []byte) error {
	if want := min(ChunkBytes, s.Size-int64(n)*ChunkBytes); int64(len(chunk)) != want {
		return fmt.Errorf("%w: chunk %d has %d bytes, not %d", ErrDamaged, n, len(chunk), want)
	}
	return nil
}

// Import fills dst, which must be empty, from what [Export] wrote, and syncs
// it. It reads r to its end, holding a few MiB at a time. A stream that is
// changed, cut short or followed by other bytes is ErrDamaged. After any error
// dst may hold a part of the stream, and must be thrown away.
func Import(r io.Reader, dst Backend) error {
	return ImportWith(r, dst, func(state []byte, _ uint64) (State, error) { return DecodeState(state) })
}

// ImportWith is [Import] for a stream whose states are in an earlier encoding. It calls decodeState with each
// group's state and the index of its last entry, before dst is given anything of that group.
func ImportWith(r io.Reader, dst Backend, decodeState func(state []byte, last uint64) (State, error)) error {
	im := importer{in: recordReader{r: bufio.NewReaderSize(r, 64<<10)}, dst: dst, decodeState: decodeState}
	if err := im.run(); err != nil {
		return fmt.Errorf("import: %w", err)
	}
	return nil
}

type importer struct {
	in          recordReader
	dst         Backend
	decodeState func([]byte, uint64) (State, error)

	updates    []Update // not yet applied
	heldBytes  int
	applyCount int
}

func (im *importer) run() error {
	replicas, err := im.dst.Replicas()
	if err != nil {
		return err
	}
	blobs, err := im.dst.Blobs()
	if err != nil {
		return err
	}
	if len(replicas)+len(blobs) > 0 {
		return errors.New("the destination is not empty: import into a new one")
	}
	if err := im.in.readMagic(); err != nil {
		return err
	}
	var previous *Replica
	for {
		tag, body, err := im.in.read()
		if err != nil {
			return err
		}
		if tag == tagEnd && len(body) == 0 {
			return im.finish()
		}
		fields := field.NewReader(body)
		r := &Replica{Last: fields.Uint()}
		r.State, err = im.decodeState(fields.Rest(), r.Last)
		if tag != tagReplica || err != nil || r.Last < r.Base.Index || r.Last == math.MaxUint64 {
			return fmt.Errorf("%w: expected a replica, found a malformed or misplaced record", ErrDamaged)
		}
		if previous != nil && r.Group <= previous.Group {
			return fmt.Errorf("%w: group %d follows group %d", ErrDamaged, r.Group, previous.Group)
		}
		if err := im.replica(r); err != nil {
			return fmt.Errorf("group %d: %w", r.Group, err)
		}
		previous = r
	}
}

func (im *importer) replica(r *Replica) error {
	// The chunks go first, so that no stored state ever names an unfinished blob.
	for n := range storedChunks(&r.Snapshot) {
		chunk, err := im.in.expect(tagChunk)
		if err != nil {
			return err
		}
		if err := checkChunkSize(&r.Snapshot, n, chunk); err != nil {
			return err
		}
		if err := im.dst.AppendChunk(BlobID{r.Group, r.Snapshot.Blob}, n, chunk); err != nil {
			return err
		}
	}
	im.updates = append(im.updates, Update{Group: r.Group, State: &r.State})
	if err := im.hold(len(AppendState(nil, &r.State))); err != nil {
		return err
	}
	for done := r.Base.Index; done < r.Last; done++ {
		body, err := im.in.expect(tagEntry)
		if err != nil {
			return err
		}
		e, rest, err := DecodeEntry(body)
		if err != nil || len(rest) > 0 || e.Index != done+1 {
			return fmt.Errorf("%w: entry %d is malformed or missing", ErrDamaged, done+1)
		}
		if len(im.updates) == 0 {
			im.updates = append(im.updates, Update{Group: r.Group})
		}
		u := &im.updates[len(im.updates)-1]
		u.Entries = append(u.Entries, e)
		if err := im.hold(e.Size()); err != nil {
			return err
		}
	}
	return nil
}

// hold counts size more bytes of pending updates, and applies the updates once they reach streamStepBytes.
func (im *importer) hold(size int) error {
	if im.heldBytes += size; im.heldBytes < streamStepBytes {
		return nil
	}
	if err := im.apply(); err != nil || im.applyCount%streamSyncSteps != 0 {
		return err
	}
	return im.dst.Sync()
}

func (im *importer) apply() error {
	batch := Batch{Sequence: im.dst.Sequence(), Updates: im.updates}
	im.updates, im.heldBytes = nil, 0
	im.applyCount++
	return im.dst.Apply(batch)
}

func (im *importer) finish() error {
	if _, err := im.in.r.ReadByte(); err == nil {
		return fmt.Errorf("%w: bytes follow the end of the stream", ErrDamaged)
	} else if err != io.EOF {
		return err
	}
	if err := im.apply(); err != nil {
		return err
	}
	return im.dst.Sync()
}

// A record is a tag, the body's length, the body and a checksum. The checksum
// runs on from one record to the next, so none can be dropped, repeated or moved.
const recordHeadBytes = 1 + 4

type recordWriter struct {
	w   *bufio.Writer
	sum uint32
}

func (w *recordWriter) write(tag byte, body []byte) error {
	if uint64(len(body)) > math.MaxUint32 {
		return fmt.Errorf("a record of %d bytes is too large", len(body))
	}
	head := binary.BigEndian.AppendUint32(append(w.w.AvailableBuffer(), tag), uint32(len(body)))
	w.sum = crc32.Update(crc32.Update(w.sum, castagnoli, head), castagnoli, body)
	_, _ = w.w.Write(head)
	_, _ = w.w.Write(body)
	_, err := w.w.Write(binary.BigEndian.AppendUint32(w.w.AvailableBuffer(), w.sum))
	return err
}

type recordReader struct {
	r   *bufio.Reader
	sum uint32
}

func (r *recordReader) readMagic() error {
	magic, err := r.take(int64(len(streamMagic)))
	if err == nil && string(magic) != streamMagic {
		return fmt.Errorf("%w: the stream begins with %q, not %q", ErrDamaged, magic, streamMagic)
	}
	return err
}

// read returns the next record, whose body is the caller's to keep.
func (r *recordReader) read() (tag byte, body []byte, err error) {
	head, err := r.take(recordHeadBytes)
	if err != nil {
		return 0, nil, err
	}
	size := int64(binary.BigEndian.Uint32(head[1:]))
	rest, err := r.take(size + crc32.Size)
	if err != nil {
		return 0, nil, err
	}
	body = rest[:size:size]
	r.sum = crc32.Update(crc32.Update(r.sum, castagnoli, head), castagnoli, body)
	if r.sum != binary.BigEndian.Uint32(rest[size:]) {
		return 0, nil, fmt.Errorf("%w: a record fails its checksum", ErrDamaged)
	}
	return head[0], body, nil
}

func (r *recordReader) expect(want byte) ([]byte, error) {
	tag, body, err := r.read()
	if err == nil && tag != want {
		return nil, fmt.Errorf("%w: expected a record %q, found %q", ErrDamaged, want, tag)
	}
	return body, err
}

// take reads n bytes. No checksum has confirmed n yet, so take allocates at most one chunk more than has arrived.
func (r *recordReader) take(n int64) ([]byte, error) {
	b := make([]byte, min(n, ChunkBytes+crc32.Size))
	_, err := io.ReadFull(r.r, b)
	if more := n - int64(len(b)); err == nil && more > 0 {
		grown := bytes.NewBuffer(b)
		_, err = io.CopyN(grown, r.r, more)
		b = grown.Bytes()
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil, fmt.Errorf("%w: the stream ends early", ErrDamaged)
	}
	return b, err
}
