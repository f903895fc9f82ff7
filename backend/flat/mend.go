package flat

import (
	"bytes"
	"errors"
	"hash/crc32"

	"github.com/afloat-raft/afloat/internal/onebit"
)

// mendedByte is the corrected value of a byte in the log or the index file.
type mendedByte struct {
	path   string
	offset uint32
	value  byte
}

// turnBack repairs a single flipped bit in the next frame, and returns the offset of the repaired byte. The repaired
// frame must pass its own checksums, and also a second one, which confirmed checks. If no bit achieves that, turnBack
// changes nothing.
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
		_, _ = onebit.Mend(body, difference) // flips the same bit back
		return 0, false
	}
	return headerBytes + at, ok
}

// mendFrame repairs, in memory, one flipped bit of the synced frame at which reading has stopped, provided that the
// frame's second checksum confirms the repair.
func (in *instance) mendFrame(s *segment, walk frames) bool {
	at, ok := walk.turnBack(frame.isSealed)
	if ok {
		in.options.Logger.Error("one bit of the log is wrong, and is put right; check the disk", "path", s.path, "byte", int(walk.offset)+at)
		in.mended = append(in.mended, mendedByte{s.path, walk.offset + uint32(at), walk.rest[at]})
	}
	return ok
}

// mendIndex repairs, in memory, up to one flipped bit in the preamble of the index file, and one in each of its
// checkpoints.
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

// writeMended writes the bytes that were repaired in memory back to their files.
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
