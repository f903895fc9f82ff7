# service-79: a pipeline counted twice when its client's certificate ended

**Found by** an independent test of operators' tools, on real processes. The second case was a lead from an independent reading.

**How it showed.** go-redis sent pipelines of 10,000 `INCR`s, and renewed its certificate in good time. When the former one ended, five of six workers got sums that were too high, and no error.

**The cause.** The reader stopped between two commands, and a close of the door's own choosing left no notice. So did a stop that had read on for its whole 8 s.
And a head was taken from the first packet alone, so a resend whose first write was cut differently, as redis-py's large ones are, was not known.

**The fix.** A reader that stops where a pipeline may go on posts it as lost (`cutShort` in `kv/internal/front/guard.go`). An ioredis that has not closed when the door does counts as broken. A head grows until its first write is whole.

**The tests.** `TestAPipelineThatAnExpiryCutsBetweenTwoCommandsIsNotRunAgain`, `TestAResendIsKnownHoweverItsFirstWriteIsCutIntoPackets`.
`TestAStopRunsAWholePipelineWhoseEndItWasStillWaitingFor` is for a slip in service-73 that was met on the way.

**The cost.** Large pipelines that begin like those of a connection's last seconds get `UNKNOWN` for 20 s after its expiry.
