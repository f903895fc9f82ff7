package raft

import (
	"testing"
	"time"
)

func TestUnreadableEntriesAreReplacedOnlyIfEveryOtherFounderProvesThatItHasNone(t *testing.T) {
	for name, tc := range map[string]struct {
		before, between func(w *world, firstEntry []Message)
		drops           bool
	}{
		"all are proven and blank": {drops: true},
		"one has the entry":        {before: func(w *world, firstEntry []Message) { w.only(1); w.deliver(firstEntry[1]) }},
		"one has rebooted":         {before: func(w *world, _ []Message) { w.restore(3, w.at(3).disk) }},
		"one is vouched for":       {before: func(w *world, _ []Message) { w.restore(3, w.at(3).disk); w.at(3).Vouch() }},
		"one is empty":             {before: func(w *world, _ []Message) { w.wipe(3) }},
		"one is silent":            {before: func(w *world, _ []Message) { delete(w.members, 3) }},
		"a term lies between":      {between: func(w *world, _ []Message) { w.at(1).enterTerm(w.at(1).term + 1) }, drops: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, firstEntry := blank(t)
			if tc.before != nil {
				tc.before(w, firstEntry)
			}
			w.restart(1)
			w.at(1).unreadableLog = true
			w.hold = func(m *Message) bool { return len(m.Entries) > 0 || m.Type == MsgPreVote && m.From != 1 }
			w.pass(5 * time.Second)
			w.expect(w.at(1).Leads() && w.at(1).commit == 1, "the proposer leads again, and has committed nothing")
			w.at(1).Resign()
			if tc.between != nil {
				tc.between(w, firstEntry)
			}
			w.heal()
			w.pass(5 * time.Second)
			w.expect((w.at(1).log.term(2) != 1) == tc.drops, "the entry is dropped only if it cannot have been committed")
			w.expect(!tc.drops || w.at(3).commit == 2, "the group then serves")
		})
	}
}
