# core-36: two voters stood back for each other for a whole timeout

**How it showed.** Seed 121135865, at 4d969217, paused a group of three for 2.01 election timeouts. Its leader was draining, and heard neither follower.

**The cause.** Both followers distrusted the leader, and asked for pre-votes. The leader's request for a rehearsal ended the pre-vote of the first in rank, which then stood back for the other. That one had already deferred to it.
Standing back is meant to last a quarter of a timeout. But it never shortened the wait for the leader, whose last heartbeat had just begun a whole one. The leader then stepped down, and nothing ended that wait.

**The fix.** A voter that distrusts its leader was not waiting for it, so it stands back for the quarter alone (`standBackFor`). No rule of safety has changed.

**The test.** `TestVotersThatDistrustTheirLeaderAndStandBackForEachOtherDoNotWaitForIt` had no leader after 0.4 timeouts without the fix. With it that test passes, and so does the seed.

**The cost.** None is known. Not measured.

**Attack.** Someone else read it, and ran fresh seeds. Only the time of the next pre-vote changes. No flaw was found.
