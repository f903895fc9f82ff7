# service-114: a growing pool got UNKNOWN beside a frozen door

**Found by** an independent attack on [service-73](service-73-a-break-counts-twice.md), whose fix caused it.

**How it showed.** Two go-redis clients at two doors set one key to values that began alike. One door and a host froze for a second. On real processes 36 calls at the other door got `UNKNOWN`, and with the fix none.

**The causes.** Large writes with the same first 512 bytes passed for equal. And a new connection took a door for dead after 0.5 s, though its client would have waited.

**The fix.** A head includes all of the first write. A new connection waits for a silent door for half of its client's timeout.

**The tests.** `TestALargeWriteThatOnlyBeginsLikeABrokenOneRuns`, `TestANewConnectionWaitsForADoorThatIsFrozenForASecondWithAnEqualWrite`.

**The cost.** After a door's death, a resend gets its `UNKNOWN` after 1.5 or 2.5 s. Doors with and without this fix give long pipelines different heads; those of 93481c62 share none anyway.

**What is left.** A longer freeze looks like the loss of a machine, after which the equal write is a resend. It has an expected failure.
