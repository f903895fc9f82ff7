package wire

import (
	"fmt"
	"io"
	"math"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/runs"
)

// LineKind is the type of a frame on a line, which is a connection that carries only evidence about old disks: see
// [Hello.Line]. It is the last byte of the frame's body, except that a LineSync frame is empty.
type LineKind uint8

// The kinds of frame on a line.
const (
	// LineSync asks the other end to sync the watermarks that it has recorded of its peers' stores, or confirms that it
	// has.
	LineSync LineKind = 0
	// LinePoint carries the watermark of the dialler's store: how far it has synced.
	LinePoint LineKind = pointTag
	// LineQuestion asks a relay to ask all other hosts whether the dialler's store is an old copy.
	LineQuestion LineKind = 0xF1
	// LineAskers asks, on behalf of the listed hosts, whether their stores are old copies.
	LineAskers LineKind = 0xF2
	// LineAnswers replies to LineQuestion or LineAskers. On the way to the relay, each answer's Host is its asker. On
	// the way from the relay, it is the host that answered.
	LineAnswers LineKind = 0xF3
)

const (
	// MaxLineItems bounds the asking hosts or the answers in one frame, and maxLineBytes leaves room for that many with
	// all of their watermarks.
	MaxLineItems = 256
	maxLineBytes = 1 << 20
)

// LineFrame is one frame on a side connection, which carries evidence about old disks and no Raft messages.
type LineFrame struct {
	Kind    LineKind
	Point   runs.Point
	Askers  []backend.HostID
	Answers []runs.HostAnswer
}

// AppendLineFrame appends f's bytes.
func AppendLineFrame(dst []byte, f LineFrame) []byte {
	start, b := len(dst), BeginFrame(dst)
	switch f.Kind {
	case LineSync:
		return AppendKeepalive(dst)
	case LinePoint:
		return AppendPoint(dst, f.Point)
	case LineQuestion:
	case LineAskers:
		b = runs.AppendHosts(b, f.Askers)
	case LineAnswers:
		b = field.AppendUint(b, len(f.Answers))
		for _, a := range f.Answers {
			b = field.AppendUint(field.AppendUint(b, a.Host), a.Hosts)
			b = runs.AppendDetails(runs.AppendPoints(b, a.Notes), a.Notes)
		}
	}
	b = append(b, byte(f.Kind))
	SealFrame(b[start:])
	return b
}

// ReadLineFrame reads one frame, and not a byte more.
func ReadLineFrame(r io.Reader) (LineFrame, error) {
	frame := make([]byte, FrameHeaderBytes, PointFrameBytes)
	if _, err := io.ReadFull(r, frame); err != nil {
		return LineFrame{}, err
	}
	size := FrameSize(frame)
	if size > maxLineBytes {
		return LineFrame{}, fmt.Errorf("%w: %d bytes on a line, and the limit is %d", ErrDamaged, size, maxLineBytes)
	}
	frame = append(frame, make([]byte, size-FrameHeaderBytes)...)
	if _, err := io.ReadFull(r, frame[FrameHeaderBytes:]); err != nil {
		return LineFrame{}, err
	}
	if _, _, err := NextFrame(frame); err != nil || size == FrameHeaderBytes {
		return LineFrame{}, err
	}
	if point, ok := LastPoint(frame); ok {
		return LineFrame{Kind: LinePoint, Point: point}, nil
	}
	return decodeLineBody(frame[FrameHeaderBytes:])
}

func decodeLineBody(body []byte) (LineFrame, error) {
	f, in := LineFrame{Kind: LineKind(body[len(body)-1])}, field.NewReader(body[:len(body)-1])
	switch f.Kind {
	case LineQuestion:
	case LineAskers:
		f.Askers = runs.ReadHosts(&in)
	case LineAnswers:
		for range in.Count(3) {
			a := runs.HostAnswer{Host: backend.HostID(in.Uint())}
			a.Hosts, a.Notes = int(in.UpTo(math.MaxInt32)), runs.ReadPoints(&in)
			runs.ReadDetails(&in, a.Notes)
			f.Answers = append(f.Answers, a)
		}
	default:
		in.Fail()
	}
	if len(f.Askers)+len(f.Answers) > MaxLineItems {
		in.Fail()
	}
	if err := in.End(); err != nil {
		return LineFrame{}, fmt.Errorf("%w: on a line: %w", ErrDamaged, err)
	}
	return f, nil
}
