# pauses-9: the answer to a rehearsal was taken for a pre-vote

**How it showed.** While [pauses-5](pauses-5-return-to-a-bad-leader.md) was being mended, a successor began elections that no voter had agreed to, and each deposed a sound leader.

**Cause.** A rehearsal is granted without a look at the log or the leader. A successor that came to distrust its leader began a real pre-vote, and counted the grants that were still on their way. No wrong answer can follow, since the vote itself is checked.

**Fix.** The answer to a rehearsal says so, and a real pre-vote ignores it.

**Test.** `TestLeadershipIsNotReturnedAgainAndAgainToAHostThatCannotSendLargePackets` had 13 elections with pauses-5's fix alone, where 5 are allowed.

**Cost.** One field that was zero. The answers of an earlier build are counted as before.

**Attack.** Someone else checked that ea7e7c7 reads nothing from that field of the answer, and found nothing.
