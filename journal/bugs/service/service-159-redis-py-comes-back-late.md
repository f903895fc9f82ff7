# service-159: writes of redis-py 7 count twice if it comes back after 20 s

**Found by** an independent attack on [service-150](service-150-resends-of-ioredis-that-ran.md), on real processes. It is older than that fix.

**How it shows.** After a reset, the link is down for 26 s. Six of six clients, plain and in cluster mode, then have their writes count twice without an error.

**The cause.** redis-py 7 waits to connect, and its notices and records end after 20 s.

A later check showed the same with go-redis 9.24, which dials five times, after a link was down for 22 s.

**Not fixed.** We tried notices that last for two minutes. Four tests then failed, among them two which hold that a client that crashes at each refusal is not refused for minutes. And redis-py waits without limit. The door could keep its heads and records until they are first met, as it does for ioredis. The later runs of a killed job would then be refused too.

**The tests.** `TestAWriteOfRedisPyRunsOnceThoughItComesAgainAfterHalfAMinute` and `TestAWriteOfGoRedisRunsOnceThoughItComesAgainAfterHalfAMinute` are expected to fail.
