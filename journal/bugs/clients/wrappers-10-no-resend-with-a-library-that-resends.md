# A library that resends could write as the user no-resend

**Found by** the list of known bugs.

**How it showed.** A write of such a client counted twice when its connection broke.

**The cause.** The proxy believed the user's promise, even of a client that had named a library that resends.

**The fix.** A proxy refuses those writes as `UNSAFE` if the client has named itself go-redis, redis-py or ioredis. This mends only a part. Older versions give no name, a host's own server must admit cluster clients, and `--unmarked-writes allow` exists to run such writes. See [the limit](../../limits/impossible-resend-without-an-id.md).

**The cost.** A plain client whose retries are really off is refused too, and must be wrapped.

**The test.** `TestALibraryThatIsKnownToResendCannotWriteAtADoorAsTheUserNoResend`.
