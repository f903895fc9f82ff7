# Checks that fixes of the core changed

For a second reader. The earlier ones are at 93481c62.

| check | change | reason |
|---|---|---|
| `TestOldDisksOfASmallerGroupDoNotOutvoteTheVotersThatItHasGained` | Host 3 now hears of the learners before it dies, or is removed. It runs 40 seeds, and in half of them the cut lasts ten timeouts, where it lasted 0.75. | A group no longer grows to five past a voter that has heard of nobody (core-10). `TestAGroupGrowsToFiveVotersOnlyOnceEveryVoterHasHeardOfTheNewOnes` has the former order. |
| the planted bug `standing-witness-not-awaited` | It names only its check in package raft. | In the simulator the roll call now prevents that loss too. |
| `paysThePrice` in the simulator | Its operator may also vouch if a host is dead, and a group without a leader has two learners, is in a joint change, or has an even number of voters and a dead learner. | That is the cost of core-10. `SKIPS_A_LEARNER` in `growth.pml` shows that to go on there loses a write. |
| `TestOldDisksDoNotOutvoteVotersOfWhichTheyHaveNeverHeard` | Host 3 is removed before the others are promoted, and not after. The voters in the end, the faults and the assertions are the same. | The former order passed through five voters while host 3 had heard of nobody. |
| `TestACaptureIsWrittenOnceThoughTheHostClosesBeforeItsJobIsFinished` | It waits for the capture's job, where it ran rounds without moving the clock. | A snapshot now begins with a round trip (library-24). |
