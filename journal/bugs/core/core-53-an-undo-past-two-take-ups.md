# core-53: the simulator forgot an earlier take-up

**How it showed.** Seed 131017846 at 19a9b94: "host 3 has lost what it had synced". After an undo, its replica of group 1 was unproven, where it had been stale. Its log, term, vote and ticket were the same.

**The cause** is the observer. At 8.7 s the host took up a stale mirror, and kept its former authority, in which that replica was unproven. The replica never caught up, so it promised nothing, and that authority stayed.
At 15.9 s the operator rolled back with the flag again. The mirror was complete, so nothing more was kept, but the observer replaced its record of the former authority. The undo then rightly restored the replica from the first, which `Inspect` listed as the only one kept.

**The fix** (`restorable` in `internal/sim/rollback.go`). The observer keeps its earlier record of a replica that is stale, and the same in everything else. See [the changed checks](../../testing/changed-checks.md#an-undo-past-two-take-ups).

**The test.** `TestAnUndoGivesAReplicaItsStandingFromBeforeAnEarlierTakeUp` has that seed, which failed, and now passes.

**The cost.** None. The engine and the draws have not changed.
