# slow-4: slow queries timed out unless somebody wrote

**Found by** a tester of the core (`core/7`).

**How it showed.** With 2,000 readers and 5 ms a query, thousands of reads timed out, after up to twice the request timeout, and none was refused. With one writer beside them, none timed out.

**The cause.** A job took every ready read, and was cut short only if entries waited behind it. So no read ever counted as queued, and the job's own timeout began afresh.

**The fix.** That condition is deleted. Any job that has run queries for a beat gives back the rest, which keep their times of arrival.

**The cost.** A long run of queries is split into jobs of one or two beats.

**What is left.** Reads that arrive together, before any overload is known, keep their places. If they take longer than the request timeout, the last of them time out.

**The test.** `TestAFloodOfSlowQueriesIsRefusedThoughNoWriteWaits`.
