# service-22: a pipeline that had timed out was run again by another host

**How it showed.** go-redis sent `INCR a; GET b` over a link that needed over 5 s for `b`'s value. Meanwhile `a`'s group got another leader. At its timeout the client sent the `INCR` there, by itself, and `a` read 2.

**The cause.** Only the first host [expected the pipeline again](service-7-long-pipelines.md), and only in one piece.

**The fix** (`kv/warning.go`). The first host need not wait for the timeout. If the kernel still holds replies after 4.25 s, it proposes a warning to each group that the pipeline wrote to: a `DEL` of a key that does not exist, which names a digest
of that group's commands, the cluster and the client's address. A host that applies it answers `UNKNOWN` for 20 s to a go-redis pipeline that begins so in that group. The client regroups by slot ranges, so a group's commands stay together.
No command pays a round trip, and no format changes: an older build deletes nothing, and ignores the warning. A stopping host stays until such replies have arrived, or the 5 s are over.

Resetting the connection before the timeout was tried first, so that the client would give up. go-redis retries after every error of the network, and the counter read 2 all the same.

**The test.** `kv/warning_linux_test.go`. Without the fix, `TestAPipelineThatTimedOutIsNotRunAgainByAnotherHost` read `:2`, and so did the real client in `TestThePartOfAPipelineThatGoesToANewLeaderIsNotRunAgain`, with and without TLS.
`TestAHostIsWarnedOfAPipelineThatHasTimedOutAtAnother` shows the same on real processes.

**The cost.** A CRC of each command of go-redis; not measured. After a warning, the same commands from the same address get `UNKNOWN` for 20 s, even from another caller, or if the replies arrived just in time. A host that restarts within five minutes
may heed the warning again. Such commands are not run, so it is safe if a warning errs. A stop can take 5 s longer.

**What remains** needs a second fault, and is [a resend without an id](../../limits/impossible-resend-without-an-id.md): the warning does not commit and reach the second host within 750 ms, or the clocks differ by five minutes.
Nor is a warning sent if a proxy has taken the replies, or, on other systems than Linux, if the kernel has.

**Attack.** Someone else read it, and ran the long tests of the stock clients, in which nothing was refused for a warning. The table holds 10,000 digests at most. No real key is lost, unless an application names one with the prefix, that digest and that second.
A client that may write can forge a warning, or fill the table so that real ones are missed for 20 s. That was left, since it can also delete every key.
