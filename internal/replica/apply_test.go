package replica

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// Each job has a write as its last entry, and then a read.
func TestAJobThatCannotApplyAWriteAnswersNeitherItNorALaterRead(t *testing.T) {
	for name, tc := range map[string]struct {
		first       func(*backend.Entry)
		write, read error
	}{
		"the group has ended":       {func(e *backend.Entry) { e.Kind = backend.EntryDissolve }, ErrNoReplica, ErrNoReplica},
		"an entry is missing":       {func(e *backend.Entry) { e.Index += 2 }, ErrUnknown, ErrStopped},
		"a level was not activated": {func(e *backend.Entry) { e.Level.App++ }, ErrUnknown, ErrStopped},
	} {
		t.Run(name, func(t *testing.T) {
			c, machine := newRecordingTrio(t)
			r, write, read := c.replica(1), &answer{}, &answer{}
			first, p := write.proposal("first").entry, write.proposal("pay")
			first.Index, p.entry.Index = r.applied+1, r.applied+2
			tc.first(&first)
			job := applyJob{
				replica: r, entries: []backend.Entry{first, p.entry}, winners: []*Proposal{p}, capture: true,
				reads: []Read{{Done: func(_ Result, err error) { read.err = err }}},
			}
			job.Run()
			if machine.want(t); !errors.Is(write.err, tc.write) || !errors.Is(read.err, tc.read) || job.captured != nil {
				t.Fatalf("the write gave %v and the read %v; a snapshot was taken: %v", write.err, read.err, job.captured != nil)
			}
		})
	}
}
