# Many writes of a session stalled their shard after a failover (core-32)

**How it showed.** 50,000 calls of `Session.Do` waited at a host that knew no leader. When it found one, every group of that shard stood still for 9.5 s.

**The cause.** A session that has had no answer for 100 ms begins each write with a task, which finds a recent index. A task that ended was deleted from the front of a list, so the work grew with the square of their number.

**The fix.** The list is closed up in one pass.

**The test.** `TestTasksThatEndTogetherDoNotStallTheirShard` took 37 s for one round without the fix, and takes milliseconds with it. In the case above the longest stall was 0.12 s.

**The cost.** None.

**Attack** (by reading). It held: no step or callback ends other tasks in the midst of the pass, so none can end twice.
