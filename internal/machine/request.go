package machine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
)

// MaxCommandBytes is the largest command that a group accepts.
const MaxCommandBytes = 8 << 20

// MaxEntryBytes bounds the data of a request's log entry: the command, and the header before it.
const MaxEntryBytes = MaxCommandBytes + maxIDBytes

// levelCompressed is the protocol level that adds compressed entries.
const levelCompressed = 2

// Request is a write.
type Request struct {
	Command []byte
	// ID, unless zero, makes the write safe to retry.
	ID RequestID
	// Level is the application feature level that the command needs. 0 means 1.
	Level uint16
	// Compress stores and sends the command compressed. It needs protocol level 2.
	Compress bool
	// Frees says that the command deletes data and adds none, so that it may be admitted on a nearly full disk.
	Frees bool
	// Time, unless zero, advances the group's replicated clock to this time, if that is later. It needs raft.LevelTime.
	Time time.Time
}

// RequestID identifies a write, so that it takes effect once however often it is sent. Package afloat documents the
// fields.
type RequestID struct{ Client, Seq, Done, After uint64 }

// maxIDBytes is the most bytes that appendID appends.
const maxIDBytes = 1 + timeBytes + 8 + 3*binary.MaxVarintLen64

// The first byte of a command entry's data has these flags.
const (
	flagID = 1 << iota // a request id follows
	flagFrees
	flagTime // a time follows, before any request id
	allFlags = 1<<iota - 1
)

// appendID appends the header of a command entry's data: the flags, then the time and the request id if there are any.
func appendID(b []byte, id RequestID, frees bool, unixNanos int64) []byte {
	var flags byte
	if frees {
		flags = flagFrees
	}
	if id.Client != 0 {
		flags |= flagID
	}
	if unixNanos == 0 {
		b = append(b, flags)
	} else {
		b = binary.LittleEndian.AppendUint64(append(b, flags|flagTime), uint64(unixNanos))
	}
	if id.Client == 0 {
		return b
	}
	b = binary.LittleEndian.AppendUint64(b, id.Client)
	return field.AppendUint(field.AppendUint(field.AppendUint(b, id.Seq), id.Seq-id.Done), id.After)
}

// HasID reports whether a command entry's data has a request id.
func HasID(data []byte) bool { return len(data) > 0 && data[0]&flagID != 0 }

// Frees reports whether a command entry's data is that of a request which only deletes data: see Request.Frees.
func Frees(data []byte) bool { return len(data) > 0 && data[0]&flagFrees != 0 }

const timeBytes = 8

// timeOf returns the time in a command entry's data, in nanoseconds since 1970, or 0.
func timeOf(data []byte) int64 {
	if len(data) <= timeBytes || data[0]&flagTime == 0 {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(data[1:]))
}

// now returns the group's replicated time, which is the latest that any applied request has carried, or the zero Time.
func (m *Machine) now() time.Time {
	if m.sessions.time == 0 {
		return time.Time{}
	}
	return time.Unix(0, m.sessions.time).UTC()
}

// WithID returns a copy of a command entry's data with another request id, or with none if id is zero.
func WithID(data []byte, id RequestID) []byte {
	_, command, _ := DecodeRequest(&backend.Entry{Data: data}) // A compressed command stays compressed.
	return append(appendID(make([]byte, 0, maxIDBytes+len(command)), id, Frees(data), timeOf(data)), command...)
}

// IsCommand reports whether an entry holds a request.
func IsCommand(e *backend.Entry) bool {
	return e.Kind == backend.EntryCommand || e.Kind == backend.EntryCompressed
}

// EncodeRequest returns the entry for a request, without a position. An error means that the request is invalid.
func EncodeRequest(req *Request) (backend.Entry, error) {
	if len(req.Command) > MaxCommandBytes {
		return backend.Entry{}, fmt.Errorf("the command has %d bytes, and the limit is %d", len(req.Command), MaxCommandBytes)
	}
	if id := req.ID; id != (RequestID{}) && (id.Client == 0 || id.Seq == 0 || id.Done > id.Seq) {
		return backend.Entry{}, errors.New("a request id needs a Client, a Seq, and a Done of at most Seq")
	}
	e := backend.Entry{Kind: backend.EntryCommand, Level: backend.Level{Protocol: 1, App: max(1, req.Level)}}
	command := req.Command
	if req.Compress {
		e.Level.Protocol = levelCompressed
		if packed := s2.Encode(nil, command); len(packed) < len(command) {
			e.Kind, command = backend.EntryCompressed, packed
		}
	}
	var unixNanos int64
	if !req.Time.IsZero() {
		e.Level.Protocol, unixNanos = raft.LevelTime, req.Time.UnixNano()
	}
	var scratch [maxIDBytes]byte
	header := appendID(scratch[:0], req.ID, req.Frees, unixNanos)
	e.Data = append(append(make([]byte, 0, len(header)+len(command)), header...), command...)
	return e, nil
}

// PackedBytes returns how many bytes compression has saved in an entry.
func PackedBytes(e *backend.Entry) int {
	if e.Kind != backend.EntryCompressed {
		return 0
	}
	_, packed, _ := DecodeRequest(&backend.Entry{Data: e.Data})
	size, _ := s2.DecodedLen(packed) // It is 0 if the entry is malformed.
	return max(0, size-len(packed))
}

// DecodeRequest returns the request id and the command in an entry.
func DecodeRequest(e *backend.Entry) (id RequestID, command []byte, err error) {
	r := field.NewReader(e.Data)
	flags := r.UpTo(allFlags)
	if flags&flagTime != 0 {
		r.Take(timeBytes)
	}
	if flags&flagID != 0 {
		if client := r.Take(8); client != nil {
			id.Client = binary.LittleEndian.Uint64(client)
		}
		id.Seq = r.Uint()
		id.Done, id.After = id.Seq-r.UpTo(id.Seq), r.Uint()
	}
	if command = r.Rest(); r.Err() != nil || e.Kind != backend.EntryCompressed {
		return id, command, r.Err()
	}
	if size, err := s2.DecodedLen(command); err != nil || size > MaxCommandBytes {
		return id, nil, field.ErrMalformed
	}
	command, err = s2.Decode(nil, command)
	return id, command, err
}
