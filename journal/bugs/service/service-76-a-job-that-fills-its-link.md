# service-76: a job that filled its link had its next run refused

**Found by** an independent attack on [service-45](service-45-pipelines-that-ran-twice.md), whose fix caused it.

**How it showed.** Pipelines of go-redis of over 16 commands, sent back to back on a slow link, passed for one that had timed out. The job's next run got `UNKNOWN`.

**The cause.** Input that ends between two commands may be a whole pipeline, or a packet that happens to end there.

**The fix** (`awaitEnd` in `kv/internal/front/whole.go`). Once input has trickled for a quarter of the timeout, the door keeps the last reply back for three times the link's longest gap. A client that has sent all stays silent.
One such silence may be a stall, so it takes two.

**The test.** `TestPipelinesThatFillALinkMayBeRunAgainByTheNextJob`.

**The cost.** Such a job waits for three gaps about once a second. A first version waited behind every pipeline, and the test's job then took four times as long.
