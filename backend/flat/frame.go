package flat

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// headerBytes is the size of a frame's header: six little-endian 32-bit words.
const headerBytes = 24

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	littleEndian = binary.LittleEndian
)

// salt is derived from the ids of the backend instance and the file, and seeds every checksum in that file. Bytes left
// from an earlier use of a reused file therefore fail their checksums.
type salt uint32

func saltOf(instance uint64, file uint32) salt {
	identity := littleEndian.AppendUint32(littleEndian.AppendUint64(nil, instance), file)
	return salt(crc32.Checksum(identity, castagnoli))
}

// checksum covers bytes, the file that holds them and their offset in it.
func (s salt) checksum(b []byte, offset uint32) uint32 {
	return crc32.Update(uint32(s)^offset, castagnoli, b)
}

// frame is the unit of writing, which a crash keeps or loses as a whole. A frame with no body is a marker, which only
// records how far its file is durable.
type frame struct {
	// synced is how much of the file was durable when the frame was written.
	synced uint32
	// next, unless 0, ends a segment and names the one in which the log goes on.
	next uint32
	body []byte
}

// putHeader fills in the first headerBytes of b, whose remainder is the body.
func (s salt) putHeader(b []byte, offset, synced, next uint32) {
	body := b[headerBytes:]
	littleEndian.PutUint32(b[0:], uint32(s))
	littleEndian.PutUint32(b[4:], uint32(len(body)))
	littleEndian.PutUint32(b[8:], synced)
	littleEndian.PutUint32(b[12:], next)
	littleEndian.PutUint32(b[16:], s.checksum(body, offset))
	littleEndian.PutUint32(b[20:], ^s.checksum(b[:20], offset))
}

// hasHeader reports whether b starts with a header that was written at this offset.
func (s salt) hasHeader(b []byte, offset uint32) bool {
	return len(b) >= headerBytes && littleEndian.Uint32(b) == uint32(s) &&
		littleEndian.Uint32(b[20:]) == ^s.checksum(b[:20], offset)
}

// frames walks the frames in the bytes of a file from some offset to its end.
type frames struct {
	salt   salt
	offset uint32 // of rest
	rest   []byte
}

// next returns the frame at the offset if it is whole, and moves past it.
func (fs *frames) next() (f frame, ok bool) {
	b := fs.rest
	if !fs.salt.hasHeader(b, fs.offset) || uint64(littleEndian.Uint32(b[4:])) > uint64(len(b)-headerBytes) {
		return frame{}, false
	}
	f = frame{
		synced: littleEndian.Uint32(b[8:]), next: littleEndian.Uint32(b[12:]),
		body: b[headerBytes:][:littleEndian.Uint32(b[4:])],
	}
	if littleEndian.Uint32(b[16:]) != fs.salt.checksum(f.body, fs.offset) {
		return frame{}, false
	}
	if len(f.body) > 0 { // a marker takes no room: the next frame overwrites it
		fs.rest = b[headerBytes+len(f.body):]
		fs.offset += uint32(headerBytes + len(f.body))
	}
	return f, true
}

// syncedFurther reports whether any later header says that the file was durable
// past the offset. If so, what stopped the walk is damage and not a torn write.
func (fs *frames) syncedFurther() bool {
	tag := littleEndian.AppendUint32(nil, uint32(fs.salt))
	for at := 0; ; at++ {
		skip := bytes.Index(fs.rest[at:], tag)
		if skip < 0 {
			return false
		}
		at += skip
		if b := fs.rest[at:]; fs.salt.hasHeader(b, fs.offset+uint32(at)) && littleEndian.Uint32(b[8:]) > fs.offset {
			return true
		}
	}
}
