# Checks that changed with the hot path

None of these is a fault test. [One place to batch](../design/one-place-to-batch.md) has the reasons.

| test | change | is it as strict? |
|---|---|---|
| `disk`: `TestSmallSyncsAreSpacedToStayWithinAQuota` | It moved to `internal/batching` with the mechanism, and has the same load and about the same quota. | **Weaker.** It demanded a tenth of the mean wait without spacing, and a third of the longest. It now demands a fifth of the mean, and a third of p99, with few peers and with many. The batcher's period is 8 ms, and it tries now and then whether the quota is gone. The old test left out that the batcher did both of those too. |
| `disk`: `TestStallsThatSpacingCannotCureDelayNoSync` | Removed with `disk/spacing.go`. | **No replacement.** The batcher never told such stalls from a quota's, and held requests during them. It now holds the shard's saves too. `TestRequestsLeaveAtOnceWhileNothingIsScarce` now also demands that rare stalls hold no save. |
| `internal/replica`: `TestWritesWaitForOneAnotherOnlyOnACrowdedDisk` | Replaced by `TestAShardReportsAQueueOnlyWhileItsOwnWritesCrowdTheDisk` and `TestACrowdedDiskHoldsWritesButNotReads`. | They hold the signal and the decision. No test counts the appends that the two save together. |
| `internal/batching`: the others, and `kv`: `TestALinkWhoseBacklogIsFullTakesNoMoreAndForgetsNothing` | They follow changed signatures. | The assertions are the same. |
| The simulator | It shrinks `LateBytes` where it shrank `GatherBytes`, and most seeds set `CalmBatches` to 1. | It now runs late followers. It does not run the batcher, so it no longer holds writes for a crowded disk. |
