// Command seats models how a host is refilled on another store, and what happens when its earlier stores return.
// ../README.md has the rule, the assumptions and the results.
//
// A seat is the record, in a group's log, of which store is a member's. A Rejoin entry gives or confirms it, and a
// ticket is a replica's copy of that entry. A boot is one start of a replica, a mark is a host's watermark, and a
// founding is a group's bootstrap.
//
// Every store that a host ever had is a process that may act at any time, even beside the host's other stores. That
// covers missing volumes, other machines, crashes and partitions. A campaign's requests stay deliverable for ever, to
// anyone, in any order. A reply is heard, lost, or held back and then heard any number of times.
//
// Read state.go, rule.go, raft.go and actions.go for the model, and heal.go for what it must do once faults end.
// search.go and walk.go explore it. The bootstrap has a model of its own, in founding.go.
//
// Its arguments are a line of ../checks.txt without the first two words, such as
//
//	go run ./test/spec/seats voters=3 entries=4 campaigns=2 empties=1 heal NO_RECORD
package main

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
)

func main() {
	out, err := run(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	fmt.Printf("%s\n%s\n%s", out.verdict, out.size, out.story)
}

// outcome is what a check found, how much it searched, and the schedule that failed, if one did.
type outcome struct{ verdict, size, story string }

func run(words []string) (outcome, error) {
	if len(words) > 0 && words[0] == "founding" {
		return runFounding(words[1:])
	}
	var m model
	var walks, bits int
	switches := m.variants()
	switches["durable"], switches["heal"], switches["recover"], switches["exact"] = &m.durable, &m.heal, &m.recover, &m.exact
	switches["strict"], switches["stop"], switches["folders"] = &m.strict, &m.stop, &m.folders
	err := parse(words, switches, map[string]any{
		"hosts": &m.hosts, "voters": &m.voters, "learners": &m.learners, "entries": &m.entries, "campaigns": &m.campaigns, "late": &m.held,
		"empties": &m.most.empties, "lowered": &m.most.lowered, "reboots": &m.most.reboots, "crashes": &m.most.crashes,
		"copies": &m.most.copies, "accepts": &m.most.accepts, "vouches": &m.most.vouches, "changes": &m.most.changes,
		"snapshots": &m.most.snapshots, "reads": &m.most.reads, "cuts": &m.most.cuts, "reseats": &m.most.reseats, "revokes": &m.most.revokes, "walks": &walks, "bits": &bits,
	}, func() {
		m.entries, m.campaigns, m.held = 48, 16, maxHeld
		m.most = budget{empties: 5, lowered: 3, reboots: 40, crashes: 10, copies: 3, accepts: 8, vouches: 6, changes: 16, snapshots: 12, reads: 40}
	})
	if m.hosts = max(m.hosts, m.voters+m.learners); err != nil {
		return outcome{}, err
	} else if m.voters == 0 || m.hosts > maxHosts || m.entries >= maxEntries || m.campaigns >= maxCampaigns || m.held > maxHeld {
		return outcome{}, fmt.Errorf("there must be a voter, and at most %d hosts, %d entries, %d campaigns and %d late replies", maxHosts, maxEntries-1, maxCampaigns-1, maxHeld)
	}
	var r *result
	var out outcome
	if walks > 0 {
		r = m.walks(int64(walks))
		out.size = fmt.Sprintf("%d/%d schedules", r.failed.Load(), walks)
	} else {
		r = m.search(cmp.Or(bits, 26))
		out.size = fmt.Sprintf("%d states", r.states.Load())
	}
	if out.verdict = r.verdict.String(); r.verdict != holds {
		out.story = m.narrate(m.shrink(r.trace, r.verdict))
	} else if r.full.Load() {
		return out, fmt.Errorf("no room for more than %s: raise bits", out.size)
	}
	return out, nil
}

// parse sets switches by their names, and numbers by name=value. The word walks=N first sets wide bounds, which later words may narrow.
func parse(words []string, switches map[string]*bool, numbers map[string]any, widen func()) error {
	for _, word := range words {
		name, value, _ := strings.Cut(word, "=")
		if name == "walks" {
			widen()
		}
		if _, err := strconv.Atoi(value); err == nil && numbers[name] != nil {
			if _, err := fmt.Sscan(value, numbers[name]); err != nil {
				return err
			}
		} else if switches[word] != nil {
			*switches[word] = true
		} else {
			return fmt.Errorf("%q is neither a bound nor a variant", word)
		}
	}
	return nil
}
