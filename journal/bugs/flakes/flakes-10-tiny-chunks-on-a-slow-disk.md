# flakes-10: some seeds ask a slow disk for snapshots in chunks of 64 bytes

**How it showed.** Seed 7220920: "group 1 has not caught up on host 1" after 40 s. It failed at ea7e7c7, passed once [pauses-1](../pauses/pauses-1-snapshot-over-a-narrow-link.md) was mended, failed again at ed50aa0, and passed at 9e5c0aa. Each change to the engine makes it another run.

**Cause.** The check, traced at ed50aa0. The seed draws chunks of 64 bytes, one read at a time, and a disk that needs 0.33 s for a read. One leader then serves about 200 bytes a second, which six pulls share.
Chunks were still flowing when the time ran out. The simulator scales its other limits to a slow disk, and not this one. To scale it too would leave slow disks with snapshots of one chunk, which tests less.

**Fix** (`internal/sim/chunks.go`). A wait that has reached its limit goes on only while both of these hold. No seed draws anything else, and one that passed is the same run.
- A new chunk has arrived within ten election timeouts. A chunk is new if it is further into a snapshot than that replica has got in this wait. After the first snapshot that it stores, the count starts once more, since that one may be too old.
- The wait is over by less than those chunks have earned. Each earns the time since the one before, but at most one read and one round trip.

So a transfer that is stuck earns nothing more, and nor does one that begins again and again. One that is ten times slower than its disk gains a tenth.

**Test.** `TestSeedsWithTinyChunksAndASlowDiskHealInTime` failed in about one run of 80. Its 600 seeds now pass. `TestOnlyChunksThatGetFurtherEarnOvertime` has each clause. Bugs were planted:

| bug | draws | runs that fail with a fixed 40 s | with overtime |
|---|---|---|---|
| A pull ignores its eleventh chunk. | tiny chunks | 10 of 20 | 10 |
| A pull begins again at its eleventh chunk. | tiny chunks | 7 of 20 | 7 |
| A late chunk is sent again (pauses-1). | narrow links | | 26 of 100 |
| A pull ends after three timeouts without a chunk (pauses-1). | narrow links | | 8 of 100 |

With tiny chunks alone, both halves of pauses-1 together failed none of 60 runs under either rule. It takes the [narrow links](../../testing/simulator.md#two-things-that-the-sweep-leaves-out) to find them. `mutants/pull-*` keep two such bugs.

**Cost.** While chunks flow, the overtime also excuses whatever else is late, as long as that is done by its end. Without a chunk in the last ten timeouts the limit is what it was.
