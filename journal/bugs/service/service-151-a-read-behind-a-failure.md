# service-151: a read ran behind a failure after one stall

**Found by** an independent attack on [service-115](service-115-a-slot-that-stays-closed.md), whose fix caused it.

**How it showed.** A pipeline stalled for a second behind a failed write. The `GET` behind it then returned the value from before that write.

**The cause.** One second of silence opened a closed slot for reads.

**The fix** deletes that rule.

**The weighing.** Without the rule, a connection's next read of the slot can get one error, however late it comes. That needs no fault of a link, but it does need a failed command in a pipeline of 512 bytes or more, so its caller is handling an error for that slot already. Its next write was refused in any case.
With the rule, a caller gets a value that it was promised not to get. An error without effect is the lesser harm.

**The test.** `TestNoReadRunsBehindAFailureThoughItsPipelineStalls`. service-115's test has the same bytes, and is now an expected failure.
