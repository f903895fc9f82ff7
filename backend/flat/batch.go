package flat

import (
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
)

// This file encodes and decodes a batch as the body of a frame in the log. Checkpoints share a part of that encoding.

const (
	flagErase = 1 << iota
	flagCut
	flagState
	allFlags = 1<<iota - 1

	checksumBytes  = 4
	minRecordBytes = checksumBytes + 6
	// maxRecordOverhead is the most by which a record exceeds its entry's data.
	maxRecordOverhead = checksumBytes + 33
	usualStateBytes   = 256
)

// appendRecord appends an entry with a checksum of its own, so that it can be
// read without the rest of its batch. b[0] will lie at the given offset.
func appendRecord(b []byte, s *segment, offset uint32, e *backend.Entry) ([]byte, spot) {
	start := len(b)
	b = backend.AppendEntry(append(b, 0, 0, 0, 0), e)
	at := spot{s.id, offset + uint32(start), uint32(len(b) - start)}
	littleEndian.PutUint32(b[start:], s.salt.checksum(b[start+checksumBytes:], at.offset))
	return b, at
}

// isSound reports whether an entry's record passes its checksum, which covers the segment and the offset too.
func isSound(record []byte, s *segment, offset uint32) bool {
	return littleEndian.Uint32(record) == s.salt.checksum(record[checksumBytes:], offset)
}

// decodeRecord verifies and decodes the record of the entry with the given index. The entry's data points into record.
func decodeRecord(record []byte, s *segment, offset uint32, index uint64) (backend.Entry, error) {
	if isSound(record, s, offset) {
		if e, rest, err := backend.DecodeEntry(record[checksumBytes:]); err == nil && len(rest) == 0 && e.Index == index {
			return e, nil
		}
	}
	return backend.Entry{}, damaged("entry %d, at byte %d of %s, fails its checksum", index, offset, s.path)
}

// appendHead appends what precedes a change's entries: its group, flags, truncation index, state and number of entries.
func appendHead(b []byte, c *change, entries int) []byte {
	b = append(field.AppendUint(b, c.group), 0)
	flags := len(b) - 1
	if c.erase {
		b[flags] |= flagErase
	}
	if c.cut != 0 {
		b[flags] |= flagCut
		b = field.AppendUint(b, c.cut)
	}
	if c.state != nil {
		b[flags] |= flagState
		var scratch [usualStateBytes]byte
		b = field.AppendBytes(b, backend.AppendState(scratch[:0], c.state))
	}
	return field.AppendUint(b, entries)
}

// readHead reads what appendHead wrote. Each entry that follows takes at least entryBytes, which bounds the count.
func readHead(r *field.Reader, entryBytes int) (c change, entries int) {
	c.group = backend.GroupID(r.Uint())
	flags := r.UpTo(allFlags)
	c.erase = flags&flagErase != 0
	if flags&flagCut != 0 {
		c.cut = r.Uint()
	}
	if flags&flagState != 0 {
		state, err := backend.DecodeState(r.Bytes())
		if err != nil {
			r.Fail()
		}
		c.state = &state
	}
	return c, r.Count(entryBytes)
}

// encoder turns batches into frames. It reuses its memory from one to the next.
type encoder struct {
	buffer  []byte
	frame   []byte // in buffer; starts with room for the header
	changes []change
	spots   []spot
	sealed  bool // the frame ends with a seal
}

