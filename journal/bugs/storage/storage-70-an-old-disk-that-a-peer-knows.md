# storage-70: an old disk was believed though a peer had heard the newer one

This mends what was left of storage-1, storage-2 and core-8, and known-74, wherever such a peer is within reach.

**Who found it.** They were stated limits, which a review of the promises listed as bugs.

**How it showed.** An original kept its accepted seats if no group could spare its copy, if it had the same folder, or under `TrustDisk`. The volume of `STORE` could be put back to before a migration unnoticed.
A sole voter's original served old data. Under `TrustDisk` one restored disk lost writes.

**The cause.** Only the mark, which a reboot deletes, and a `Rejoin` in a group's log recorded that a store had gone on.

**The fix.** [The peers keep notes](../../design/notes-of-peers.md), and a store that is behind one becomes stale.

**The tests.** `TestAnOriginalThatAPeerKnowsToBeOldCatchesUpAndIsNotAccepted`, `TestAPeerShowsThatSTOREWasPutBackToBeforeAMigration`, `TestTheOriginalOfASoleVoterDoesNotServeOnceItsCopyHasMetAnotherHost` and
`TestATrustedDiskThatAnyHostKnowsToBeOldStartsStale`. Each fails with the planted bug `runs-notes-ignored`. The simulator fails any run in which a sound disk is called old.

**The cost.** Two syncs at each start, two on each peer for that start, and two on each busy host every 5 s. A restored disk now loses its acceptance, and counts in no quorum of every voter.
So a blackout together with one old disk needs a vouching for the others, as it does with an empty disk. Disk snapshots of most voters, from different moments, need `group recover`; they used to go back in time silently.

**What is left.** See [the design](../../design/notes-of-peers.md#what-is-left).
