// Command keepers checks the rule by which a group of a large fleet serves after a blackout though some other hosts are silent.
// It searches every history, within bounds, of one group whose members change, and then every way in which old disks could elect
// a leader. Each leader must have every committed entry. See ../README.md.
//
//	go run ./test/spec/keepers voters=3 hosts=5 entries=5 [joint] [standby] [VARIANT]
package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// The broken variants.
const (
	removesAtOnce       = "REMOVES_AT_ONCE"
	noFence             = "NO_FENCE"
	fencesEarly         = "FENCES_AHEAD_OF_THE_LEARNER"
	fenceOutlivesTerm   = "FENCE_OUTLIVES_ITS_TERM"
	skipsALearner       = "SKIPS_A_LEARNER"
	erasedLearnerCounts = "ERASED_LEARNER_COUNTS"
	learnerDoesNotAsk   = "LEARNER_DOES_NOT_ASK"
	learnerShowsNothing = "LEARNER_SHOWS_NOTHING"
	oldMajority         = "OLD_MAJORITY"
	promotesFromStandby = "PROMOTES_FROM_STANDBY"
)

var variants = []string{
	removesAtOnce, noFence, fencesEarly, fenceOutlivesTerm, skipsALearner, erasedLearnerCounts, learnerDoesNotAsk, learnerShowsNothing, oldMajority,
	promotesFromStandby,
}

func parse(words []string) (*model, error) {
	md := &model{}
	numbers := map[string]*int{"voters": &md.voters, "hosts": &md.hosts, "entries": &md.entries}
	for _, word := range words {
		name, value, _ := strings.Cut(word, "=")
		number, err := strconv.Atoi(value)
		switch {
		case numbers[name] != nil && err == nil:
			*numbers[name] = number
		case word == "joint":
			md.joint = true
		case word == "standby":
			md.standby = true
		case slices.Contains(variants, word):
			md.variant = word
		default:
			return nil, fmt.Errorf("%q is no bound and no variant", word)
		}
	}
	if md.voters < 1 || md.hosts < md.voters || md.hosts > maxHosts || md.entries < 1 || md.entries > maxEntries {
		return nil, fmt.Errorf("give voters=, hosts= up to %d, and entries= up to %d", maxHosts, maxEntries)
	}
	return md, nil
}

func main() {
	md, err := parse(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	states, story := md.search()
	verdict := "holds"
	if story != "" {
		verdict = "loses a write"
	}
	fmt.Printf("%s\n%d states\n%s", verdict, states, story)
}
