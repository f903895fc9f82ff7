# slow-3: a flood took the memory of other requests

**Found by** a tester of the core (`core/6` and `core/10`).

**How it showed.** Beside 5,000 writers of 12 KB, nine in ten small writes got `ErrBusy`. Beside writers of 1 MB in 100 groups, so did most small writes and reads of a quiet group.

**The cause.** Only the largest class counted at half against the others. And groups with little pending could each admit one write of any size, until the whole limit was used.

**The fix.** One rule holds for every class: its own bytes and half of the others' must stay within half of the limit, or three quarters for a group with little pending. So a flood of any one class leaves an eighth at least.
Ceilings that rise as writes get smaller were rejected: a flood of small writes would then shut out a quiet group's large ones.

**The cost.** A load of one class that is spread more than 500 groups of a shard can use three quarters of `MaxPendingBytes`, where it could use all.

**The test.** `TestAFloodOfOneSizeLeavesMemoryForOtherSizesAndGroups`.
