# service-157: the writes of a go-redis that was paused for 8 s counted twice

**Found by** an independent check of clients' records, on real processes.

**How it showed.** After SIGSTOP of the client, 168 pipelines counted twice without an error.

**The cause.** On waking, go-redis meets its deadline before it reads, and its close with unread replies is a reset. A door counted a reset only within 7 s of the pipeline. Under TLS it did not see the reset at all, which comes behind an orderly end of TLS.

**The fix.** A reset of go-redis counts however late it comes, and also behind the end of TLS.

**The tests.** `TestAWriteOfGoRedisIsNotRunAgainHoweverLateItsConnectionBreaks`, `TestAResetCountsThoughItComesBehindTheEndOfTLS`.

**The cost.** If a proxy resets an idle connection of go-redis, a write that equals its last one gets `UNKNOWN` if it comes within a second.
At first that held for 20 s, and a refused write renewed it. An independent attack showed that a periodic write behind such a proxy was then refused for ever (`TestAPeriodicWriteOfGoRedisRunsThoughAProxyResetsItsIdleConnections`).
