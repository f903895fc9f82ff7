# core-63: a new disk loses its acceptance if its host restarts before it has caught up

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** A host was killed just after `host accept` of its new disk. It logged that it had gone on with another store, and had to be accepted again. A rollout that does such a restart halts. Nothing is lost.

**The cause.** A replica that is being refilled sees its predecessor's accepted seat, in another folder, and has no ticket to tell which came first. Only the process that was given the operator's word overrules that.

**The fix** (`internal/store/identity.go`). The word is kept in a file beside the mark, with the folder's identity. A start believes it only if the mark proves the disk, and the store has no replica yet or one that never had a ticket. Any other start deletes the file.
To keep it in `STORE` would let an original keep its acceptance after its host has gone on with a copy, which [loses writes](../storage/storage-1-originals-beneath-volumes.md). In the model, a stale store now keeps the word through a crash.

**The tests.** `TestANewDiskStaysAcceptedThoughItsHostRestartsBeforeItHasCaughtUp` passes unchanged. `TestAnOperatorHasTheLastWordOnlyWhileTheSameStoreIsBeingFilled` holds the limits.

**What is left.** After a reboot, or a restart at a moment when all of its replicas are filled and others are not yet invited, run `host accept` again.
