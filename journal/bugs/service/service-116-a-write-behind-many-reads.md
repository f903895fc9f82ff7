# service-116: a write behind many pipelines of reads was refused, or counted twice

**Found by** an independent test of stock clients, on real processes.

**How it showed.** At a door 30 ms from the hosts, go-redis sent 130 pipelines of `GET`s and then one `INCRBY`. Version 9.24 got `ERR not run` after 4 s. Versions 8 and 9.0 timed out, and the write ran twice.

**The causes.** Any of those pipelines might have been the head of the write's, and each was looked up in an exchange of its own. That wait counted neither as a missing reply, nor towards the time of a client without a name.

**The fix** (`mayBeRepeat` in `kv/internal/front/guard.go`). All heads share one exchange, and the wait counts as both.

**The tests.** `TestAWriteBehindManyPipelinesOfReadsIsAnsweredInTime`, `TestTheWaitForAFrozenDoorCountsTowardsAWritesTime`.
