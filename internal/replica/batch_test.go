package replica

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

func TestARetryInTheBatchOfItsFirstAttemptRunsOnceAndGetsTheResult(t *testing.T) {
	sm := &recorder{}
	m := blankMachine(&defaults)
	m.sm = sm
	pay, other := RequestID{Client: 1, Seq: 1}, RequestID{Client: 1, Seq: 2}
	var entries []backend.Entry
	var outcomes []outcomeAt
	for i, req := range []Request{
		{Command: []byte("pay"), ID: pay},
		{Command: []byte("plain")},
		{Command: []byte("steal"), ID: pay},
		{Command: []byte("pay"), ID: pay},
		{Command: []byte("other"), ID: other},
	} {
		e, _ := encodeRequest(&req)
		e.Index = uint64(i + 1)
		entries, outcomes = append(entries, e), append(outcomes, outcomeAt{Result: Result{Index: e.Index}})
	}
	if err := m.applyAll(entries, outcomes); err != nil {
		t.Fatal(err)
	}
	sm.want(t, "pay", "plain", "other")
	for i, want := range []string{"pay", "plain", "", "pay", "other"} {
		if got := outcomes[i]; string(got.Data) != want || errors.Is(got.refusal, ErrIDReused) != (want == "") {
			t.Errorf("entry %d was answered %q, %v", i+1, got.Data, got.refusal)
		}
	}
}
