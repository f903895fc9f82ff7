package flat

import (
	"bytes"
	"errors"
	"hash/crc32"

	"github.com/afloat-raft/afloat/internal/onebit"
)

// mendedByte is what a byte of the log or the index should be.
type mendedByte struct {
	path   string
	offset uint32
	value  byte
}

// turnBack turns the one bit with which the frame at the front is whole and passes a second checksum, and returns
// the offset of its byte. If there is no such bit it changes nothing.
func (fs *frames) turnBack(confirmed func(frame) bool) (at int, ok bool) {
	b, sound := fs.rest, func() bool {
		again := *fs
		f, _ := again.next()
		return len(f.body) > 0 && confirmed(f)
	}
	if len(b) < headerBytes {
		return 0, false
	} else if !fs.salt.hasHeader(b, fs.offset) {
		return onebit.Try(b[:headerBytes], sound)
	}
	end := headerBytes + int(littleEndian.Uint32(b[4:]))
	if end > len(b) {
		return 0, false
	}
	body := b[headerBytes:end]
	difference := littleEndian.Uint32(b[16:]) ^ fs.salt.checksum(body, fs.offset)
	if at, ok = onebit.Mend(body, difference); ok && !sound() {
		_, _ = onebit.Mend(body, difference) // the same bit again
		return 0, false
	}
	return headerBytes + at, ok
}

// mendFrame turns back, in memory, one bit of the synced frame at which a walk has stopped, if the frame's seal then confirms it.
func (in *instance) mendFrame(s *segment, walk frames) bool {
	at, ok := walk.turnBack(frame.isSealed)
	if ok {
		in.options.Logger.Error("one bit of the log is wrong, and is put right; check the disk", "path", s.path, "byte", int(walk.offset)+at)
		in.mended = append(in.mended, mendedByte{s.path, walk.offset + uint32(at), walk.rest[at]})
	}
	return ok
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
		at, ok := walk.turnBack(func(f frame) bool { return f.next == crc32.ChecksumIEEE(f.body) })
		if !ok {
			return
		}
		note(int(walk.offset) + at)
	}
}

// writeMended puts right on the disk what has been mended in memory.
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
