# service-110: a pipeline of redis-py counted twice after a reset that its door saw

**Found by** an independent attack on [service-73](service-73-a-break-counts-twice.md).

**How it showed.** An `INCR` and a `SET` of 10 KB lost their replies, and were sent again. On real processes 4 of 40 counters ended at 2, and with the fix none.

**The cause.** redis-py writes a large value apart from what is ahead of it. A pipeline's head was whatever had arrived at its first write, so the two attempts had different heads by chance.

**The fix** (`kv/internal/front/head.go`). If the input ends within a command before the head is complete, the reader waits for the rest, as long as the writes would have waited anyway.
With hiredis the cut lies between two commands, where nothing shows it. So for such clients a head always ends ahead of a large command, which has a head of its own, and the notice names both.

| other options, not built | verdict |
|---|---|
| Also name the first write by itself. | It refuses pipelines that only share that write, and misses the other small writes ahead of the cut once a bystander has used it up. |
| Wait behind every short input. | It delays each command of redis-py. |

**The test.** `TestAResendOfRedisPyIsKnownHoweverEitherAttemptIsRead`, for 25 pairs of cuts.

**The cost.** Such a pipeline needs two exchanges of notices. After a break, one other pipeline with the same small commands ahead of a large one can get `UNKNOWN` in place of the resend, whose small commands then run. The sums are the same.
