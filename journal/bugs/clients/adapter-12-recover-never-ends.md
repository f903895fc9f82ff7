# adapter-12: Recover never ended if the FSM declined a snapshot

**Found by** a tester of the adapter.

**How it showed.** The survivor retried for ever.

**The cause.** An incremental FSM declines when nothing has changed, and no write can come without a quorum.

**The fix.** The store's newest snapshot is used if nothing has followed it.

**The cost.** None.

**The test.** `TestAfterARecoveryAServerWithASnapshotOfALaterTermBuildsOnTheNewHistory`.
