# service-41: compressed batches made a restart replay for half a minute

**Found by** an independent tester of the door, on real processes. Sixteen doors sent pipelines of 30 slots × 120 × (`INCR`, `GET` of 200 bytes) to one group of three,
on an overloaded machine. One host at a time was killed, started 5 s or more later, and given as long again before the next kill.

**How it showed.** After three of six kills the group answered nothing for 8 to 25 s, though two voters were up. Clients got `UNKNOWN` and `ERR not run`. No answer was wrong.
The new leader had committed index 145,731 and applied 74,469, and its follower had applied 21,540. Neither had ever taken a snapshot.

**The cause.** A batch of 512 bytes or more was offered for compression, like any command. One of 240 small commands shrank from some 4 KB to 95 bytes.
A log is compacted by its stored bytes, so 35 million commands were still too few for a snapshot, and each host that restarted had to apply them all again.
Alone, such commands are never compressed, and that had kept a log's bytes in proportion to the time that its replay takes.

**Wrong guesses.** The errors named `TRYAGAIN`, so the first suspects were the host's memory for a door's replies, and a door that stays with a host which refuses it.
The next was the pacing of a follower that catches up. The logs were in step, though. Only the state machines were behind.

**The fix.** A batch is compressed only if its commands have a mean size of 512 bytes or more. Never compressing one would be simpler, but would cost `SET` of a document beside `INCR` of its counter what it gains today.
In the same run, once, one kill of six then paused the group beyond the door's 4 s, for about 5 s. That pause was not examined. A host still replays up to its share of the log, and does not serve meanwhile.

**The test.** `TestABatchOfSmallCommandsIsNotCompressed`.

**The cost.** Batches of small commands take as many bytes in the log and on the wire as the commands in them.

**The pause that was left** has since been repeated, with the same load on four cores and a kill every 10 s. Six kills of twelve paused the group for 3.7 to 4 s, and one for 1.9 s.
In a run that read `afloat_apply_lag_entries` 1.5 s after each kill, both survivors lagged by 9,000 to 21,000 entries whenever the group paused so. When one had caught up, the pause was 0.3 s.
So a host that restarts under this flood needs over 15 s to catch up, and the third kill leaves no replica that could answer. No choice of leader or host helps. It would take more snapshots, or holding the leader back for a follower that replays, and neither was built.
`TestAGroupServesSoonThoughItsLeaderStopsWhileTheOthersReplayTheirLogs` is expected to fail.
