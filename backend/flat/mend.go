package flat

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/onebit"
)

// mendedByte is what a byte of the log should be.
type mendedByte struct {
	segment *segment
	offset  uint32
	value   byte
}

// mendFrame turns back, in memory, one bit of the synced frame at which a walk has stopped. It reports whether the frame is then whole.
//
// Every entry must then pass its own checksum too, so worse damage can pass for one bit only within one entry, or within the
// fields between them. A start needs only the place of an entry. So a long one is not written back, and its replica replaces it.
func (in *instance) mendFrame(s *segment, walk frames) bool {
	b := walk.rest
	if len(b) < headerBytes {
		return false
	}
	whole := func() bool {
		again := walk
		f, _ := again.next()
		return len(f.body) > 0
	}
	var at int
	ok, sure := false, true
	if !s.salt.hasHeader(b, walk.offset) {
		at, ok = onebit.Try(b[:headerBytes], whole)
	} else if end := headerBytes + int(littleEndian.Uint32(b[4:])); end <= len(b) {
		body := b[headerBytes:end]
		if at, ok = onebit.Mend(body, littleEndian.Uint32(b[16:])^s.salt.checksum(body, walk.offset)); ok {
			ok, sure = confirm(body, s, walk.offset+headerBytes, at)
		}
		at += headerBytes
	}
	if !ok || !whole() {
		return false
	}
	in.options.Logger.Error("one bit of the log is wrong, and is passed over; check the disk", "path", s.path, "byte", int(walk.offset)+at)
	if sure {
		in.mended = append(in.mended, mendedByte{s, walk.offset + uint32(at), b[at]})
	}
	return true
}

// confirm reports whether a body can be replayed after one of its bytes was mended, and whether that byte is surely right.
func confirm(body []byte, s *segment, offset uint32, mended int) (ok, sure bool) {
	r, fieldBytes, hitBytes := field.NewReader(body), len(body), 0
	r.Uint()
	for r.Len() > 0 && r.Err() == nil {
		_, entries := readHead(&r, minRecordBytes)
		for range entries {
			start := len(body) - r.Len()
			r.Take(checksumBytes)
			e, rest, err := backend.DecodeEntry(r.Rest())
			record := body[start : len(body)-len(rest)]
			if err == nil {
				_, err = decodeRecord(record, s, offset+uint32(start), e.Index)
			}
			if err != nil {
				return false, false
			}
			if fieldBytes -= len(record); start <= mended && mended < start+len(record) {
				hitBytes = len(record)
			}
			r = field.NewReader(rest)
		}
	}
	return r.Err() == nil && (hitBytes > 0 || fieldBytes <= onebit.SureFieldBytes), hitBytes < onebit.SureBytes
}

// writeMended puts right on the disk what is surely right in memory.
func (in *instance) writeMended() error {
	for _, m := range in.mended {
		if _, err := m.segment.file.WriteAt([]byte{m.value}, int64(m.offset)); err != nil {
			return err
		}
		if err := m.segment.file.Sync(); err != nil {
			return err
		}
	}
	return nil
}
