package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// A play is a scripted schedule. Each host runs on one store, or is down.
type play struct {
	*model
	state
	at   [maxHosts]uint8
	told []string
}

const down = 255

func (p *play) on() (on []uint8) {
	for _, i := range p.at[:p.hosts] {
		if i != down {
			on = append(on, i)
		}
	}
	return on
}

func (p *play) do(a action) { p.try(&p.state, a) }

// leader returns a leader among the running stores, after an election if there is none.
func (p *play) leader(afresh bool) (uint8, bool) {
	for c := p.nCampaigns - 1; c != 255 && !afresh; c-- {
		if k := &p.campaigns[c]; k.running && k.won && slices.Contains(p.on(), k.store) {
			return c, true
		}
	}
	for _, i := range p.on() {
		t := p.state
		if c, won := p.elect(&t, i, p.on()); won {
			p.state = t
			return c, true
		}
	}
	return 0, false
}

// serve tries a write, lets the group do all that it can, and tells how many hosts it then counts in full.
func (p *play) serve() string {
	for _, afresh := range []bool{false, true} {
		if c, ok := p.leader(afresh); ok {
			if committed, sound := p.lead(&p.state, c, p.on()); p.broken != holds {
				return "LOSES"
			} else if committed {
				return fmt.Sprint(sound.size())
			}
		}
	}
	return "waits"
}

func (p *play) tell(what string) { p.told = append(p.told, what+":"+p.serve()) }

func (p *play) empty(h uint8) {
	p.do(action{kind: doEmpty, x: h})
	p.at[h] = p.nStores - 1
}

func (p *play) clone(h uint8) {
	p.do(action{kind: doCopy, i: h})
	p.at[h] = p.nStores - 1
	p.do(action{kind: doWake, i: p.at[h]})
}

func (p *play) reboot() {
	for _, i := range p.on() {
		p.do(action{kind: doReboot, i: i})
	}
}

// refillB gives B a new store, whose Rejoin C acknowledges without learning that it is committed.
func (p *play) refillB() {
	p.empty(1)
	p.do(action{kind: doAppend, i: p.at[1]})
	p.do(action{kind: doRejoin, x: 1})
	p.do(action{kind: doAppend, i: 2, x: p.nEntries})
}

func (p *play) rollWithoutVolumes() {
	for h := range p.hosts {
		p.do(action{kind: doReboot, i: h})
		p.empty(h)
		p.tell(string(rune('A' + h)))
	}
}

func (p *play) movedAndBack(move func(uint8)) {
	p.serve()
	move(4)
	p.tell("moved")
	p.at[2], p.at[3] = down, down
	p.tell("write")
	p.at = [maxHosts]uint8{down, down, 2, 3, 4}
	p.tell("old E with C, D")
	p.at[0], p.at[1] = 0, 1
	p.tell("all")
}

