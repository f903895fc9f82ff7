# library-29: many cheap reads stopped a group's writes, and caused an election

**Found by** an independent test of the library, on real processes.

**How it showed.** With no fault, 3,000 callers on each host ran a query of 1 ms. A lone writer completed two or three writes in 13 s, some ended unknown, and the leader changed.

**The cause.** All reads that were ready went into one job of the state machine, and no entry was applied until that job ended.

**The fix.** Once a job has run for a beat and entries wait behind it, it stops after its present query. Its other reads return to the head of the queue, with the times at which they began.
A fixed number of reads for each job would suit only one cost of query.

**The test.** `TestAWriteDoesNotWaitForThousandsOfQueuedReads`. On real processes the writer now completed 65 writes, with no election, and the slowest read took 4.4 s.

**The cost.** One atomic load for each query. Reads are still admitted by their bytes, so a longer queue ends in timeouts and not in `ErrBusy`.

**Attack.** An independent tester found that the first version starved reads under steady writes: a long batch used up the beat, so each job answered one read. Queries now run for as long as the batch before them took (`TestQueuedReadsDoNotEachWaitForABatchOfWrites`).
