# core-63: a new disk loses its acceptance if its host restarts before it has caught up

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** A host was killed just after `host accept` of its new disk. It logged that it had gone on with another store, and had to be accepted again. A rollout that does such a restart halts. Nothing is lost.

**The cause.** A replica that is being refilled sees its predecessor's accepted seat, in another folder, and has no ticket to tell which came first. Only the process that was given the operator's word overrules that.

**Open.** No fix was tried. To store that word would let an original keep its acceptance after its host has gone on with a copy, which [loses writes](../storage/storage-1-originals-beneath-volumes.md). To keep it in the mark might work, but changes a rule of safety and a format. Run `host accept` again.

**The test.** `TestANewDiskStaysAcceptedThoughItsHostRestartsBeforeItHasCaughtUp` is expected to fail.

**The cost.** None.
