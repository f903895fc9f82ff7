# service-174: a long pipeline of go-redis with raised timeouts counted twice

**Found by** an independent check of clients' records, on real processes.

**How it showed.** go-redis had a timeout of a minute, and gave no name. Its pipeline had been arriving for 15 s when the connection was reset, and 12,237 adds counted twice with no error.

**The cause.** The door dropped a pipeline's head after 10 s, by which go-redis has given up only at its defaults. [service-152](service-152-pipelines-of-redis-py.md) had mended that for other clients.

**The attempt, which was undone.** We deleted the exception for go-redis, and the finder's script passed. But a connection's first pipeline was then named however old it was.
An independent attack had a restarted worker, at its defaults, refused for 20 s, and another worker's equal pipelines wait 250 ms for good.

**The test.** `TestAPipelineOfGoRedisThatHadBeenArrivingForLongIsNotRunAgain` is expected to fail.
