# A long pipeline outlasted go-redis's timeout, and counted twice

**How it showed.** On healthy hosts, 9,000 pipelined `INCR`s of one key read 15,428.

**The cause.** A slot's commands commit one after another. go-redis allows 5 s to write a pipeline and 5 s to read its replies, and then sends all of it again.

**The fix.** `kv/intime.go`. On a connection that calls itself go-redis, nothing starts until the pipeline has arrived whole, so one that could not be written in time has no effect. What has not started after 3 s,
less the time that it took to arrive, is refused; what is under way after 4 s gets `UNKNOWN`. A pipeline beyond the connection's memory is refused whole, since its refusals alone might take too long to read.
node-redis times out too, though it sends nothing again, and gets the refusal after 3 s.

A link may also be too slow for the values that a pipeline reads: `INCR a; GET b` counted four times over 1 Mbit/s, when `b` held 1 MiB. Nothing tells the server so before the `INCR` has run.
So when go-redis closes a connection 4 to 20 s after a pipeline that wrote, and had large replies, the host answers the same pipeline with `UNKNOWN` for 20 s (`kv/repeats.go`).

Two coincidences remained. The end of a pipeline is judged by a silence behind a whole command, four times the longest wait so far, or half a second if the last packet was full to its last byte.
A longer gap behind a packet that happens to end with a command is taken for the end, and so may be a gap behind a TLS record that does: the head then runs early. If the connection then closes behind a rest that came too slowly, the host expects that head again,
and answers `UNKNOWN` to any pipeline that begins with it (`TestTheHeadOfAPipelineThatRanEarlyIsNotRunAgain`, in which it ran twice before). That fails if the end was misjudged twice in one pipeline.
A pipeline that timed out and went to another host was the second, and is [mended](service-22-a-pipeline-that-goes-to-another-host.md).

**The test.** `kv/long_pipeline_test.go` and `kv/slow_replies_test.go` fail without the fix, and pass with it. On real processes, see [service-3](service-3-unread-replies.md): of 12,000 additions some 4,000 ran, each once, and the rest were refused.

**The cost.** A go-redis pipeline that needs over 3 s, 1.5 s to arrive, or 64 MiB, gets errors, even if its timeouts are longer. `DisableIdentity` lifts that.
One of over 16 KiB starts 20 ms or more later. One whose length is a multiple of 1,448 bytes, or of its link's packet, starts half a second later: that is one or two lengths in 1,448, and every time for a caller whose pipelines all have such a length. A new pipeline that begins with one which seems to have timed out gets `UNKNOWN`, and is not run. Throughput: not measured.

**Attack.** In random pipelines under go-redis's name, on small budgets, nothing that was refused had run. A pipeline that is wrongly taken for a repeat is not run, and is told `UNKNOWN`, which is true.
The first coincidence is real, and needs a mark at a pipeline's end, or an id, which the protocol lacks.

**Second attack.** Nothing is ever answered from memory: a pipeline that is taken for a repeat, another client's too, gets `UNKNOWN`, so no acknowledged write is lost.
But a pipeline that was taken for two, came in time, and had replies too large for the link, still counted twice. Its head is now expected too
(`TestAPipelineThatRanInTwoPartsCountsOnceThoughItsRepliesAreTooLargeForTheLink`, in which an `INCR` was answered with 101).
The wait behind a full packet was added too. Without it the head ran in `TestNothingRunsOfAnUnfinishedPipelineWhoseFirstPacketEndsWithACommand` and `TestAnUnfinishedPipelineIsKnownByThePacketsOfItsOwnLink`.
