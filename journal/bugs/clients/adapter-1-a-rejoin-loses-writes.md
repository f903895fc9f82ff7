# adapter-1: a rejoin and a restart lost acknowledged writes

**Found by** a tester of the adapter.

**How it showed.** With `NoSnapshotRestoreOnStart`, a server that was removed, added and restarted had 101 of 201 payments.

**The cause.** The FSM was put back to the leader's older snapshot, while the snapshot store kept the newer one. The next start assumed the newer.

**The fix.** The FSM keeps a later state of the same history, and is restored only from its store's newest snapshot. See [the design](../../design/hashicorp-what-the-fsm-holds.md).

**The cost.** Two small synced writes for each snapshot that is installed.

**The test.** `TestAServerThatRejoinsWithANewerSnapshotThanItsLeadersAppliesEachCommandOnce/saving`.