var plays = []struct {
	name  string
	hosts uint8
	run   func(*play)
}{
	{"B is refilled; C holds the Rejoin but not its commit; A and the new B commit; the old B returns to C", 3, func(p *play) {
		p.refillB()
		p.at[2] = down
		p.tell("write")
		p.at = [maxHosts]uint8{down, 1, 2}
		p.tell("old B with C")
		p.at[0] = 0
		p.tell("all")
	}},
	{"B is refilled, and commits with C in a new term; the old B returns to A, which still thinks it leads", 3, func(p *play) {
		p.refillB()
		p.serve()
		p.at[0] = down
		p.tell("write")
		p.at = [maxHosts]uint8{0, 1, down}
		p.tell("old B with A")
		p.at[2] = 2
		p.tell("all")
	}},
	{"B is refilled; A and the new B commit; the old B returns, catches up as far as the Rejoin, and campaigns", 3, func(p *play) {
		p.refillB()
		rejoined := p.nEntries
		p.at[2] = down
		p.tell("write")
		p.at = [maxHosts]uint8{down, 1, 2}
		p.do(action{kind: doAppend, i: 1, x: rejoined, fate: lost})
		p.tell("old B with C")
		p.at[0] = 0
		p.tell("all")
	}},
	{"Five reboot in turn without volumes, then together with them", 5, func(p *play) {
		p.rollWithoutVolumes()
		p.at = firstStores
		p.reboot()
		p.tell("back")
		p.vouchAll(&p.state, p.on())
		p.tell("vouched")
	}},
	{"The same, but the volumes are mounted from the last host to the first", 5, func(p *play) {
		p.rollWithoutVolumes()
		for h := p.hosts - 1; h != 255; h-- {
			p.at[h] = h
			p.tell("+" + string(rune('A'+h)))
		}
	}},
	{"E runs on another machine from an empty folder, and the first returns with its mark", 5, func(p *play) {
		p.movedAndBack(p.empty)
	}},
	{"The same with a byte copy", 5, func(p *play) { p.movedAndBack(p.clone) }},
	{"Copies of three volumes answer the leader once, and the originals go on", 5, func(p *play) {
		p.manyForks = true
		p.serve()
		for h := uint8(2); h < 5; h++ {
			p.clone(h)
			p.do(action{kind: doAppend, i: p.at[h]})
			p.do(action{kind: doRejoin, x: h})
		}
		p.at = firstStores
		p.tell("originals")
	}},
	{"A second blackout, when the Rejoins of the first have reached two logs", 5, func(p *play) {
		p.serve()
		p.reboot()
		c, _ := p.leader(true)
		for h := range p.hosts {
			p.do(action{kind: doRejoin, c: c, x: h})
		}
		p.do(action{kind: doAppend, i: 1, c: c, x: p.campaigns[c].last})
		p.reboot()
		p.tell("after")
	}},
	{"Three followers restart on empty folders under one leader, then get their volumes back", 5, func(p *play) {
		p.serve()
		for h := uint8(2); h < 5; h++ {
			p.empty(h)
			p.do(action{kind: doAppend, i: p.at[h]})
			p.do(action{kind: doRejoin, x: h})
		}
		p.at = firstStores
		p.tell("back")
	}},
	{"Three disks die in turn, and then all three are accepted", 5, func(p *play) {
		for h := range uint8(3) {
			p.empty(h)
			p.tell(string(rune('A' + h)))
		}
		for _, i := range p.at[:3] {
			p.do(action{kind: doAccept, i: i})
		}
		p.tell("accepted")
	}},
}

// After each step, testdata/scripts.txt says how many hosts count in full, or that the group waits, or loses a write.
func TestScriptedSchedulesHaveTheirOutcomes(t *testing.T) {
	var got strings.Builder
	for _, script := range plays {
		fmt.Fprintln(&got, script.name)
		for _, variant := range []string{"RULE", "NO_RECORD+NO_LIMIT", "BY_STORE+COMMITTED_ONLY", "COMMITTED_ONLY",
			"BY_STORE", "BY_STORE+MUST_REACH", "TRUSTS_SELF", "NO_PROOF", "PROOF_OR_STALE", "NO_LIMIT"} {
			m := (&model{bounds: bounds{hosts: script.hosts, voters: script.hosts, most: budget{empties: 9, reboots: 99, copies: 9, accepts: 9}}}).unbounded()
			for name := range strings.SplitSeq(variant, "+") {
				if name != "RULE" {
					*m.variants()[name] = true
				}
			}
			p := &play{model: m, state: m.start(), at: firstStores}
			script.run(p)
			fmt.Fprintf(&got, "    %-24s %s\n", variant, strings.Join(p.told, "  "))
		}
	}
	if want, err := os.ReadFile("testdata/scripts.txt"); err != nil || got.String() != string(want) {
		t.Errorf("the outcomes differ from testdata/scripts.txt (%v):\n%s", err, &got)
	}
}

// The searches are too shallow for this schedule, and fewer than one in 100,000 random ones is like it.
func TestALearnerMustCampaignIfItsLogIsNewerThanItsPromotion(t *testing.T) {
	for never, want := range map[bool]verdict{false: holds, true: stuck} {
		m := (&model{bounds: bounds{hosts: 4, voters: 3, learners: 1, most: budget{empties: 1, changes: 1}}}).unbounded()
		m.learnersNeverCampaign = never
		p := &play{model: m, state: m.start(), at: firstStores}
		p.empty(2)
		p.serve()
		p.do(action{kind: doReplace, x: uint8(only(3))}) // only A has the promotion of D
		c, _ := p.elect(&p.state, p.at[2], []uint8{1})
		p.do(action{kind: doWrite, c: c})
		p.do(action{kind: doAppend, i: 3, c: c, x: p.nEntries}) // only D has the write, once C is back on its volume
		if got := p.mend(&p.state); got != want {
			t.Errorf("with LEARNERS_NEVER_CAMPAIGN=%v: got %q, want %q", never, got, want)
		}
	}
}
