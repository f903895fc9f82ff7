# Checks that were restored for speed

[The second reading](second-reading-of-speed-and-scale.md) found these weaker than at f88932a2. No check was removed or eased.

| test | now |
|---|---|
| `TestSmallSyncsAreSpacedToStayWithinAQuota` | It has the old limits again: a tenth of the mean wait, and a third of the longest. It runs with 4 and 17 peers, and with 1 and 4 shards. As at f88932a2, it counts the writes that arrive after ten seconds. |
| `TestStallsThatSpacingCannotCureDelayNoSync` | It is back, with the old stalls, and allows no rise, in the same four shapes. |
| `TestWritesWaitForOneAnotherOnlyOnACrowdedDisk` | It is back, with the old workload and counts. It goes through `Intake`, which is what the loop calls. |
| The other tests of `internal/batching` | They follow the new constructor and `SyncDelay`. |
| `TestBeginningAWitnessDoesNotVouchForAWrongBatch`, `TestAPowerLossInAStartWithoutAWitness…` | They run with each form of witness. So does the new `TestNoKillAtAnyStepOfAWrongBatchLetsTheOldProgramTakeItUp`. |

Still as the second reading found them:

- The store's other tests that call `withNotes`, and `rollback-misses-the-mark.sh`. Most of the tests were tried with the flag, and stop in their setup, which needs a note, a read-back or a wrong batch on disk.
  `TestAStaleTakeUpKeepsNoEntryThatWasNotVerified` and `TestAnotherGroupsDamageDoesNot…` get further, and then find another state than they expect. Those two were not traced.
- The simulator holds no write for a crowded disk. A write is now held before the shard sees it, which to the shard is a write that comes later.
