# A large pipeline deadlocked, and was sent again

**How it showed.** redis-py sent 1,000 times `INCR`, `GET` and `SET` of 32 kB to healthy hosts. It hung for 30 s, raised no error, and the counter read 1,133.

**The cause.** redis-py and go-redis write a whole pipeline before they read. The writer of replies, which then blocks, also started each slot's next command and woke the reader.
Beyond a connection's memory the reader waited for the writer by design.

**The fix.** Commands start without the writer. When the memory is full and a write has waited 100 ms, the reader goes on, and refuses the rest by count, in constant memory.
A read whose reply does not fit is put off until it is the next to be written, where it used to be redirected. Four siblings also broke the connection under a pipeline that had partly run:
- A client that did not read for 30 s was dropped, though it was still sending, or was reading another host's replies. It now stays, if it has written and memory is not short.
- A command that took 30 s to arrive was a stall, however steadily it came.
- `Shutdown` stopped reading in the middle of a pipeline. It now reads to the end, within its context.
- Node falls silent while it works through thousands of redirects, and a stopping host took that for its leave. On crowded cores ioredis then lost its order, and once counted twice.
  The host now waits 3 s behind a large pipeline, and up to 6 s for the client to close. Longer stalls of the client, of 3 to 11 s beside eight busy loops on four cores, still cost ioredis its order.

**The test.** `kv/unread_replies_test.go`, `TestShutdownReadsAPipelineToItsEnd` and `TestALargeCommandOnASlowLinkIsNoStall` fail without the fix, and pass with it.
`AFLOAT_LONG=1 go test ./e2e -run LargePipelines` sends that pipeline and three others to real processes, with and without TLS, and then through a rollout and back, with go-redis 9.24.0,
redis-py 4.3.4, ioredis 6.2.0 and node-redis 6.4.0. The pipeline above now takes about 3 s, and counts 1,000.

**The cost.** A client that has written and never reads keeps up to a quarter of the budget, until less than a quarter is free. A stop takes a second longer if a client has just sent a large pipeline, and 3 s or more if that is a Node client.
Speed: not measured.

**Attack.** Someone else found these, and saw each test fail without its mend.
- A read that was put off could bring the deadlock back, and now for good. Large writes filled the connection and were answered, and 1,024 commands then waited behind the read, which waited for the client.
  Such a read now waits only while the connection is full (`TestAReadThatWasPutOffDoesNotStopTheReader`).
- If a pipeline ended while the connection was full, the next one was refused whole, however much later it came (`TestAPipelineBeyondTheMemoryDoesNotCostTheNextOne`).
- A stopping host that still led read on, and ran commands, until it was cut off, so that some had run and got no answer. A busy ioredis was enough, since it never pauses.
  In its last 3 s it now refuses what it cannot redirect, and stops reading a Node client (`TestShutdownAnswersAllThatRanThoughItsTimeRunsOut`).

Open, each with a test that is expected to fail ([what was tried](../../limits/impossible-stock-clients.md)):
- A link that has not carried a pipeline's replies when a stop's time ends, if [the kernel cannot take them](service-32-replies-that-outlast-a-stop.md). One that has not carried the pipeline itself is [mended](service-21-a-pipeline-that-outlasts-a-stop.md), unless that is too large to be held.
- Node clients that write to a connection before they see that it has closed (`e2e/node_known_test.go`). The server never sees those commands, and any wait before the close can be outlasted.

**Second attack.** A third person read the mends, and stopped 96 hosts in the midst of random pipelines, under the race detector: every client's name, with and without TLS, small budgets, and busy groups.
Each counter held exactly what was acknowledged. On cores that were many times overloaded, the last 3 s of a stop were too few for redis-py's last replies and its second of silence,
and `TestShutdownAnswersAllThatRanThoughItsTimeRunsOut` then failed, since its connection was cut.

**That failure was traced.** With the process frozen for three quarters of the time, in spells of about 1.2 s, the case of redis-py failed in 4 runs of 8, and with spells of 350 ms in none. A second of silence is measured by a clock that stops with the host,
so it did not fit into the last 3 s. The product was to blame for what followed: the last reply was still withheld when the connection was cut, and redis-py would have sent everything again. Now `Shutdown` first stops reading, and gives the replies
half a second (`TestShutdownGivesTheReplyThatItWithheldBeforeItCutsAConnection`, which read nothing before). A stop that runs out of time takes that much longer. It still says that it ran out, so the older test still fails under such freezes.

`TestEveryAddCountsOnceWhileHostsStopPlannedAndUnplanned` failed under those freezes too, on cores that a rollout also used. Every add was right. The test gives all of its rounds one context of 30 s, and that ran out after some 110 and 210 adds of each caller, where the test needs over 200.
Beside busy loops it took 12 to 20 s and passed, against 2 s on idle cores. So the test is probably to blame, though a long pause within those 30 s has not been ruled out. It was left as it is.
