# service-21: a pipeline that outlasted a stop counted twice

**How it showed.** redis-py sent a pipeline over a slow link, and its host was stopped as planned. The stop's time ran out, and the connection was cut. redis-py sent all of it to another host, and the head counted twice.

**The cause.** Commands started as they came. redis-py reads nothing until it has written everything, so it could not be told what had run. That head runs before anyone knows of a stop, so nothing that a stop does can mend it.

**The fix** (`kv/whole.go`). From its first write on, a pipeline starts only once it has come whole, as go-redis's does, and is refused if the connection breaks first. redis-py 4 gives no name, so this holds for all who give none.
The end is judged by a silence behind a whole command. redis-py writes at least 6,000 bytes at once if more is to follow, and a link stops only behind a full packet. Those two cases wait half a second.
Any other pipeline of 512 bytes or more waits 50 ms, and four times its longest gap, in case a proxy has cut it up.

A client without a name may also be one that never waits for a reply, and must not be held for ever. A slow link makes the server wait in the middle of commands, and such a client makes it wait between them. So a pipeline starts once
the waits of the second kind exceed those of the first by 2 s. One that is larger than its connection's memory cannot be held, and is refused whole.

**The test.** `kv/whole_test.go`. Without the fix, `TestAPipelineThatOutlastsAStopIsAnsweredOrHasNoEffect` found a count where there should be none, and in `TestRedisPyCountsOnceThoughItsLinkOutlastsAStop` the real client's 500 additions came to 742.
`TestAPipelineBeyondTheMemoryThatOutlastsAStopHasNoEffect` failed while such a pipeline was started in place of being refused.

**The cost.** For redis-py, `redis-cli --pipe`, `redis-benchmark` and others without a name, a pipeline that writes starts 50 ms late from 512 bytes, and 500 ms late from 6,000. One that streams gets its replies 2 s late, or [only at its end](service-31-bulk-loads.md) if it pauses within commands.
On one host and three busy cores, `redis-benchmark -t set -c 10` fell from 30,000 writes a second to 2,900 with `-P 16`, and from 140,000 to 3,900 with `-P 200`; with `-P 4` and without `-P` it did not fall. A large `SET` with a `GET` behind it waits the 500 ms too.
A bulk load of over 64 MiB, or some 200,000 small commands, in one go is refused, where it was served. Lone commands, pipelines that only read, inline commands, and clients that give another name do not wait.

**Open.** The replies may outlast the stop: see [service-32](service-32-replies-that-outlast-a-stop.md). The end can still be misjudged, if the client or a lost packet holds up the next piece for over half a second,
or if the first piece is a single command.

**Attack.** Someone else ran `redis-cli --pipe`, `redis-benchmark`, lone values of up to 1 MB and streams against this and f331ca7. A lone write never waited. Bulk loads and streams had broken: see [service-31](service-31-bulk-loads.md).
And redis-py's first piece is four packets and a short one. If the four ended with a command, as they do for commands of 32 bytes, the short one was taken for the pipeline's end, and the head ran.
A short packet behind a full one now waits too (`TestAShortPacketBehindAFullOneDoesNotEndAPipelineOfRedisPy`, which fails without that).
