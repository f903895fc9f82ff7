package main

import (
	"strings"
	"testing"
)

// This is a sample of ../checks.txt that takes a few seconds.
func TestTheRulesHoldAndTheirVariantsFail(t *testing.T) {
	for line, want := range map[string]string{
		"voters=3 entries=2 campaigns=2 empties=1 reads=1 heal durable bits=20":           "holds",
		"voters=3 entries=2 campaigns=2 empties=1 recover exact bits=20":                  "holds",
		"voters=3 entries=2 campaigns=2 empties=1 recover exact bits=20 RECOVER_UNJUDGED": noRecovery.String(),
		"voters=3 entries=3 campaigns=1 copies=1 bits=20 folders":                         "holds",
		"voters=3 entries=3 campaigns=1 copies=1 bits=20 folders LEFT_KEEPS_SEAT":         acceptedBeneath.String(),
		"walks=3000 voters=3 durable":                                                     "holds",
		"voters=3 entries=0 campaigns=3 copies=1 vouches=1 bits=20 EARLY_ORIGINAL":        twoLeaders.String(),
		"voters=3 entries=2 campaigns=2 copies=1 vouches=1 bits=22 VOUCHING_IS_A_FLAG":    lostWrite.String(),
		"walks=3000 voters=3 NO_RECORD":                                                   staleRead.String(),
		"walks=3000 voters=3 UNJUDGED_READS":                                              staleRead.String(),
		"walks=3000 voters=3 durable CHANGES_FREELY":                                      notDurable.String(),
		"walks=1000 voters=3 copies=0 heal":                                               "holds",
		"walks=1000 voters=3 copies=0 heal NO_TICKET_FROM_SNAPSHOT":                       stuck.String(),
		"founding founders=3 attempts=2 crashes=1 heal always":                            "holds",
		"founding founders=3 attempts=2 heal always STALE_TAKES_ENTRY":                    "founding cannot finish",
		"founding founders=3 attempts=2 disks=1 return MAJORITY_SHOWN":                    "two incarnations commit",
	} {
		if out, err := run(strings.Fields(line)); err != nil || out.verdict != want {
			t.Errorf("%s: got %q (%v), want %q\n%s", line, out.verdict, err, want, out.story)
		}
	}
}
