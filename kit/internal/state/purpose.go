package state

import (
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/route"
)

// Use classifies an entry or a query, so that a host can decide who may send it.
type Use uint8

// These are the uses of a request, which decide who may send it. Whatever PurposeOf does not recognise counts as
// Operating, which only hosts and operators may do.
const (
	Operating Use = iota
	Calling       // the application's commands and queries
	Surveying     // where the slots are, and how many messages wait
	Following     // one consumer's cursor, and its events
	Cutting       // taking, reading and releasing cuts
)

// Purpose is what a host needs to know about an entry or a query in order to authorise it.
type Purpose struct {
	Use
	// Founded is the number of initial groups that the request assumes. It must be checked, because a new group adopts
	// the number in its first entry.
	Founded uint64
	// Consumer is the feed consumer's name, if Use is Following. Passes is the number of the cross-group snapshot for
	// which the entry has its group capture its state, or 0.
	Consumer string
	Passes   uint64
	feed     string
}

// MayUse reports whether an entry may have a request id of some client. The id of a cursor's writer is only for that
// cursor, since a high number under it would block the cursor.
func (p Purpose) MayUse(client uint64) bool {
	return client&writerBit == 0 || p.Use == Following && client == WriterOf(p.feed, p.Consumer)
}

// PurposeOf classifies an entry or a query. It returns the zero Purpose for a malformed one.
func PurposeOf(data []byte) (p Purpose) {
	r := field.NewReader(data)
	var o op
	switch o, p.Founded = readOp(&r); o {
	case opCommand, opPack, opQuery:
		p.Use = Calling
	case opMoves, opQueued:
		p.Use = Surveying
	case opUnread, opWaits, opDropConsumer, opAdvance, opSeek:
		if p.feed = string(r.Bytes()); o == opAdvance || o == opSeek {
			_, _ = r.Uint(), r.Uint()
		} else if o == opWaits {
			_ = r.Uint()
		}
		p.Use, p.Consumer = Following, string(r.Rest())
	case opNewCut, opRelease, opAtCut:
		p.Use = Cutting
	case opCut:
		p.Use, p.Passes = Cutting, r.Uint()
	}
	if r.Err() != nil {
		return Purpose{}
	}
	return p
}

// LastCut returns the query for the number of the last cross-group snapshot in which a group has taken part. [Number]
// reads the outcome.
func LastCut(m route.Map) []byte { return opLastCut.begin(m) }
