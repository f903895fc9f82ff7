# service-15: closed TLS connections used up a go-redis pipeline's attempts

**How it showed.** On busy cores, the case "rollout, TLS true" of `TestStockClientsSeeNoErrorAndNoDuplicate` failed now and then, at ea7e7c7 too.
One to four pipelines of a run ended with `MOVED`, after attempts that got `MOVED` from one host and `EOF` from the one that it named, by turns. No counter was seen to be wrong. But a planned rollout should give a stock client no error.

**The cause.** go-redis does not check a pooled TLS connection before it sends a pipeline, however old that is, and has four attempts. The connections that a restart closed stay in its pool
until each has cost one. In a rollout the next host then stops, and redirects to the one that restarted. Each redirect costs an attempt too, and after an `EOF` the client goes by its old slots again.
So two closed connections were enough. The 5 s that a stopping host waits [help only single commands](stock-clients.md).

**The fix.** A stopping host still has its replicas. So it remembers the slots for which it has redirected go-redis over TLS, and serves the next pipeline that begins with one of them (`noteReturn`).
The first redirect has already made the client read the slots. If the guess is wrong, a new pipeline is served in place of being redirected, which is safe. The tail of a redirected pipeline is never served so.

**The test.** Without the fix, `TestAGoRedisPipelineOverTLSSeesNoErrorAfterAPlannedRestart` got `EOF`, and nothing reached the restarted host. `TestAStoppingHostServesWhatGoRedisBringsBackButNotTheTailOfAPipeline` has the rule.

**The cost.** While a host stops, up to every second pipeline for a busy slot takes a further hop, and tells its client nothing. Not measured.

**Open.** Connections that the client does not use during the stop are still there afterwards, and the server never sees the attempts that they cost. A pipeline fails, with no effect, if its client's slots name the restarted host and the pool holds four of them,
or three behind a redirect (`TestAGoRedisPipelineOverTLSSeesNoErrorThoughItsPoolHoldsFourClosedConnections`). It is also redirected again if it has over 512 bytes and comes back on the same connection within a second,
or if another pipeline for that slot came first. A higher `MaxRedirects` gives the client more attempts.

**Attack.** No way was found to have a tail served before its head. But a stop that was out of time refused what came back, with `ERR not run`, where it used to redirect it.
It redirects again (`TestAStoppingHostThatIsOutOfTimeRedirectsWhatGoRedisBringsBack`).

**Seen again.** At c7a9e96, on three busy cores, "rollout, TLS true" failed in its only run, by the open case above. One pipeline among 890,000 answers got `MOVED` and then three `EOF`s, and ended with `MOVED`. The test excuses only `EOF`, and was not changed.

**The second fix** (`kv/shed.go`). go-redis drops a connection on which a byte follows the last reply. A stopping host adds one behind a command or a pipeline of under 512 bytes, and runs nothing more from that connection.
For its first half second it redirects those only on new connections, since a redirect would move the client before its pool is empty. Without that, `TestAStoppingHostEmptiesThePoolOfABusyGoRedis` fails.
Ten real hosts rolled forward and back under 48 callers, on three busy cores, one run each. Without it, 141 pipelines met a closed connection, and three failed, one as above. With it, 10 met one, and none failed.
The cost: a TLS handshake for each such command until the client has read the slots, and a line in go-redis's log for each, "Conn has unread data". Its first redirect comes up to half a second later.
It does not help a client that is idle, that sends only longer pipelines, or that another host has redirected first.
