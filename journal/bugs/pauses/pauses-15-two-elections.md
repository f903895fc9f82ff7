# pauses-15: four voters that miss their leader together can split the vote

**How it showed.** At 329d2b68, in seed 122018172, one of 40,000: with two hosts silent, a group of five took two elections.

**Cause.** Only one of the two hosts, its leader, was a member of that group. So four voters were left, and that is enough for two candidates. Their transports found the path failing within 2.3 ms of each other, and such campaigns do not wait for their rank.
A candidate stands back for a better one whose pre-vote it has granted. But host 2 had refused host 4's an instant before it gave up the leader itself, so it knew of no rival, and had its quorum before host 4 asked again. Each got two votes.

The second election began 45 ms after the first, and the group had a leader 0.81 election timeouts after the cut. That is within the bound for one impaired replica.
With two of its own five silent, a candidate needs the pre-vote of every other voter that is left. The simulator counts the elections of every group of five, which is more than is promised, and it still does.

**Tried.** A voter also took a candidate that it had refused only for its leader's sake for a rival. Each line is 3,001 seeds of five hosts and three groups, without a storm.

| silent | failovers | with two elections: before; after | longest pause, in timeouts: before; after |
|---|---|---|---|
| one of five | 3,251 | 4; 0 | 1.12; 1.12 |
| two of five | 4,755 | 0; 0 | 1.15; 1.17 |

It was not kept. It saves about one failover in 800 some tens of milliseconds. But a rival is remembered until the next term, so any pre-vote that was ever refused could hold up a later failover for a quarter of a timeout, unless one more timer forgot it.

**The fix** is that attempt, and needs no timer: a voter forgets the rival when it next hears a leader that it trusts, since its refusal was then right.

**The test.** `TestFourVotersThatMissTheirLeaderTogetherNeedOneElection` was an expected failure, and passes unchanged.

**The cost.** If the refused candidate cannot hear anyone, the next one stands back for a quarter of a timeout, as it would have after granting that pre-vote.

**What is left.** Two candidates can still split the vote if neither's request reaches the other before its own quorum has answered.
