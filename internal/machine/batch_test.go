package machine

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/statemachine"
)

func TestARetryInTheBatchOfItsFirstAttemptRunsOnceAndGetsTheResult(t *testing.T) {
	sm := &recorder{}
	m := blankMachine(&defaults)
	m.sm = sm
	pay, other := RequestID{Client: 1, Seq: 1}, RequestID{Client: 1, Seq: 2}
	var entries []backend.Entry
	var outcomes []Outcome
	for i, req := range []Request{
		{Command: []byte("pay"), ID: pay},
		{Command: []byte("plain")},
		{Command: []byte("steal"), ID: pay},
		{Command: []byte("pay"), ID: pay},
		{Command: []byte("other"), ID: other},
	} {
		e, _ := EncodeRequest(&req)
		e.Index = uint64(i + 1)
		entries, outcomes = append(entries, e), append(outcomes, Outcome{Result: statemachine.Result{Index: e.Index}})
	}
	if err := m.Apply(entries, outcomes); err != nil {
		t.Fatal(err)
	}
	sm.want(t, "pay", "plain", "other")
	for i, want := range []string{"pay", "plain", "", "pay", "other"} {
		if got := outcomes[i]; string(got.Data) != want || (got.Refusal == IDReused) != (want == "") {
			t.Errorf("entry %d was answered %q, %v", i+1, got.Data, got.Refusal)
		}
	}
}
