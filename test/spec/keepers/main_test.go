package main

import (
	"strings"
	"testing"
)

// This is a sample of ../checks.txt that takes a few seconds.
func TestTheRulesHoldAndTheirVariantsFail(t *testing.T) {
	for line, holds := range map[string]bool{
		"voters=3 hosts=4 entries=4 joint":                          true,
		"voters=3 hosts=4 entries=4 joint standby":                  true,
		"voters=3 hosts=4 entries=4 standby " + promotesFromStandby: false,
		"voters=5 hosts=5 entries=3":                                true,
		"voters=5 hosts=5 entries=3 " + removesAtOnce:               false,
		"voters=3 hosts=4 entries=5 joint " + noFence:               false,
		"voters=3 hosts=4 entries=5 joint " + fencesEarly:           false,
		"voters=3 hosts=4 entries=5 joint " + fenceOutlivesTerm:     false,
		"voters=3 hosts=4 entries=5 joint " + skipsALearner:         false,
		"voters=3 hosts=4 entries=5 joint " + oldMajority:           false,
	} {
		md, err := parse(strings.Fields(line))
		if err != nil {
			t.Fatal(err)
		}
		if _, story := md.search(); (story == "") != holds {
			t.Errorf("%s: want holds = %t\n%s", line, holds, story)
		}
	}
}
