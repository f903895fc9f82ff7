# core-63: a new disk loses its acceptance if its host restarts before it has caught up

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** A host was killed just after `host accept` of its new disk. It logged that it had gone on with another store, and had to be accepted again. A rollout that does such a restart halts. Nothing is lost.

**The cause.** A replica that is being refilled sees its predecessor's accepted seat, in another folder, and has no ticket to tell which came first. Only the process that was given the operator's word overrules that.

**The fix.** The word is also kept in the runtime folder. It holds for a start of the same store, in the same folder, that finds its mark, and only for replicas that have no ticket. A start of another store there deletes it.
So a restart is as good as a pause, which kept the word before too. An original beneath a volume has no mark, and one that had caught up has tickets, so both still lose their acceptance.
**The fix** (`internal/store/identity.go`). The word is kept in a file beside the mark, with the folder's identity. A start believes it only if the mark proves the disk, and the store has no replica yet or one that never had a ticket. Any other start deletes the file.

**Rejected.** To keep the word in the store would let an original keep its acceptance after its host has gone on with a copy, which [loses writes](../storage/storage-1-originals-beneath-volumes.md).
**The tests.** `TestANewDiskStaysAcceptedThoughItsHostRestartsBeforeItHasCaughtUp` passes unchanged. `TestAnOperatorHasTheLastWordOnlyWhileTheSameStoreIsBeingFilled` holds the limits.

**The tests.** `TestANewDiskStaysAcceptedThoughItsHostRestartsBeforeItHasCaughtUp`, which was expected to fail, and `TestAnAcceptanceOutlastsARestartOnlyAgainstAStoreThatMayHaveComeFirst`. The model of seats has the rule, and the simulator runs the code.

**The cost.** A small file. If a host is moved to another machine before its new disk has one ticket, and back before the first machine reboots, that disk stays accepted.

**What is left.** After a reboot in that time, run `host accept` again.

**The rig** then found that this file was not made again with the mark, when a running host's runtime folder was deleted (promise 126). It now is (`TestTheWordOfAnAcceptanceIsMadeAgainWithTheMark`).
**What is left.** After a reboot, or a restart at a moment when all of its replicas are filled and others are not yet invited, run `host accept` again.
