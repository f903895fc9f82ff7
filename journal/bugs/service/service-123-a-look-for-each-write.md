# service-123: thousands of direct connections cost a host quadratic time

**Found by** an independent check of clients' records. The fix of [service-73](service-73-a-break-counts-twice.md) caused it.

**How it showed.** 3,000 direct connections each sent one `incr`. That took 15 s, and some 800 got `UNKNOWN`.

**The cause.** For each write, a host's own server asked the kernel about every connection that was writing.

**The fix.** Writes that wait together share one look, as at a door.

**The test.** `TestWritesThatCameTogetherShareOneLookAtAServersConnections`.
