# pauses-12: under overload by large writes, one group can complete nothing (open)

**How it showed.** With clients that retry, a group of real processes once completed nothing for over 20 s. In simulated time, with eight groups and writes that each take a link 0.9 timeouts, two complete nothing for as long as the overload lasts. They are refused, and nothing is lost.

**Cause.** Traced in part. A group loses its turn at a shared window if its writes have just been refused when that comes. A forwarded write needs two turns, at the follower and at the leader.

**Tried.** Groups stood in line by how long they had sent nothing, so that a refusal cost none its place. In 36 loads, with writes of 64 to 900 KiB, that shortened several gaps of 20 to 34 timeouts to under 13.
But the longest, of over 80, stayed as they were, and `TestALeadershipTransferWorksUnderOverload` had unknown outcomes. It was undone.

**Test.** `TestNoGroupStarvesUnderOverloadByLargeWrites`.
