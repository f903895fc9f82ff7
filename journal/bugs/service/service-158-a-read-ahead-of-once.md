# service-158: a read that comes again sees the write with ONCE behind it

**Found by** an independent check of clients' records, on real processes.

**How it shows.** `GET balance` and `ONCE ... INCRBY balance 100` lose their replies, and the library sends both again. They return 100 and 100, where the first attempt had 0 and 100. The write counts once.

**The cause.** The read has no id, and runs afresh.

**Not fixed,** and nothing was built. A door may have to answer the read before the write arrives, so it could only refuse the write, or every read after a break.
The first breaks the promise that a write with `ONCE` gets the same reply however often it is sent, which is the cure for all other resends. The second refuses readers that have nothing to do with it.
A caller can take the old value from the write's own reply, or await the read first.

[The full argument](../../limits/impossible-order-across-a-resend.md) has every rule that was considered.

**The test.** `TestAReadThatComesAgainDoesNotSeeTheWriteWithAnIDBehindIt` is expected to fail.
