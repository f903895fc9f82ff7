# adapter-16: a snapshot failed although it was stored

**Found by** a tester of the adapter.

**How it showed.** A store that was merging its files refused `Open`.

**The cause.** The adapter opens each snapshot at once.

**The fix.** `Open` and `List` are tried for two seconds, also under the id of a merged snapshot.

**The cost.** A damaged snapshot delays a start by that much.

**The test.** `TestASnapshotStoreMayBeBusyForAMoment`.
