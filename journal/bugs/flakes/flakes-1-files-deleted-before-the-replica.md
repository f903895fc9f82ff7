# flakes-1: a state machine's files were deleted though its replica's deletion was not stored

**How it showed.** `TestAHostThatClosesJustAfterADissolveStillDeletesItsFiles` failed now and then. A host that closed in the round of a `Dissolve`, or whose
disk failed in that write, came back with the replica and without its files. A group of one with state on disk then stayed for ever, damaged.

**Cause.** The loop ended its last round without handing that round's writes to the store. And `Shard.Close` deleted the files whether or not the tombstone was durable.

**Fix.** The last round is flushed. `Close` deletes the files only if the batch with the tombstone was stored.

**Test.** `TestADissolveInAHostsLastRoundStaysDone` and `TestADissolveWhoseDeletionCannotBeStoredIsFinishedAfterARestart`. Without the fix both find the group back, with a count of 0. With it they passed 180 runs of 180 on busy cores.
`TestAMachineIsClosedThoughItsHostStopsJustAfterItsReplicaIsDeleted` demanded the deletion with no tombstone stored. It now stops as a host does, and its assertion is the same.

**Cost.** None.

**Attack.** Someone else read the last round and the count of stored batches, and saw both tests fail with the fix taken out. It held.
