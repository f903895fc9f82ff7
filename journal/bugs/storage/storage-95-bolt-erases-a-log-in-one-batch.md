# storage-95: bolt deletes an erased log in one batch, which pauses every group

**Open.** It breaks promise 9, and loses nothing.

**Who found it.** An independent test of the core, on real processes.

**How it showed.** Three hosts on bolt dissolved a group of 1.5 million small entries. Another group's writes waited 4.6 s on busy cores, against 0.1 s on Pebble.

**The cause.** `update`, in `backend/bolt/write.go`, deletes each entry of an erased group inside the writer's batch. Only a compaction is left to `Reclaim`.

**The test.** `TestToEraseALongLogTakesABatchOfBoltNoMoreWorkThanAStepOfReclaim` is expected to fail.

**The cure, which was not tried.** The entries could be left to `Reclaim`. But a group can be made again at once under the same keys, and an earlier build finds the end of a log by its last key, so that changes the format.
