# Hosts that were vouched for outvoted a voter that was up and had the write (core-11)

**How it showed.** After a blackout one of five hosts stayed away, and three were vouched for as they started, two of them on old disks. The fourth had a saved write and refused its vote. The three elected one of themselves, and overwrote it.

**The cause.** A candidate began its election as soon as it had a quorum. That is safe if the voters have forgotten nothing, but here only [an operator's word](../../limits/impossible-an-operators-wrong-word.md) said so, and a voter within reach knew better.

**The fix** is `awaitsWitnesses`. A pre-vote that has a quorum only with replicas that were vouched for goes on asking:

- while a voter is silent, until one election timeout after it began to ask;
- while voters refuse it that still answer and are neither stale nor damaged, for one timeout and two more for each of them, from when it gained its quorum.

A refusal does not say why, and need not: a voter with a newer log campaigns by itself, and those that wait grant it their votes. It is refused by fewer, so it waits less.
A candidate that has stood back for a rival begins again, which it does once a term. So every wait ends, though a new term begins another. The rule only delays an election, so the models, which have no pre-votes or clocks, are unchanged.

**A first version stopped a group** in seed 77105465. The voter with the newer log could not read an entry that the others lacked. While they waited for it they were vouched for again, which suited its log and no longer theirs. It then won, resigned and won again for ever.
So a damaged voter gets no turn. A vouching that suits such a voter from the start has no new guard, and is not known to be safe from the same end.
A candidate also gives no further turn once one has brought it a leader but no entry (`TestAVoterWithANewerLogThatWinsButDeliversNoEntryIsNotElectedForEver`).

**The tests.** Without the fix `TestAVouchingForOldDisksDoesNotOutvoteAVoterThatAnswersWithANewerLog` commits another entry in the place of the write, and `TestAVoterWithANewerLogIsElectedBesideAVouchingWhateverItsRankAndThoughItIsLate` elects another.
`TestAVoterWithANewerLogThatCannotWinDelaysAVouchingOnlyForAWhile` has that voter be stale or damaged, die, hear no answers, and restart again and again. Three planted bugs, `standing-vouching-*`, take out each wait and the bound.

**The cost.** No format changes. While a group needs a replica that was vouched for, and a voter is silent, each election takes up to one timeout longer. That lasts until a Rejoin has ended the vouching.
A vouching for hosts that have been asking for a timeout takes effect as soon as before, unless a voter refuses. One that refuses and cannot win costs under seven timeouts in the scripts, and each further one about four more. Not measured on real hosts.

**What is left.** A voter that hears the others, and still has no quorum, is [waited for without a bound](core-13-witnesses.md). One that hears nobody, or keeps restarting, is outvoted after its turn.
So is one that wins, but loses office before it has sent an entry. Nor is a voter waited for that is damaged, or starts over a timeout after the candidate.

**Attack.** Three to five voters had a random past, a blackout and a vouching for a bare majority, 150 times for each fault of a voter with a newer log. It was deaf, mute, cut off from one peer, on a hung disk, flapping, restarting,
dying at its first write, or never told of its votes. There was always a leader, within 6.5 timeouts, or 14.4 in the last case, where it had been within 2.1. Another 9,000 seeds of the simulator passed.

One case is worse than before. If that voter dies in each of its elections, after it has asked for votes, and is back within a timeout, the others begin to wait afresh in each term
(`TestAVoterWithANewerLogThatDiesInEachOfItsElectionsDoesNotDelayAVouchingForEver`, expected to fail; it passes without this fix). Stopping that host ends it.
**An attempt was not kept.** After three lost elections the others no longer waited. That test passed, but they then overwrote a write that only this voter had
(`TestAVouchingForOldDisksDoesNotOutvoteAVoterThatHasTheWriteAndDiesInItsElections`, which stays as a guard). The others cannot tell the two cases apart, so no rule passes both, and the write comes first.
