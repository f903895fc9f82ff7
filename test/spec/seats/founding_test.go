package main

import "testing"

// No search reaches this: it needs five founders, and two leaders that are lost one after the other.
func TestASecondRoundInWhichAllShowTheFenceIsNotEnough(t *testing.T) {
	const a, b, c, d, e, newD, newB = 0, 1, 2, 3, 4, 5, 6
	for rule, want := range map[foundingRule]string{{}: "holds", {ignoresBoots: true}: "founding cannot finish"} {
		m := foundingModel{foundingRule: rule, founders: 5, attempts: 2, newDisks: 2, campaigns: 2, heal: true, always: true}
		s := m.start()
		each := func(kind, k uint8, disks ...uint8) {
			for _, d := range disks {
				m.try(&s, step{kind: kind, k: k, d: d})
			}
		}
		leadAndDie := func(d, term uint8) {
			each(take, 0, d)
			m.try(&s, step{elect, 0, d, term, only(a) | only(c)})
			each(replace, 0, d)
		}
		each(create, 0, a)
		each(ask, 0, a, b, c, d, e)
		each(invite, 0, b, c, d, e)
		leadAndDie(d, 2)
		each(create, 1, a)
		each(ask, 1, a, b, c, newD, e)
		each(ask, 1, a, c, newD, e)
		leadAndDie(b, 4)
		each(ask, 1, newB)
		each(take, 0, e)
		each(erase, 1, a, c)
		if got := m.check(&s); got != want {
			t.Errorf("with %+v: %s", rule, got)
		}
	}
}
