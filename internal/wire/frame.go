package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// A frame is a CRC-32C of all that follows it, the length of the body, and the body.
const (
	// FrameHeaderBytes is the size of a frame with an empty body.
	FrameHeaderBytes = 8
	// MaxFrameBytes bounds a frame. It leaves a dialect room around the largest message.
	MaxFrameBytes = MaxMessageBytes + 8<<20
)

// ErrDamaged reports bytes that no encoder wrote. The connection must be closed.
var ErrDamaged = errors.New("damaged frame")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// BeginFrame appends room for a frame's header. The caller appends the body, and
// then passes the whole frame to [SealFrame].
func BeginFrame(dst []byte) []byte { return binary.LittleEndian.AppendUint64(dst, 0) }

// SealFrame fills in the header at the front of frame.
func SealFrame(frame []byte) {
	binary.LittleEndian.PutUint32(frame[4:], uint32(len(frame)-FrameHeaderBytes))
	binary.LittleEndian.PutUint32(frame, crc32.Checksum(frame[4:], castagnoli))
}

// AppendKeepalive appends an empty frame, which says only that its sender is there.
func AppendKeepalive(dst []byte) []byte {
	dst = BeginFrame(dst)
	SealFrame(dst[len(dst)-FrameHeaderBytes:])
	return dst
}

// FrameSize returns the size that the header at the front of src claims for its
// frame. Nothing vouches for it until [NextFrame] has passed that frame.
func FrameSize(src []byte) int64 {
	return FrameHeaderBytes + int64(binary.LittleEndian.Uint32(src[4:]))
}

// CountFrames returns how many frames there are in src, which must hold only whole ones.
func CountFrames(src []byte) (count uint64) {
	for ; len(src) > 0; count++ {
		src = src[FrameSize(src):]
	}
	return count
}

// NextFrame checks the frame at the front of src, and returns its body and its
// whole size. The size is 0 if it has not all arrived.
func NextFrame(src []byte) (body []byte, size int, err error) {
	if len(src) < FrameHeaderBytes {
		return nil, 0, nil
	}
	claimed := FrameSize(src)
	if claimed > MaxFrameBytes {
		return nil, 0, fmt.Errorf("%w: it claims %d bytes, and the limit is %d", ErrDamaged, claimed, MaxFrameBytes)
	}
	if size = int(claimed); size > len(src) {
		return nil, 0, nil
	}
	if binary.LittleEndian.Uint32(src) != crc32.Checksum(src[4:size], castagnoli) {
		return nil, 0, fmt.Errorf("%w: its checksum does not match", ErrDamaged)
	}
	return src[FrameHeaderBytes:size:size], size, nil
}
