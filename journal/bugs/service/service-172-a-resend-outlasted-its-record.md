# service-172: a resend of a few counters outlasted its record

**Found by** an independent check of clients' records, on real processes.

**How it showed.** redis-py's cluster client sent 3,000 `INCR`s of 50 keys again, one by one, after one reset. The last 1,286 counted twice.

**The cause.** Since [the attack on service-152](service-152-pipelines-of-redis-py.md), only a write that a record has not had yet prolongs it. So this one ended after 20 s, in the midst of the resend.

**The fix.** A record also lasts while its writes keep coming within 0.5 s of each other, on a connection that has run no write, for a minute at most. The finder's script now passes.

**The test.** `TestAResendOfAFewCountersIsRefusedToItsEndThoughThatTakesHalfAMinute`.

**The cost.** A killed job's successor that sends the same writes alone, in order and that fast, is refused for up to that minute, where it was 20 s. At first there was no such bound, and an independent attack showed a counter that would have been refused for hours (`TestABusyCounterIsServedAMinuteAfterAJobWasKilled`).

**What is left.** Such a resend still outlasts the record if it lasts over a minute, pauses for 0.5 s after the first 20 s, or shares its connection with other threads' writes. Reads do not prolong it, so 20 s of those end it too (`TestAResendIsRefusedToItsEndThoughItsReadsTakeHalfAMinute` is expected to fail).
