# service-36: node-redis ran one key's commands out of order after a transfer

**Found by** an independent tester of the clients, on real processes.

**How it showed.** On a healthy fleet, one caller sent 20 `INCR`s a few milliseconds apart. Over 96 transfers, 28 of 2,032 such bursts ran out of order.

**The cause.** A follower redirected the first, which came alone, and so those behind it. node-redis reads the slots after each redirect, and meanwhile sends new commands straight to the leader.

**The fix.** A sound follower does not redirect node-redis, just as it does not redirect go-redis.

**The test.** `TestASoundFollowerDoesNotRedirectNodeRedis` failed without the fix.

**The cost.** After a transfer its commands take one more hop, until a stop or a restart makes it read the slots. Not measured.

**What is left.** A host that stops or catches up must still redirect it, with [the same effect](../../limits/impossible-stock-clients.md).

**Attack.** Another tester had 0 of 157 bursts out of order in transfers, and 5 of 546 in planned restarts (`TestNodeRedisKeepsAKeysOrderThoughItGoesOnSendingWhileItIsRedirected`, expected to fail).
