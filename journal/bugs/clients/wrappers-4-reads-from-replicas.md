# Reading from replicas broke the order of wrapped clients

**Found by** the testers of the clients and of the contracts with other programs, on real processes.

**How it showed.** With `read_from_replicas`, a `GET` in a pipeline of `redis.asyncio` missed the `SET` before it. With `scaleReads`, ioredis failed most commands with `NotRun`.

**The cause.** A proxy lists other proxies as its replicas, and two proxies keep no order between them.

**The fix.** Each wrapper turns those options off. go-redis showed no fault, but `RouteRandomly` can spread a pipeline of reads over proxies, so its options are off too, and a `Ring` is refused.

**The cost.** One client's reads no longer spread over three proxies. They were linearizable reads of the same groups anyway.

**The test.** `TestAWrappedStockClientThatIsToldToReadFromReplicasKeepsItsOrder` and `TestTheWrapperOfGoRedisTurnsOffReplicaReadsAndRefusesARing`.
