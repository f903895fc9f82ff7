package flat

import (
	"bytes"
	"errors"
	"hash/crc32"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/onebit"
)

// mendedByte is what a byte of the log or the index should be.
type mendedByte struct {
	path   string
	offset uint32
	value  byte
}

// turnBack turns the one bit with which the frame at the front is whole, if there is one, and returns the offset of its byte.
func (fs *frames) turnBack() (at int, ok bool) {
	b, whole := fs.rest, func() bool {
		again := *fs
		f, _ := again.next()
		return len(f.body) > 0
	}
	if !fs.salt.hasHeader(b, fs.offset) {
		return onebit.Try(b[:headerBytes], whole)
	} else if end := headerBytes + int(littleEndian.Uint32(b[4:])); end <= len(b) {
		body := b[headerBytes:end]
		at, ok = onebit.Mend(body, littleEndian.Uint32(b[16:])^fs.salt.checksum(body, fs.offset))
	}
	return headerBytes + at, ok && whole()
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
	at, ok := walk.turnBack()
	sure := true
	if ok && at >= headerBytes {
		ok, sure = confirm(b[headerBytes:][:littleEndian.Uint32(b[4:])], s, walk.offset+headerBytes, at-headerBytes)
	}
	if !ok {
		return false
	}
	in.options.Logger.Error("one bit of the log is wrong, and is passed over; check the disk", "path", s.path, "byte", int(walk.offset)+at)
	if sure {
		in.mended = append(in.mended, mendedByte{s.path, walk.offset + uint32(at), b[at]})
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

// mendIndex turns back, in memory, one bit in the preamble of the index file and in each of its checkpoints.
func (in *instance) mendIndex(b []byte) {
	if len(b) < preambleBytes {
		return
	}
	note := func(offset int) {
		in.options.Logger.Error("one bit of the index is wrong, and is put right; check the disk", "path", in.path(indexName), "byte", offset)
		in.mended = append(in.mended, mendedByte{in.path(indexName), uint32(offset), b[offset]})
	}
	preamble := littleEndian.AppendUint64([]byte(indexMagic), in.options.Instance)
	if at, ok := onebit.Try(b[:preambleBytes], func() bool { return bytes.HasPrefix(b, preamble) }); ok {
		note(at)
	}
	walk := frames{saltOf(in.options.Instance, 0), uint32(preambleBytes), b[preambleBytes:]}
	for len(walk.rest) >= headerBytes {
		if f, _ := walk.next(); len(f.body) > 0 {
			continue
		}
		trial := frames{walk.salt, walk.offset, bytes.Clone(walk.rest)}
		at, ok := trial.turnBack()
		if f, _ := trial.next(); !ok || len(f.body) == 0 || f.next != crc32.ChecksumIEEE(f.body) {
			return
		}
		_, _ = walk.turnBack()
		note(int(walk.offset) + at)
	}
}

// writeMended puts right on the disk what is surely right in memory.
func (in *instance) writeMended() error {
	for _, m := range in.mended {
		f, err := in.options.FS.Edit(m.path)
		if err != nil {
			return err
		}
		if _, err = f.WriteAt([]byte{m.value}, int64(m.offset)); err == nil {
			err = f.Sync()
		}
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	return nil
}
