package wire

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/runs"
)

const (
	magic = "AFLOAT\r\n"
	// MaxHelloBytes bounds an encoded Hello, which is read before its sender is known.
	MaxHelloBytes = 16 << 10
	// MaxElectionTimeout is the longest that a Hello can name.
	MaxElectionTimeout = 24 * time.Hour
)

// ErrNotAfloat reports a connection that does not open with a handshake.
var ErrNotAfloat = errors.New("no Afloat handshake: check the address, and that both hosts or neither use TLS")

// Hello opens each direction of a connection: the dialler's first, then the
// answer. Its encoding is frozen. A later release may add fields at the end,
// which this one skips.
type Hello struct {
	Cluster  string
	From, To backend.HostID
	// Lane says which of the connections between the two hosts this is.
	Lane uint8
	// Release is for people to read. Nothing is decided by it.
	Release string
	// Advertise is the address at which the sender accepts connections.
	Advertise string
	Dialects  []uint16
	// Protocol is the highest protocol level that the sender can read, and AppLevels the highest application level for
	// each kind of state machine.
	Protocol  uint16
	AppLevels map[string]uint16
	// Refusal, in an answer, says why the connection is about to be closed.
	Refusal string
	// Removed, in a refusal, says that the dialler is banned. ClusterID then says from which cluster.
	Removed bool
	// ClusterID is the random id that the cluster was bootstrapped with, or 0 if the sender has none yet.
	ClusterID uint64
	// Idle says that the sender leads no group and is bootstrapping none. Nothing then shows that its cluster is still
	// alive, so a host that belongs to no cluster does not join it.
	Idle bool
	// Founding says that an operator is bootstrapping the sender's cluster right now, with the reader among its hosts.
	// A host that joins it therefore treats its own store as confirmed by an operator to be on the right volume.
	Founding bool
	// Boot is drawn at random by each process, so that a peer can tell its connections from those of an earlier one.
	Boot uint64
	// Lineage, unless 0, identifies the sender's counts of bytes read: see transport/memory.go. It survives a restart,
	// and is drawn anew at random after a reboot. A sender that has one can read the frames that carry such counts.
	Lineage uint64
	// Echoes has the highest counts of bytes read that the reader has reported to the sender, one for each of the
	// reader's latest Lineage values. A reader whose own count is lower has been restored with its memory.
	Echoes []Echo
	// KeepsNotes says that the sender records its peers' watermarks, and can read the frames that carry them. Notes has
	// the last watermark that it knows of each of the reader's stores: see package runs.
	KeepsNotes bool
	Notes      []runs.Point
	// ElectionTimeout is the sender's, or 0 if it does not say.
	ElectionTimeout time.Duration
	// Ancestry names the earlier starts of the sender's store. It applies to every watermark that the sender will send.
	Ancestry runs.Ancestry
	// Unaccepted says that no operator has confirmed that the sender's store is on its real volume. The real store may
	// just be unmounted, and have records of peers' watermarks that this one lacks.
	Unaccepted bool
	// OnlyAsks says that the dialler will close the connection after the answer, so it must not replace an open
	// connection.
	OnlyAsks bool
	// Line says that this is a side connection, which carries evidence about old disks ([LineFrame]) and no Raft
	// messages. The dialler also sets OnlyAsks, for the sake of version 0.0.6, which does not know such connections.
	Line bool
	// Hosts is how many hosts the sender knows, with itself and the banned ones, or 0 if it does not say.
	Hosts int
}

// Echo is a host's report that it has read some number of bytes from a peer. Lineage identifies the host's counter,
// which begins anew after a reboot.
type Echo struct {
	Lineage, Read uint64
}

// The flags of a Hello.
const (
	flagFounding = 1 << iota
	flagIdle
	flagRemoved
	_           // version 0.0.4 sets this flag, and adds fields that are skipped here
	flagLineage // Lineage and Echoes follow Boot
	flagNotes   // Notes come next
	flagTimeout // ElectionTimeout comes next
	flagUnaccepted
	flagOnlyAsks
	flagLine
	flagHosts // Hosts comes after the details of the notes
)

// Reads reports whether the sender of h can read a message that needs the given level of a kind of state machine. Every
// host can read the first level.
func (h *Hello) Reads(kind string, needs backend.Level) bool {
	return backend.FirstLevel.Covers(needs) ||
		backend.FirstLevel.Join(backend.Level{Protocol: h.Protocol, App: h.AppLevels[kind]}).Covers(needs)
}

func (h *Hello) flags() (flags uint16) {
	set := func(flag uint16, when bool) {
		if when {
			flags |= flag
		}
	}
	set(flagFounding, h.Founding)
	set(flagIdle, h.Idle)
	set(flagRemoved, h.Removed)
	set(flagLineage, h.Lineage != 0)
	set(flagNotes, h.KeepsNotes)
	set(flagTimeout, h.ElectionTimeout != 0)
	set(flagUnaccepted, h.Unaccepted)
	set(flagOnlyAsks, h.OnlyAsks)
	set(flagLine, h.Line)
	set(flagHosts, h.KeepsNotes && h.Hosts != 0)
	return flags
}

