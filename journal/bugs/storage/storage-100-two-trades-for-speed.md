# storage-100: two guarantees that had been traded for speed

**Who found them.** A reader of the fault model. Neither was shown on real processes.

## The copy shared the log's flush

On ext4 the copy of a batch was written out with `sync_file_range`, and relied on the log's `fdatasync` to flush the disk's cache. The manual page promises no durability for that call. The copy now has its own `fdatasync`, as on other file systems. Both writes still reach the disk before either sync.

**The cost.** One more flush for each batch on ext4. COST

**The test.** `TestTwoWritesThatAreSavedTogetherBothSurviveAPowerCut` now also has a copy that grows. Its control used the shared flush, and was replaced by one that leaves the second sync out.

## Flat files that were restored by one batch passed for complete

The fault model said that the rollback mirror could lose its last second unnoticed. That was out of date: a sweep over both formats, both programs and one to three lost batches failed only in format 1, with exactly one. The mirror then matched the older of the two notes, and its own stamp had been restored with it.

Once the mirror has synced a batch, that batch's note now replaces the older one. This takes the place of the mirror's stamp, so the number of syncs is the same. The files keep their format, and 0.0.6 draws the same conclusion from them.

**The test.** `TestAWayBackThatHasLostItsLastBatchesIsNotTakenUpAsComplete`.
