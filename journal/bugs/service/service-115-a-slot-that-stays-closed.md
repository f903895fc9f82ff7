# service-115: a slot stayed closed however late its next use came

**Found by** an independent attack on [service-74](service-74-stalls-behind-a-failure.md), whose fix caused it.

**How it showed.** redis-py had an error in a pipeline of 650 bytes. A `GET` of that key was refused 40 s later. And a lone error came after a second.

**The cause.** A pause behind a full packet may be a stall within the pipeline.

**The fix, for reads.** They are served once the client has had the error and been silent for a second, unless they follow a write that is refused. If that silence was a stall, a read has run behind a failure. It has no effect, and its caller has the error too.

**The test.** `TestASlotMayBeReadAfterAPauseBehindAFailureInALargePipeline`.

**What is left.** The next write is still refused once, and a lone error is still late. Each has [the bytes of a case](../../limits/impossible-for-stock-clients.md) in which a write would run behind a failure, and an error without effect is the lesser harm.

| other options, not built | verdict |
|---|---|
| Close the connection after the silence, since pools replace a closed one unseen. | After a stall the client sends again what has run. |
| Open the slot once the client's machine has acknowledged the error. | A stalled proxy or thread acknowledges too. |
| Take only 1,200 bytes for a full packet. | It moves the limit, and mends nothing beyond it. |

**Undone** in [service-151](service-151-a-read-behind-a-failure.md).
