# Commands ran behind some errors

**How it showed.** `MSET {t}new ...; DEL {t}old` before the commit left the value under neither key. So did a `SET` that met `DISKFULL`, or had an option that is not supported.

**The cause.** Only an error that a client might retry, or an unknown outcome, closed the slot.

**The fix.** Every error does, those of the parser and of the state machine included. An unknown command is taken to begin with its key; one with keys in several slots closes all.
Behind an error that is not retried nothing is redirected either, whichever failure became known first, since the client would run it elsewhere.

**The test.** `kv/behind_refusal_test.go` fails without the fix, and passes with it. Two tests demanded the bug: see [changed checks](../../testing/changed-checks.md#pipelines).

**The cost.** Redis goes on behind an error, and `kv` does not. After a mistake in a pipeline, its slot is refused on that connection for a second or two. With ioredis and node-redis that hits every caller,
and while disks are full it hits `GET` and `DEL` of the slots that are being written. A mistake that comes alone from another client costs nothing.

**Attack.** Someone else sent random pipelines with random failures, under every client's name, with and without TLS, on small budgets and under the race detector. One flaw showed. If replies waited for the link, the client's silence
opened the slots before they were reported, and a command behind a failure for good was then redirected, and so run. It now remembers what had closed every slot (`TestNothingIsRedirectedBehindAFailureHoweverLongItsReplyWaits`, which fails without that).

**Redirects of redis-py.** It sends redirected commands on one by one, and goes on behind one that fails. The second host sees a caller who has read an error and carries on, which it must serve.
A host now has [the whole pipeline](service-21-a-pipeline-that-outlasts-a-stop.md) before it starts a write. So one that is stopping or catching up serves a slot's commands, and redirects only the last, or the reads that end them.
Without that, the `SET` ran in `TestRedisPyRunsNothingBehindARedirectedCommandThatFails`.

**Second attack.** Someone else found three holes in that rule, and saw each test fail without its mend.
- A host that was catching up redirected everything (`TestRedisPyRunsNothingBehindACommandThatFailsThoughAHostThatIsCatchingUpRedirectsThem`).
- A read before the pipeline's first write was redirected as it came, and its slot's writes had to follow (`TestAStoppingHostServesTheReadThatBeginsAPipelineOfRedisPyIfWritesFollow`).
- A slot's last write was redirected with the reads behind it, which then ran though it failed. A real rollout showed that (`TestAStoppingHostRedirectsNoWriteOfRedisPyThatHasACommandBehindIt`).

The cost: a long pipeline for one slot can keep a stop busy for its first 10 s. At a host that is catching up, a read with a write behind it waits for its replica. While a host stops or catches up, a pipeline that only reads starts as late as one that writes.

Open: a host that has not opened its store yet, has no replica, or is out of time, must still redirect them all. So must one that has just redirected that slot on that connection. [What was tried](../../limits/impossible-stock-clients.md).

**Third attack.** The runs of [service-33](service-33-a-write-under-way-at-the-end-of-a-stop.md) had hosts that stopped or caught up, and nothing ran behind a failure.
By reading, a command that stays at a host which is catching up waits for `RequestTimeout` at most. The rest of its slot then follows it, to another host or into an error.
