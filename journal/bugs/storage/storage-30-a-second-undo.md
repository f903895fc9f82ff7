# storage-30: a second undo brought back a blank replica that had given way

**How it showed.** The simulator's seed 120130337 at f331ca7: "host 1 has lost what it had synced". The host had a replica again that it had deleted.

**The cause.** An undo goes through every former authority that is kept, newest first, and leaves a replica alone if a newer one shows that it has moved on. A removed replica shows that by its tombstone,
but a blank one of a failed founding leaves none. So after two stale take-ups it came back from the older backend, with its standing and an older term. It holds no entry, and no lost write was seen.

**The fix.** A replica with no entry beyond the first is not brought back from an older backend if the newer ones lack its group. If those had merely never got it, its group refills it.

**The test.** `TestASecondUndoDoesNotBringBackABlankReplicaThatHasGivenWay` failed without the fix. The seed passes.

**The cost.** None.

**Attack.** Someone else found that it came back without a second take-up too, if the same undo was run again later (`TestARepeatedUndoDoesNotBringBackABlankReplicaThatHasGivenWay`, which failed).
A backend that has been undone before no longer brings back a blank replica whose group the authority lacks.
