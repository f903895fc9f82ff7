package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/afloat-raft/afloat/internal/runs"
)

// A frame is a CRC-32C of all that follows it, the length of the body, and the body.
const (
	// FrameHeaderBytes is the size of a frame with an empty body.
	FrameHeaderBytes = 8
	// MaxFrameBytes bounds a frame. It leaves every wire format room for its overhead around the largest message.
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

// FrameSize returns the size that the header at the front of src claims for its frame. The size is unverified until
// [NextFrame] has checked that frame.
func FrameSize(src []byte) int64 {
	return FrameHeaderBytes + int64(binary.LittleEndian.Uint32(src[4:]))
}

// An echo is a frame for the peer's transport, and holds no message. It says how many bytes its sender has read: see
// transport/memory.go. Its body is that count and then echoTag. No dialect writes a body of that length that ends with
// that byte.
const (
	echoBytes = 9
	echoTag   = 0xEC
)

// AppendEcho appends a frame that says how many bytes its sender has read. It may be sent only to a peer whose [Hello]
// has a Lineage.
func AppendEcho(dst []byte, read uint64) []byte {
	start := len(dst)
	dst = append(binary.LittleEndian.AppendUint64(BeginFrame(dst), read), echoTag)
	SealFrame(dst[start:])
	return dst
}

func isEcho(body []byte) bool { return len(body) == echoBytes && body[echoBytes-1] == echoTag }

// HoldsMessages reports whether a frame's body holds Raft messages to decode. Keepalives do not, and nor do the frames
// that carry a count of bytes read or a store's watermark.
func HoldsMessages(body []byte) bool { return len(body) > 0 && !isEcho(body) && !isPoint(body) }

// LastEcho returns the last count in src of the bytes that the sender has read ([AppendEcho]), or 0. All of src must be
// frames that [NextFrame] has checked.
func LastEcho(src []byte) (read uint64) {
	if body := lastBody(src, isEcho); body != nil {
		return binary.LittleEndian.Uint64(body)
	}
	return 0
}

// lastBody returns the last body of some kind among checked frames, or nil.
func lastBody(src []byte, is func([]byte) bool) (last []byte) {
	for len(src) > 0 {
		size := FrameSize(src)
		if body := src[FrameHeaderBytes:size]; is(body) {
			last = body
		}
		src = src[size:]
	}
	return last
}

// A point frame is for the peer's transport, and holds no message. It carries a [runs.Point], the watermark that says
// how far the sender's store has synced. Its body is four numbers and then pointTag. No wire format for messages writes
// a body of that length that ends with that byte.
const (
	pointBytes = 33
	pointTag   = 0xED

	// PointFrameBytes is the size of the whole frame.
	PointFrameBytes = FrameHeaderBytes + pointBytes
)

// AppendPoint appends a frame with the watermark of the sender's store. Only a peer whose [Hello] has KeepsNotes can be
// sent one.
func AppendPoint(dst []byte, p runs.Point) []byte {
	start := len(dst)
	dst = BeginFrame(dst)
	for _, n := range [...]uint64{p.Store, p.Run, p.Generation, p.Sequence} {
		dst = binary.LittleEndian.AppendUint64(dst, n)
	}
	dst = append(dst, pointTag)
	SealFrame(dst[start:])
	return dst
}

func isPoint(body []byte) bool { return len(body) == pointBytes && body[pointBytes-1] == pointTag }

// LastPoint returns the last watermark of the sender's store in src, if there is any. All of src must be frames that
// [NextFrame] has checked.
func LastPoint(src []byte) (runs.Point, bool) {
	body, number := lastBody(src, isPoint), binary.LittleEndian.Uint64
	if body == nil {
		return runs.Point{}, false
	}
	return runs.Point{Store: number(body), Run: number(body[8:]), Generation: number(body[16:]), Sequence: number(body[24:])}, true
}

// NextFrame checks the frame at the front of src, and returns its body and its whole size. The size is 0 if it has not
// all arrived. The body of a frame that is only for the transport ([AppendEcho], [AppendPoint]) is returned as empty,
// so a decoder skips that frame as it does a keepalive.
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
	if body = src[FrameHeaderBytes:size:size]; isEcho(body) || isPoint(body) {
		return nil, size, nil
	}
	return body, size, nil
}
