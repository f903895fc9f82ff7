package sim

import (
	"fmt"
	"strings"
	"testing"
)

// The proposer syncs the group's first entry, and is killed before it has sent it. It restarts, and its log then cannot be read.
func TestAGroupServesThoughOnlyItsProposerHadTheEntriesThatRot(t *testing.T) {
	for _, founders := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(founders, " founders"), func(t *testing.T) {
			script(t, func(w *world) {
				w.populate(quietPlan(5))
				w.await(healingTime, w.amiss)
				proposer, g := w.host(1), w.newGroup(memoryKind, fiveHosts[:founders])
				for proposer.stored[g.id].Last < 2 && w.now < healingTime {
					w.pass(ms / 1000)
				}
				w.split(w.hosts[:1])
				proposer.crash(killed)
				w.pass(w.electionTimeout)
				if proposer.stored[g.id].Last < 2 || w.host(2).stored[g.id].Last != 1 {
					w.fail("the proposer should be alone with the first entry")
				}
				proposer.lost, proposer.flipped, proposer.onlyFlipped = true, true, true
				for _, file := range filesUnder(proposer.disk, "/data") {
					for at := int64(0); strings.HasSuffix(file.Name, "01.log") && at < min(file.Size, 1024); at += 512 {
						if err := proposer.disk.BreakSector(file.Name, at); err != nil {
							t.Fatal(err)
						}
					}
				}
				w.heal()
				if w.pass(10 * w.electionTimeout); !g.isFounded() {
					w.fail("the group has committed nothing")
				} else if g.committed[2].Term == 1 {
					w.fail("the proposer's entry has reached another founder after all")
				}
				w.calm()
				w.finish()
			})
		})
	}
}

// The founder's first entries rot before another founder has any. The seed is now another run.
func TestAGroupServesThoughItsFoundersFirstEntriesRotBeforeTheyAreSent(t *testing.T) {
	if err := Run(131098366, options).Err; err != nil {
		t.Error(err)
	}
}
