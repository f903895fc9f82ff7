# service-74: a command ran behind a failure after one stall

**Found by** an independent attack on [service-44](service-44-behind-a-failure.md), and a reading of its changed checks.

**How it showed.** A pipeline that stalled for half a minute behind a full packet had its end run. So did a command that came 25 ms behind a small failure; the test of that had been eased from 500 ms to 20 ms.

**The cause.** A wait behind a full packet counted a thirtieth without end, and a small failure was kept back for one tick only.

**The fix** (`kv/internal/front/closure.go`). Only the first second of such a wait counts. A closed slot can then outlast its door, so it is handed over with the connection.
A lone failure is kept back for a second whatever its size. Unlike the rule that was undone, that refuses nobody who waits for the reply.
go-redis keeps both old rules, since it fills its packets and gives up after 5 s. So do `MOVED` and `TRYAGAIN` of a host's own server, at which clients send again.

**The tests.** `TestNothingRunsBehindAFailureThoughItsPipelineStallsForAMinute`, `TestASlotStaysClosedThroughAStallInWhichItsDoorIsReplaced`, and `TestNothingRunsBehindAFailedFirstCommandThatArrivedByItself` at 500 ms.

**The cost.** A mistake typed into `redis-cli` is answered after a second. After a failure in a large pipeline, the connection's next use of that slot can fail however late it comes.

**What is left.** [Two stalls](../../limits/impossible-for-stock-clients.md).
