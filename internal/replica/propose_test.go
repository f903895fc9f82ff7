package replica

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
)

// The write was appended as entry 10 of term 2.
func TestAWriteIsStartedAgainOnlyIfThatCannotApplyItTwice(t *testing.T) {
	const wins, waits, again, againInDoubt, unknown = "wins", "waits", "again", "again, in doubt", "unknown"
	for _, tc := range []struct {
		name        string
		index, term uint64 // of the next committed entry
		id, sent    bool   // it has a request id; an earlier attempt went to another leader
		want        string
	}{
		{name: "its own entry", index: 10, term: 2, want: wins},
		{name: "an earlier entry of its term", index: 9, term: 2, want: waits},
		{name: "an entry of an earlier term before it", index: 9, term: 1, want: waits},
		{name: "an entry of a later term before it", index: 9, term: 3, want: again},
		{name: "a later term in its place", index: 10, term: 3, want: again},
		{name: "an earlier term in its place", index: 10, term: 1, want: again},
		{name: "another entry in the place of a second attempt", index: 10, term: 3, id: true, sent: true, want: againInDoubt},
		{name: "a snapshot hides its place", index: 11, term: 3, want: unknown},
		{name: "a snapshot hides its place, but it has an id", index: 11, term: 3, id: true, want: againInDoubt},
	} {
		t.Run(tc.name, func(t *testing.T) {
			r, a := newTrio(t).replica(1), &answer{}
			p := a.proposal("pay")
			if tc.id {
				p.entry.Data = machine.WithID([]byte{0}, RequestID{Client: 1, Seq: 1})
			}
			p.entry.Index, p.entry.Term = 10, 2
			p.ambiguous = tc.sent
			r.appended = []*Proposal{p}
			winners := r.settle([]backend.Entry{{Index: tc.index, Term: tc.term}}, nil)

			got := map[string]bool{wins: len(winners) > 0, waits: len(r.appended) > 0, unknown: a.given}
			if len(r.held) > 0 {
				r.abandon(ErrStopped)
				got[again], got[againInDoubt] = errors.Is(a.err, ErrNotApplied), errors.Is(a.err, ErrUnknown)
			} else if a.given {
				a.wantUnknown(t)
			}
			for fate, met := range got {
				if met != (fate == tc.want) {
					t.Fatalf("its fate is %v, want only %q", got, tc.want)
				}
			}
		})
	}
}
