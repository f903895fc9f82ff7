# adapter-4: a server that returned after a recovery could take no snapshot

**Found by** a tester of the clients.

**How it showed.** Each new snapshot was deleted at once.

**The cause.** The store keeps the highest term, which was that of the history that was given up.

**The fix.** A snapshot is stored under a term that outranks the store's newest. See [the design](../../design/hashicorp-what-the-fsm-holds.md).

**The cost.** A snapshot's term may be higher than its last entry's.

**The test.** `TestAfterARecoveryAServerWithASnapshotOfALaterTermBuildsOnTheNewHistory`.
