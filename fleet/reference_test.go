package fleet

import (
	"fmt"
	"testing"
	"unicode"

	"github.com/afloat-raft/afloat"
)

// Each letter is a voter's value: a capital one of the old build, and a small one of the new. A dash is a voter that is silent.
func TestTheRuleOfTheReference(t *testing.T) {
	for voters, want := range map[string]string{
		"AAAAa": "agreed", "AAAAb": "diverged [5]", "AAbbb": "diverged [3 4 5]", "AAabb": "diverged [4 5]", "AAABa": "diverged [4]",
		"Abbbb": "disputed [2 3 4 5]", "Abbbc": "disputed [2 3 4 5]", "Aabbb": "disputed [3 4 5]", "A-b": "disputed [3]", "Aaaab": "diverged [5]",
		"ABa": "diverged [2]", "aaaab": "diverged [5]", "AAAAB": "diverged [5]", "AAB--": "incomparable", "-aaab": "incomparable",
		"ABCDe": "incomparable", "Abcde": "incomparable", "AABBc": "incomparable", "----a": "incomparable",
	} {
		p := panel{builds: map[afloat.HostID]string{}, ends: &Ends{Stage: GoingForward, From: Goal{Release: "v1"}.withBuild("old")}}
		values := map[afloat.HostID]string{}
		for i, letter := range voters {
			id := afloat.HostID(i + 1)
			if p.voters = append(p.voters, id); letter != '-' {
				values[id], p.builds[id] = string(unicode.ToLower(letter)), map[bool]string{true: "old", false: "new"}[unicode.IsUpper(letter)]
			}
		}
		v := p.judge(values)
		got := [...]string{"agreed", "incomparable", "disputed", "diverged"}[v.agreement]
		if len(v.dissenters) > 0 {
			got += fmt.Sprint(" ", v.dissenters)
		}
		if got != want {
			t.Errorf("%s: %s, want %s", voters, got, want)
		}
	}
}
