# service-156: after a cut, a first attempt ran behind its resend

**Found by** an independent check of clients' records, on real processes.

**How it showed.** The link of go-redis 9.24 dropped all packets for 7.5 s. Six seconds after all was quiet, an old `SET` undid a later one, and an `INCRBY` had counted twice. Now neither happens.

**The cause.** go-redis timed out, closed, and sent again on a new connection. Its kernel went on sending the first attempt. A door drops a write whose connection has closed, but that close leaves only when the data is acknowledged, and a lone write did not wait.

**The fix** (`kv/internal/front/whole.go`). Such an attempt comes a whole timeout after its connection's last input, at least. Writes of go-redis and redis-py that come so are acknowledged at once, and wait for two round trips, as the kernel has measured them, and 10 ms.

**The test.** `TestAFirstAttemptThatArrivesAfterItsResendDoesNotRun`.

**The cost.** That wait, for the first pipeline of a connection that was idle for 3 s, or 5 s.

**What is left.** The close can be later still, if a packet is lost just then (`TestAFirstAttemptThatArrivesAfterItsResendDoesNotRunThoughItsCloseIsLate`). An idle client that waits for its reply sends nothing, so no wait is long enough.
