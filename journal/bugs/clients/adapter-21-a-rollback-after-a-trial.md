# adapter-21: a server that was rolled back after an uncommitted Restore skipped commands

**Found by** a tester of the clients, in a random run (`clients2/4`). The fix of [adapter-5](adapter-5-a-rejected-restore.md) caused it.

**How it showed.** With `NoSnapshotRestoreOnStart`, a leader was killed during its trial, and then started on 0.1.0. It had 10 payments of 30.

**The cause.** Version 0.1.0 ignores `HASHICORP-FSM`. It assumes that such an FSM has the store's newest snapshot, which was the uncommitted backup, and skips the log up to its index.

**The fix.** For such an FSM the trial's snapshot gets index 1, below Afloat's snapshot, so 0.1.0 restores the FSM. The commit installs the backup again, with its real index.

**What remains.** Version 0.1.0 still trusts such an FSM if the process died between storing any other snapshot and restoring it, as in the rebuild after a trial. That is its own bug, which this build has mended.

**The cost.** With `NoSnapshotRestoreOnStart`, the leader stores and restores a backup twice.

**The test.** `TestAnUncommittedRestoreIsStoredBelowTheLastSnapshotIfTheFSMRecoversItself`.
