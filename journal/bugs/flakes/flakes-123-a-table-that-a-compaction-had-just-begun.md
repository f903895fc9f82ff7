# flakes-123: a test damaged a table that a compaction had only begun

**Found by** CI, which refused a submission for `TestOneBitThatTurnsInATableOfStatesWhileAHostIsDownDoesNotCostEveryReplica`.

**How it showed.** "flip a bit of …/000009.sst: invalid argument". It repeats in 25 runs of 2,000 when eight copies with 16 threads each share four cores.

**Cause.** The test was wrong, in the way of [flakes-56](flakes-56-files-that-pebble-removes-later.md). `Close` cuts Pebble off as a kill would, so a compaction can leave an empty table, which has no byte 50.

**Fix.** An empty table is passed over. Every other table is damaged as before, and the test now also fails if there was none. The same copies then had no failure in 800 runs.
