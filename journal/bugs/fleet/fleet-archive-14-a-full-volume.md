# fleet-archive-14: a full archive could not be pruned

**Found by** a tester who tried other systems' incidents.

**How it showed.** With a shorter `--keep`, nothing was deleted and no cut was added.

**The cause.** Pruning waited for a new cut to record the floor, and the start itself wrote a file.

**The fix.** While writes fail for lack of room, expired data objects are deleted first. Pruning also begins soon after a start, and not an hour later.

**The cost.** Until the next cut, `archive check` reports those objects as missing.

**The test.** `TestAFullArchiveIsPrunedByAShorterKeep`.
