# Checks that fixes of the core changed

For a second reader. The earlier ones are at 93481c62.

| check | change | reason |
|---|---|---|
| `TestOldDisksOfASmallerGroupDoNotOutvoteTheVotersThatItHasGained` | Host 3 now hears of the learners before it dies. It runs 40 seeds, and in half of them the cut lasts ten timeouts, where it lasted 0.75. | A group no longer grows to five past a voter that has heard of nobody (core-10). `TestAGroupGrowsToFiveVotersOnlyOnceEveryVoterHasHeardOfTheNewOnes` has the former order. |
| the planted bug `standing-witness-not-awaited` | It names only its check in package raft. | In the simulator the roll call now prevents that loss too. |
| `paysThePrice` in the simulator | Its operator may also vouch if a group without a leader has a dead learner, and also a second learner, a joint change or an even number of voters. | That is the cost of core-10. `SKIPS_A_LEARNER` in `growth.pml` shows that to go on there loses a write. |
| `TestOldDisksDoNotOutvoteVotersOfWhichTheyHaveNeverHeard` | Host 3 is removed before the others are promoted, and not after. The voters in the end, the faults and the assertions are the same. | The former order passed through five voters while host 3 had heard of nobody. |
| `TestACaptureIsWrittenOnceThoughTheHostClosesBeforeItsJobIsFinished` | It waits for the capture's job, where it ran rounds without moving the clock. | A snapshot now begins with a round trip (library-24). |
| `checkMessage` in the simulator | A heartbeat of term 0 with no commit is not held to be a leader's. | A roll call sends it, and no replica heeds it. |
| the simulator's dial | It tells the shard of a peer that belongs to no cluster. | The transport does so. |
| the expected failures of pauses-15 and core-54 | Each is a script in package raft, and no longer a seed. The first is now `TestFourVotersThatMissTheirLeaderTogetherNeedOneElection`. | Their seeds had become other runs. |
| that of pauses-16 | It runs its impairment with a snapshot of many chunks, over 20 seeds, with the same limits. | Likewise. |
