package flat

import (
	"errors"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

var errMisencoded = errors.New("a batch was encoded wrongly, and was not written")

// previewer decodes a finished frame as recovery would, for [backend.Batch.Preview]. It reuses its memory from one
// frame to the next.
type previewer struct {
	decoder
	updates []backend.Update
	entries []backend.Entry
}

// preview calls approve with the batch in a frame that is about to be written at an offset of a segment.
func (p *previewer) preview(enc *encoder, s *segment, offset uint32, approve func(backend.Batch) error) error {
	walk := frames{s.salt, offset, enc.frame}
	f, whole := walk.next()
	p.updates, p.entries = p.updates[:0], slices.Grow(p.entries[:0], len(enc.spots))
	p.onEntry = func(e backend.Entry, at spot) {
		p.entries, whole = append(p.entries, e), whole && isSound(enc.frame[at.offset-offset:at.end()-offset], s, at.offset)
	}
	sequence, err := p.readBatch(f.body, position{s.id, walk.offset}, func(c *change) error {
		if enc.sealed && c.cut >= sealCut { // It ends a part, or is the seal, and changes nothing.
			return nil
		}
		first := len(p.entries) - len(c.spots)
		p.updates = append(p.updates, backend.Update{Group: c.group, Erase: c.erase, Cut: c.cut, State: c.state, Entries: p.entries[first:]})
		return nil
	})
	if err != nil || !whole {
		return errMisencoded
	}
	return approve(backend.Batch{Sequence: sequence, Updates: p.updates})
}
