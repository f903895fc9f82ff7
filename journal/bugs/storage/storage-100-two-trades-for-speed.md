# storage-100: two guarantees that had been traded for speed

**Who found them.** A reader of the fault model. Neither was shown on real processes.

## The copy shared the log's flush

On ext4 the copy of a batch was written out with `sync_file_range`, and relied on the log's `fdatasync` to flush the disk's cache. The manual page promises no durability for that call. The copy now has its own `fdatasync`, as on other file systems. Both writes still reach the disk before either sync.

**The cost.** One more flush for each batch on ext4. Five processes and 32 groups on one 32-core machine with one disk, four runs of each build in turn, with `bench -rounds 1 -for 2s -burst-gb 0 -plan "afloat/32/one,steady,peak afloat-after/32/one,steady"`. Each cell is the median and the range.

| | 0.1.0 | with the second sync |
|---|---|---|
| flat, one writer, p50, ms | 0.76 (0.73–0.80) | 0.95 (0.92–0.97) |
| flat, one writer, CPU for a write, ms | 1.33 (1.29–1.40) | 1.95 (1.87–2.04) |
| flat, steady load, p99, ms | 3.6 (3.4–3.6) | 4.3 (4.1–4.5) |
| flat, peak, thousand writes/s | 1,364 (1,180–1,401) | 1,396 (1,344–1,445) |
| after the switch, one writer, p50, ms | 1.02 (1.01–1.04) | 1.14 (1.04–1.27) |
| after the switch, steady load, p99, ms | 4.2 (3.9–4.7) | 4.6 (4.3–5.1) |

A lone write makes 52 context switches where it made 30. The second sync uses up the patience of `beside.go`, so that a second thread saves the copies. [That causes the switches, but not the wait](../../design/the-core-at-rest.md#the-second-flush-on-idle-cores), and a host with contended processors now does without it.

**The test.** `TestTwoWritesThatAreSavedTogetherBothSurviveAPowerCut` now also has a copy that grows. Its control used the shared flush, and was replaced by one that leaves the second sync out.

## Flat files that were restored by one batch passed for complete

The fault model said that the rollback mirror could lose its last second unnoticed. That was out of date: a sweep over both formats, both programs and one to three lost batches failed only in format 1, with exactly one. The mirror then matched the older of the two notes, and its own stamp had been restored with it.

Once the mirror has synced a batch, that batch's note now replaces the older one. This takes the place of the mirror's stamp, so the number of syncs is the same. The files keep their format, and 0.0.6 draws the same conclusion from them.

**The test.** `TestAWayBackThatHasLostItsLastBatchesIsNotTakenUpAsComplete`.
