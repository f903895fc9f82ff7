# service-15: closed TLS connections use up a go-redis pipeline's attempts (open)

**How it showed.** On busy cores, the case "rollout, TLS true" of `TestStockClientsSeeNoErrorAndNoDuplicate` fails now and then, at ea7e7c7 too.
One to four pipelines of a run end with `MOVED`, after attempts that got `MOVED` from one host and `EOF` from the one that it named, by turns. The test excuses only `EOF`.
No counter was seen to be wrong. But a planned rollout should give a stock client no error.

**The cause.** go-redis does not check a pooled TLS connection before it sends a pipeline, however old that is, and has four attempts. The connections that a restart closed stay in its pool
until each has cost one. In a rollout the next host then stops, and redirects to the one that restarted. Each redirect costs an attempt too, and after an `EOF` the client goes by its old slots again.
So two closed connections are enough. The 5 s that a stopping host waits [help only single commands](stock-clients.md).

**The fix.** None. The server never sees the failed attempts. It would have to hand open TLS sessions to its next process, or make the client drop them by bytes that could be taken for a reply.
Neither was tried. A higher `MaxRedirects` gives the client more attempts.

**The test.** `TestAGoRedisPipelineOverTLSSeesNoErrorAfterAPlannedRestart` is expected to fail, and did in 10 runs of 10: the pipeline got `EOF`, and nothing reached the restarted host.

**The cost.** None, since nothing has changed. The long test keeps its demands, so `make test-full` can fail by this.
