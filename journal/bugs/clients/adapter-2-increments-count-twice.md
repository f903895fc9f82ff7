# adapter-2: a merging snapshot store counted commands twice

**Found by** a tester of the clients.

**How it showed.** 310 payments for 210, after a rejoin or a kill in a snapshot.

**The cause.** The FSM went back to Afloat's snapshot, so its next increment repeated what the store had.

**The fix.** The store's newest snapshot is restored, and the log is skipped up to it. If it is damaged, Afloat's replaces it. See [the design](../../design/hashicorp-what-the-fsm-holds.md).

**The cost.** None.

**The test.** The rejoin test with `incremental`, `TestASnapshotThatOnlyTheSnapshotStoreHasIsBuiltOn` and `TestADamagedSnapshotInTheSnapshotStoreIsReplaced`.
