# service-32: a pipeline whose replies outlasted a stop counted twice

**How it showed.** redis-py's pipeline had come whole and had run, but it had not read 16 MB of values when its host's stop ran out of time. The connection was cut, it sent everything again, and a counter read 2.

**The cause.** The client needs some reply to every command, and the server had only the values to offer.

**The fix** (`hurry` in `kv/shutdown.go`). When the time has run out, a connection that has written gets `RESULTLOST` for each value that is still waiting, and its socket a send buffer of 4 MiB.
So all replies get into the kernel, which goes on sending when the process has ended. The replies to writes are never dropped.

**The test.** `kv/last_replies_test.go`. Without the fix, `TestAPipelineWhoseRepliesOutlastAStopIsAnsweredOrHasNoEffect` found a write without all its replies, and in `TestRedisPyCountsOnceThoughItsRepliesOutlastAStop` the real client read 2.

**The cost.** Such a read has lost its value, though later commands for its slot have run. The kernel holds up to 8 MiB for each such connection after the stop.

**Open.** The value that is being sent cannot be cut short. Its rest and the short replies must fit into the socket, or be carried within the stop's last 3.5 s (`TestAPipelineWhoseRepliesOutlastAStopIsAnsweredThoughTheKernelHasNoRoom`).
Linux grants no more than `net.core.wmem_max`. That was 4 MiB where this was tested. With the 208 KiB of many systems, values of 1 MiB were not saved, nor were those of 16 KiB behind a full buffer of 256 KiB, and the tests skip there.

**Attack.** Someone else read it, and saw the test fail without `hurry`. Only an untagged `GET` is touched, whose reply is never empty, and the writer alone holds it by then. No flaw was found.

**Second attack.** Real redis-py clients, with and without TLS, sent pipelines that read up to tens of MB through rollouts, and stood still for up to 22 s before they read. Stops ran out of time in both, and every counter was right.
But where the kernel grants no room, the link had only half a second for the value that was being sent. Values that keep the writer waiting now give way from the last call on, 3 s earlier (`TestValuesThatHoldUpAStopGiveWayFromItsLastCallOn`, which fails without that).
Some that the link would still have carried are lost for it. A reply that waits for its group is [service-33](service-33-a-write-under-way-at-the-end-of-a-stop.md).
