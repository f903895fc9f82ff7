# service-153: a full board dropped notices, and pipelines counted twice

**Found by** an independent check of clients' records, on real processes.

**How it showed.** 500 busy connections of go-redis were reset three times. At the third, 321 pipelines counted twice without an error. Now none does.

**The causes.** Each notice named up to 128 pipelines. And a board held only what fits in one command, and dropped the rest, at the door itself too.

**The fix** (`kv/internal/resend/board.go`). A crowded board shortens these notices to their first head and their last ones, as it did those of ioredis. And a board holds eight times as much, which it passes on in several exchanges. A door waits for all of those.
The news have one more field, `more`.

**The test.** `TestAResendIsRefusedThoughThousandsOfConnectionsWereLostBefore`.

**The cost.** A shortened notice misses a pipeline that came in more than four pieces behind other pipelines.
On saturated cores, with some 500 resets a second, an independent attack saw a healthy client wait 500 to 600 ms at the median. Before, that was 100 to 180 ms. It is not traced.

**What is left.** Beyond some 20,000 lost connections in 20 s, notices are still dropped. To refuse all writes then was not built: any client can fill a board, and would stop every door for 20 s.
