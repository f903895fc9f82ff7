# service-45: a stock client's pipeline ran up to four times

**Found by** independent tests of stock clients, and a second reading of the tests that the door had replaced.

**How it showed.** go-redis 9.21 and 8.11, at their defaults, had a long pipeline run up to four times on a healthy fleet. On a narrow link, go-redis 9.24 counted twice if its door was reloaded,
or if the resend reached another door, which is [service-22](service-22-a-pipeline-that-goes-to-another-host.md) again. And a job that exited 5 s after a pipeline of 1,000 `SET`s got `UNKNOWN` for all of its next run.

**The cause.** A door assumed a timeout of 5 s, guarded only clients that gave go-redis's name, knew a pipeline by its first write alone, and told no other process.

**The fix** and its cost are in [the design](../../design/resends.md).

**The tests.** `kv/resend_test.go`.
