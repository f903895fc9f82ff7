package kit

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

const someTrace = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

func TestATraceReachesACommandItsMessagesAndTheirEventsAndNothingElse(t *testing.T) {
	s := &Service{Name: "traced"}
	seen := NewFeed[string](s, "seen")
	var relay *Message[[]string]
	pass := func(tx *Tx, to []string) {
		if seen.Publish(tx, tx.TraceParent()); len(to) > 0 {
			relay.Send(tx, to[0], to[1:])
		}
	}
	relay = NewMessage(s, "relay", pass)
	begin := NewCommand(s, "begin", func(tx *Tx, to []string) (string, error) {
		pass(tx, to)
		return tx.TraceParent(), nil
	})
	box := NewSandbox(s, newYear)
	defer box.Close()
	way := []string{keyIn(1, sandboxGroups), keyIn(2, sandboxGroups), keyIn(2, sandboxGroups)}
	for _, c := range []struct{ id, header, want string }{
		{"traced", someTrace, someTrace},
		{"traced", strings.Replace(someTrace, "4bf9", "1111", 1), someTrace}, // A retry gets the first answer.
		{"traced", "", someTrace},
		{"plain", "", ""},
	} {
		if got, err := begin.Do(WithTraceParent(t.Context(), c.header), box.Client(), way[0], c.id, way); got != c.want || err != nil {
			t.Fatalf("%+v gives %q, %v", c, got, err)
		}
	}
	box.Advance(0)
	counts := map[string]int{}
	err := seen.Follow(t.Context(), box.Client(), "reader", func(events []Event[string]) error {
		for _, e := range events {
			if counts[e.Value]++; e.TraceParent != e.Value {
				return fmt.Errorf("a handler that saw %q has an event with %q", e.Value, e.TraceParent)
			}
		}
		if counts[someTrace] == 4 && counts[""] == 4 {
			return context.Canceled
		}
		return nil
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}

	call := must(begin.call("key", "id", nil))
	call.Payload = traced(WithTraceParent(t.Context(), someTrace), call.Payload)
	check(t, s.admit(&afloat.Request{Command: call.Command(route.Map{Founded: 1})}))
}

func TestOnlyAValidTraceParentCounts(t *testing.T) {
	zeros := strings.Repeat("0", 32)
	for header, want := range map[string]string{
		" " + someTrace + "\t":               someTrace,
		"cc" + someTrace[2:] + "-what-comes": someTrace,
		someTrace + "-more":                  "",
		"ff" + someTrace[2:]:                 "",
		strings.ToUpper(someTrace):           "",
		someTrace[:54]:                       "",
		"00-" + zeros + someTrace[35:]:       "",
		someTrace[:36] + zeros[:16] + "-01":  "",
	} {
		if trace, _ := state.SplitTrace(traced(WithTraceParent(t.Context(), header), []byte{0})); formatTrace(trace) != want {
			t.Errorf("%q gives %q", header, formatTrace(trace))
		}
	}
}