// AppendHello appends h's bytes.
func AppendHello(b []byte, h *Hello) []byte {
	b = append(b, magic...)
	start := len(b)
	b = field.AppendBytes(BeginFrame(b), h.Cluster)
	b = field.AppendUint(field.AppendUint(b, h.From), h.To)
	b = field.AppendUint(b, h.Lane)
	b = field.AppendBytes(field.AppendBytes(b, h.Release), h.Advertise)
	b = field.AppendUint(b, len(h.Dialects))
	for _, number := range h.Dialects {
		b = field.AppendUint(b, number)
	}
	b = field.AppendUint(field.AppendUint(b, h.Protocol), len(h.AppLevels))
	for _, kind := range slices.Sorted(maps.Keys(h.AppLevels)) {
		b = field.AppendUint(field.AppendBytes(b, kind), h.AppLevels[kind])
	}
	b = field.AppendBytes(b, h.Refusal)
	b = field.AppendUint(field.AppendUint(field.AppendUint(b, h.ClusterID), h.flags()), h.Boot)
	if h.Lineage != 0 {
		b = field.AppendUint(field.AppendUint(b, h.Lineage), len(h.Echoes))
		for _, echo := range h.Echoes {
			b = field.AppendUint(field.AppendUint(b, echo.Lineage), echo.Read)
		}
	}
	if h.KeepsNotes {
		b = runs.AppendPoints(b, h.Notes)
	}
	if h.ElectionTimeout != 0 {
		b = field.AppendUint(b, uint64(h.ElectionTimeout))
	}
	if h.KeepsNotes && (h.Ancestry != (runs.Ancestry{}) || h.Hosts != 0) {
		b = runs.AppendDetails(h.Ancestry.Append(b), h.Notes)
	}
	if h.KeepsNotes && h.Hosts != 0 {
		b = field.AppendUint(b, h.Hosts)
	}
	SealFrame(b[start:])
	return b
}

// ReadHello reads one Hello, and not a byte more.
func ReadHello(r io.Reader) (*Hello, error) {
	opening := make([]byte, len(magic)+FrameHeaderBytes)
	if _, err := io.ReadFull(r, opening); err != nil {
		return nil, err
	}
	if string(opening[:len(magic)]) != magic {
		return nil, ErrNotAfloat
	}
	header := opening[len(magic):]
	size := FrameSize(header)
	if size > int64(MaxHelloBytes-len(magic)) {
		return nil, fmt.Errorf("%w: a handshake of %d bytes, and the limit is %d", ErrDamaged, size, MaxHelloBytes)
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(r, frame[copy(frame, header):]); err != nil {
		return nil, err
	}
	body, _, err := NextFrame(frame)
	if err != nil {
		return nil, err
	}
	return decodeHello(body)
}

func decodeHello(body []byte) (*Hello, error) {
	r := field.NewReader(body)
	h := &Hello{
		Cluster: string(r.Bytes()), From: backend.HostID(r.Uint()), To: backend.HostID(r.Uint()),
		Lane: uint8(r.UpTo(math.MaxUint8)), Release: string(r.Bytes()), Advertise: string(r.Bytes()),
	}
	for range r.Count(1) {
		h.Dialects = append(h.Dialects, uint16(r.UpTo(math.MaxUint16)))
	}
	h.Protocol = uint16(r.UpTo(math.MaxUint16))
	for range r.Count(2) {
		if h.AppLevels == nil {
			h.AppLevels = map[string]uint16{}
		}
		kind := string(r.Bytes())
		h.AppLevels[kind] = uint16(r.UpTo(math.MaxUint16))
	}
	h.Refusal = string(r.Bytes())
	h.ClusterID = r.Uint()
	flags := r.Uint()
	h.Founding, h.Idle, h.Removed = flags&flagFounding != 0, flags&flagIdle != 0, flags&flagRemoved != 0
	h.Unaccepted, h.OnlyAsks, h.Line = flags&flagUnaccepted != 0, flags&flagOnlyAsks != 0, flags&flagLine != 0
	if h.Boot = r.Uint(); flags&flagLineage != 0 {
		h.Lineage = r.Uint()
	}
	if h.Lineage != 0 {
		for range r.Count(2) {
			h.Echoes = append(h.Echoes, Echo{Lineage: r.Uint(), Read: r.Uint()})
		}
	}
	if h.KeepsNotes = flags&flagNotes != 0; h.KeepsNotes {
		h.Notes = runs.ReadPoints(&r)
	}
	if flags&flagTimeout != 0 {
		h.ElectionTimeout = time.Duration(r.UpTo(uint64(MaxElectionTimeout)))
	}
	if h.KeepsNotes && r.Len() > 0 {
		h.Ancestry = runs.ReadAncestry(&r)
		runs.ReadDetails(&r, h.Notes)
	}
	if flags&flagHosts != 0 {
		h.Hosts = int(r.UpTo(math.MaxInt32))
	}
	if err := r.Err(); err != nil {
		return nil, fmt.Errorf("%w: handshake: %w", ErrDamaged, err)
	}
	return h, nil
}
