# flakes-9: a test forbade what a full follower is documented to take

**How it showed.** `TestAFullLeaderHandsOverAndAFullFollowerStopsNothing` failed in 3 of 120 runs with twelve processes on three cores: "the full follower was sent what its group did not need it for".

**Cause.** The test, in three ways, each of which was seen.
1. The other follower fell silent, or there was an election. The group then does need the full one.
2. With no stall at all, the full follower's log ended at entry 100, and was empty. A trace showed that it had been sent no entry. It had pulled the leader's snapshot at 100, which is smaller
   than its own snapshot and log together. A full host takes such a one on purpose (`hasRoomToPull`).
3. Once in 180 runs a write was refused with `ErrDiskFull`. That is right while the other follower is silent, which is inferred and was not seen.

**Fix.** The rule is now tested exactly, in simulated time, with no excuse: `TestAFullFollowerIsSentEntriesOnlyWhileItsGroupNeedsIt`. The old test keeps its faults, load and timing. It allows a snapshot that frees space,
and excuses entries or a refusal only if it has measured a stall of half an election timeout, or, for entries, an election.

**Test.** With `withholds` switched off, both tests fail. The old one then passed 400 runs of 400, with sixteen processes on three cores. **Cost.** None.

**Attack.** A second reader found that one stall excused the whole run. It now excuses only what came before it. So the test passed 240 runs of 240, with fifteen processes on four cores.
