# service-15: closed TLS connections used up a go-redis pipeline's attempts

**How it showed.** On busy cores, the case "rollout, TLS true" of `TestStockClientsSeeNoErrorAndNoDuplicate` failed now and then, at ea7e7c7 too.
One to four pipelines of a run ended with `MOVED`, after attempts that got `MOVED` from one host and `EOF` from the one that it named, by turns. No counter was seen to be wrong. But a planned rollout should give a stock client no error.

**The cause.** go-redis does not check a pooled TLS connection before it sends a pipeline, however old that is, and has four attempts. The connections that a restart closed stay in its pool
until each has cost one. In a rollout the next host then stops, and redirects to the one that restarted. Each redirect costs an attempt too, and after an `EOF` the client goes by its old slots again.
So two closed connections were enough. The 5 s that a stopping host waits [help only single commands](../../design/stock-clients.md).

**The first fix,** of which little is left (see below). A stopping host still has its replicas. So it remembers the slots for which it has redirected go-redis over TLS, and serves the next pipeline that begins with one of them (`noteReturn`).
The first redirect has already made the client read the slots. If the guess is wrong, a new pipeline is served in place of being redirected, which is safe.

**The test.** Without the fix, `TestAGoRedisPipelineOverTLSSeesNoErrorAfterAPlannedRestart` got `EOF`, and nothing reached the restarted host. `TestAStoppingHostServesWhatGoRedisBringsBackButNotTheTailOfAPipeline` has the rule.

**The cost.** While a host stops, up to every second pipeline for a busy slot takes a further hop, and tells its client nothing. Not measured.

**Open.** The closed connections are still there, and the server never sees the attempts that they cost. A pipeline fails, with no effect, if its client's slots name the restarted host and the pool holds four of them,
or three behind a redirect (`TestAGoRedisPipelineOverTLSSeesNoErrorThoughItsPoolHoldsFourClosedConnections`). It is also redirected again
if another pipeline for that slot came first. A higher `MaxRedirects` gives the client more attempts.

**Attack.** A stop that was out of time refused what came back, with `ERR not run`, where it used to redirect it.
It redirects again (`TestAStoppingHostThatIsOutOfTimeRedirectsWhatGoRedisBringsBack`).

**Seen again.** At c7a9e96, on three busy cores, "rollout, TLS true" failed in its only run, by the open case above. One pipeline among 890,000 answers got `MOVED` and then three `EOF`s, and ended with `MOVED`. The test excuses only `EOF`, and was not changed.

**A second fix was undone.** go-redis drops a connection on which a byte follows the last reply. A stopping host added one behind a command or a pipeline of under 512 bytes, and ran nothing more from that connection.
In one rollout of ten real hosts, 10 pipelines then met a closed connection, where 141 had, and none failed, where three had.
But someone else sent real go-redis's pipelines through stops in TLS records of 100 and 256 bytes, 3 ms apart, as a proxy may. A head was taken for a whole pipeline, its connection ended, and the client sent all again, so it counted twice.
`TestAGoRedisPipelineInShortTLSRecordsCountsOnceAtAStoppingHost` fails with that fix. An error without effect is the lesser harm. With go-redis's own records, also in packets of 536 bytes, nothing went wrong.

**The first fix caused a wrong order, so most of it is undone too.** With such short records, a stopping host redirected a head, took the tail for its return, and served that first. The two can be the same bytes on the same connection.
A return is now served only on a connection that has had no redirect in this stop. `TestAGoRedisPipelineInShortTLSRecordsKeepsItsOrderThoughItIsRedirected` failed without that, and passes.
The cost: go-redis mostly comes back on the same connection, so the errors of ea7e7c7 are back, also without a proxy, and `TestAGoRedisPipelineOverTLSSeesNoErrorAfterAPlannedRestart` is expected to fail again. They have no effect, which is the lesser harm.

**Attack.** Nothing is left of the second fix. Someone else cut real go-redis's pipelines in two, with one slot and with three, with the stop beginning between the halves, and with another connection redirected for the same slot. While a host only stops, the order held.
But the tail ran first if the host became the leader between the halves. So it did if a host that was catching up redirected a head of one command, on a connection that had never pipelined, and then had caught up, or began to stop and redirected another connection.
Only that last case comes from `noteReturn`. `TestTheTailOfAGoRedisPipelineFollowsItsRedirectedHeadWhateverBecomesOfTheHost` has all three, and failed.
Now a slot for which go-redis was redirected stays closed though that connection has never pipelined, and must rest for half a second before a new leader opens it, as for Node clients.
The cost: go-redis is redirected for up to a second longer, and can wait half a second after a change of leader. With that, the four stock clients had no error in one run each of transfers, of a rollout, and of a rollout over TLS, where the test excuses `EOF`.
A piece that comes half a second or more behind the last is still a stall of the client's, which is not promised.

**Another attack** sent real go-redis's commands and pipelines, from one caller and from eight, while the redirecting host caught up or became the leader, and the old leader stayed or stopped. In 24 cases none failed or counted twice, and the longest call took 0.58 s. But a wrong order was left, as it was before that fix: on a connection that has never pipelined, a lone command for another slot opened every slot (`placeInOrder`). So `INCR b`, `INCR a`, `INCR b` in three TLS records, 100 ms apart, gave 2 and then 1 for `b` if the host caught up behind the first, in five runs of five.
Such a command now opens no slot for which go-redis was redirected (`TestTheTailOfAGoRedisPipelineFollowsItsRedirectedHeadPastACommandForAnotherSlot`). Nobody has attacked that last mend.
