# service-174: a long pipeline of go-redis with raised timeouts counted twice

**Found by** an independent check of clients' records, on real processes.

**How it showed.** go-redis had a timeout of a minute, and gave no name. Its pipeline had been arriving for 15 s when the connection was reset, and 12,237 adds counted twice with no error.

**The cause.** The door dropped a pipeline's head after 10 s, by which go-redis has given up only at its defaults. [service-152](service-152-pipelines-of-redis-py.md) had mended that for other clients.

**The fix.** The exception for go-redis is deleted. The finder's script now passes.

**The test.** `TestAPipelineOfGoRedisThatHadBeenArrivingForLongIsNotRunAgain`.

**The cost.** If a connection of go-redis breaks that has sent only pipelines of 512 bytes or more, up to 128 of them may be refused to others for 20 s. That used to hold only for those of the last 10 s.
The first is always among them, so an independent attack had a restarted worker's first pipeline refused for 20 s. A large reply to one of them can also make another worker's equal pipeline wait 250 ms. We kept the fix, since those errors have no effect.