// encode builds the frame of a batch, to be written at the given offset of s. finishFrame later fills in the header and
// the second checksum. encode calls check with each change in turn, which returns the group's range of log indexes
// after that change.
func (enc *encoder) encode(batch backend.Batch, s *segment, offset uint32, check func(*change) (bounds, error)) error {
	b := disk.Aligned(&enc.buffer, likelyBytes(batch), int64(offset))
	b = append(b, make([]byte, headerBytes)...)
	b = field.AppendUint(b, batch.Sequence)
	enc.changes, enc.spots = enc.changes[:0], enc.spots[:0]
	part := len(b)
	var idle change
	enc.sealed = false
	for i := range batch.Updates {
		u := &batch.Updates[i]
		c := change{group: u.Group, erase: u.Erase, cut: u.Cut}
		if u.State != nil {
			c.state = new(*u.State)
		}
		b = appendHead(b, &c, len(u.Entries))
		for j := range u.Entries {
			if c.first = u.Entries[0].Index; u.Entries[j].Index != c.first+uint64(j) {
				return fmt.Errorf("group %d: the entries from %d on are not consecutive", u.Group, c.first)
			}
			var at spot
			b, at = appendRecord(b, s, offset, &u.Entries[j])
			enc.spots = append(enc.spots, at)
		}
		c.spots = enc.spots[len(enc.spots)-len(u.Entries):]
		enc.changes = append(enc.changes, c)
		left, err := check(&enc.changes[i])
		if err != nil {
			return err
		}
		if idle, enc.sealed = idleCut(u.Group, left); enc.sealed && len(batch.Updates) > 1 {
			b = s.salt.endPart(b, part, offset, &idle)
			part = len(b)
		}
	}
	if enc.frame = b; len(b) > maxBatchBytes {
		return fmt.Errorf("a batch of %d bytes is over the limit of %d", len(b), maxBatchBytes)
	}
	if enc.sealed {
		enc.frame = appendHead(b, &idle, 0)
	}
	return nil
}

// likelyBytes returns a buffer size that fits a batch's frame, padded to the end of its page, unless the batch has
// unusually large states.
func likelyBytes(batch backend.Batch) int {
	bytes := 2 * disk.PageBytes
	for i := range batch.Updates {
		u := &batch.Updates[i]
		if bytes += 2 * maxRecordOverhead; u.State != nil {
			bytes += usualStateBytes
		}
		for j := range u.Entries {
			bytes += maxRecordOverhead + len(u.Entries[j].Data)
		}
	}
	return bytes
}

// replayBatch applies the body of a frame that ends at the given position.
func (x *index) replayBatch(body []byte, end position) (err error) {
	x.sequence, err = new(decoder).readBatch(body, end, func(c *change) error { return x.replay(c, nil) })
	return err
}

// decoder turns frames into changes. It reuses its memory from one change to the next.
type decoder struct {
	spots []spot
	// onEntry, unless nil, is called with each entry of a change, before the change itself is passed on.
	onEntry func(backend.Entry, spot)
}

// readBatch calls each with the changes in the body of a frame that ends at the given position. A change's list of
// entry locations is valid only during the call.
func (d *decoder) readBatch(body []byte, end position, each func(*change) error) (sequence uint64, _ error) {
	r := field.NewReader(body)
	sequence = r.Uint()
	return sequence, d.readChanges(r, end, each)
}

// readChanges is readBatch for what follows the sequence.
func (d *decoder) readChanges(r field.Reader, end position, each func(*change) error) error {
	for r.Len() > 0 {
		c, entries := readHead(&r, minRecordBytes)
		d.spots = d.spots[:0]
		for i := range entries {
			before := r.Len()
			r.Take(checksumBytes) // the frame's checksum has covered the record
			e, rest, err := backend.DecodeEntry(r.Rest())
			if i == 0 {
				c.first = e.Index
			}
			if err != nil || e.Index != c.first+uint64(i) {
				return field.ErrMalformed
			}
			r = field.NewReader(rest)
			at := spot{end.segment, end.offset - uint32(before), uint32(before - len(rest))}
			if d.spots = append(d.spots, at); d.onEntry != nil {
				d.onEntry(e, at)
			}
		}
		if c.spots = d.spots; r.Err() != nil {
			break
		}
		if err := each(&c); err != nil {
			return err
		}
	}
	return r.Err()
}

// replay applies a change that was read from the disk, unless reading it failed with err, or it does not fit the
// group's range of log indexes.
func (x *index) replay(c *change, err error) error {
	if err == nil {
		_, err = x.find(c.group).bounds().after(c)
	}
	if err == nil {
		x.apply(c)
	}
	return err
}
