package flat

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func TestRereadSavesACheckpointInPlaceOfReadingALongLog(t *testing.T) {
	r := newRig(t, 1, defaultSegmentBytes)
	r.commit(backend.Update{Group: 1, State: &backend.State{Group: 1}, Entries: []backend.Entry{{Index: 1, Term: 1, Data: make([]byte, 2*maxReadBytes)}}})
	total, next := 0, r.Reread()
	for done := false; !done; {
		bytes, finished, err := next(pageBytes)
		r.must(err)
		total, done = total+bytes, finished
	}
	if total > pageBytes {
		t.Errorf("it has read %d bytes", total)
	}
}
